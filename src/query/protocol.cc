#include "query/protocol.h"

#include "query/delivery.h"

namespace weir {

void PinsRequest::aim(PinRequest& request, const Source& source) const {
  request.source = source.name;
  request.point = source.point;
  if (!common.early_scan) request.early_scan = source.early_scan;
  if (!request.names) return;
  request.names->catalog_id = source.catalog_id;
  request.names->known = source.known;
}

SensorsVersion sensors_of(const std::vector<SourceLocation>& sources) {
  return sources.empty() ? kNoSensors : sources.front().sensors.value_or(kNoSensors);
}

// The catalog may declare the field of a quality, which a scope then includes.
bool needs_sensors(const ScanKind& kind, const TokenScope& scope) {
  return heeds_sensors(kind) || (!scope.patterns.empty() && quality_given(kind));
}

Result<ScanRequest> early_scan_of(const PinRequest& request, const PinReply& reply) {
  if (!request.early_scan || reply.scanned.empty()) return not_found("there is no early scan");
  ScanRequest scan = *request.early_scan;
  scan.selection.series = reply.scanned;
  WEIR_TRY(fit_to_delivery(delivered_now(reply.status, request.now_ns), scan.kind, scan.selection));
  return scan;
}

}  // namespace weir
