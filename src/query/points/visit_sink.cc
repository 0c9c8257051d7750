#include "query/points/visit_sink.h"

#include "query/remote/answer_writer.h"

namespace weir {
namespace {

// The thread's own clock costs a system call, so it is read only after this long.
constexpr Duration kUntimed = 1ms;
constexpr Duration kWorkMax = 8ms;
constexpr Duration kWorkForEachChain = 100us;  // besides, since a worker would need more
constexpr Duration kWaitMax = 250ms;           // as for a slow disk

}  // namespace

VisitSink::VisitSink(uint32_t wanted_cells, size_t chains)
    : wanted_cells_(wanted_cells),
      work_max_(kWorkMax + kWorkForEachChain * static_cast<int64_t>(chains)) {}

Status VisitSink::send(const Page& page) {
  rows_ += page.size();
  if (rows_ <= kRowsMax) {
    encode_page(page, wanted_cells_, pages_.emplace_back());
    bytes_left_ -= std::min(bytes_left_, pages_.back().size());
  }
  return pulse();
}

Status VisitSink::pulse() {
  if (rows_ > kRowsMax || bytes_left_ == 0) return too_large("the scan has many rows");
  const Duration taken = monotonic_now() - began_;
  if (taken < kUntimed) return ok();
  const Duration work = thread_cpu_time();
  if (!work_before_) work_before_ = work;
  return work - *work_before_ < work_max_ && taken < kWaitMax ? ok()
                                                              : too_large("the scan is long");
}

}  // namespace weir
