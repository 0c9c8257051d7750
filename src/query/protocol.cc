#include "query/protocol.h"

#include "query/delivery.h"

namespace weir {

Result<ScanRequest> early_scan_of(const PinRequest& request, const PinReply& reply) {
  if (!request.early_scan || reply.scanned.empty()) return not_found("there is no early scan");
  ScanRequest scan = *request.early_scan;
  scan.selection.series = reply.scanned;
  WEIR_TRY(fit_to_delivery(delivered_now(reply.status, request.now_ns), scan.kind, scan.selection));
  return scan;
}

}  // namespace weir
