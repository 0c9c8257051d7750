#include "query/remote/short_scan_sink.h"

namespace weir {
namespace {

// A longer one is worth a request and a thread of its own.
constexpr Duration kShortScanMax = 5ms;

}  // namespace

Status ShortScanSink::send(const Page& page) {
  encode_page(page, wanted_cells_, pages_.emplace_back());
  bytes_left_ -= std::min(bytes_left_, pages_.back().size());
  return bytes_left_ > 0 ? ok() : too_large("the scan has many rows");
}

Status ShortScanSink::pulse() {
  if (monotonic_now() - began_ <= kShortScanMax) return pulses_.pulse();
  // One may have lost the processor for a moment. After a few, the others will be long too.
  bytes_left_ /= 16;
  return too_large("the scan is long");
}

}  // namespace weir
