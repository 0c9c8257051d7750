#include "sql/protocol/allowance.h"

#include <algorithm>
#include <thread>

namespace weir {

Loan::Loan(CommonAllowance& common, Duration due_at, std::function<void()> hang_up)
    : common_(common), due_at_(due_at), hang_up_(std::move(hang_up)) {
  const std::scoped_lock lock(common_.mutex);
  common_.loans.insert(this);
}

Loan::~Loan() {
  const std::scoped_lock lock(common_.mutex);
  common_.loans.erase(this);
}

bool Loan::recall_overdue(CommonAllowance& common) {
  const std::scoped_lock lock(common.mutex);
  bool any = false;
  for (const Loan* loan : common.loans) {
    if (loan->due_at_ > monotonic_now()) continue;
    loan->hang_up_();
    any = true;
  }
  return any;
}

Status Charge::resize(size_t bytes) {
  // An idle PostgreSQL session frees its overdue cursors by itself, once a second.
  constexpr Duration kPatience = 2s;
  if (try_resize(bytes)) return ok();
  const Duration deadline = monotonic_now() + kPatience;
  for (bool hopeful = true; hopeful;) {
    hopeful = Loan::recall_overdue(allowance_.common_) && monotonic_now() < deadline;
    if (hopeful) std::this_thread::sleep_for(10ms);
    if (try_resize(bytes)) return ok();
  }
  return unavailable(
      "this node's memory for SQL clients is taken by large statements and answers: close "
      "prepared statements and cursors, or try again");
}

bool Charge::try_resize(size_t bytes) {
  const auto beyond_own = [](size_t used) { return used - std::min(used, Allowance::kOwnBytes); };
  const size_t used = allowance_.used_bytes_ - bytes_ + bytes;
  const size_t taken = beyond_own(allowance_.used_bytes_);
  const size_t needed = beyond_own(used);
  std::atomic<size_t>& common = allowance_.common_.left_bytes;
  const size_t spared = use_ == For::keeping ? allowance_.common_.for_running_bytes : 0;
  for (size_t left = common;;) {
    if (needed > taken && left + taken < needed + spared) return false;
    if (common.compare_exchange_weak(left, left + taken - needed)) break;
  }
  allowance_.used_bytes_ = used;
  bytes_ = bytes;
  return true;
}

}  // namespace weir
