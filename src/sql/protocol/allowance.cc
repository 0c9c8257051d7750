#include "sql/protocol/allowance.h"

#include <algorithm>

namespace weir {

Status Charge::resize(size_t bytes) {
  const auto beyond_own = [](size_t used) { return used - std::min(used, Allowance::kOwnBytes); };
  const size_t used = allowance_.used_bytes_ - bytes_ + bytes;
  const size_t taken = beyond_own(allowance_.used_bytes_);
  const size_t needed = beyond_own(used);
  std::atomic<size_t>& common = allowance_.common_.left_bytes;
  const size_t spared = use_ == For::keeping ? allowance_.common_.for_running_bytes : 0;
  for (size_t left = common;;) {
    if (needed > taken && left + taken < needed + spared) {
      return unavailable(
          "this node's memory for SQL clients is taken by large statements and answers: close "
          "prepared statements and cursors, or try again");
    }
    if (common.compare_exchange_weak(left, left + taken - needed)) break;
  }
  allowance_.used_bytes_ = used;
  bytes_ = bytes;
  return ok();
}

}  // namespace weir
