// Lets a statement give up its worker: instead of waiting in it for a source's pin, or because
// nobody wants its answer any more.
#pragma once

#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace weir {

// Thread-safe.
class Impatience {
 public:
  // Enough to turn from a silent replica to the next.
  static constexpr Duration kWaitMax = 900ms;

  // The statement waits for none of `slow_sources`, and briefly for others. Without them it is
  // patient.
  void begin(std::optional<std::set<std::string>> slow_sources) {
    const std::scoped_lock lock(mutex_);
    slow_sources_ = std::move(slow_sources);
    outcome_ = ok();
  }

  bool is_patient() {
    const std::scoped_lock lock(mutex_);
    return !slow_sources_;
  }

  // Once the statement has given up, this is `kAborted`, with the source's name as its message.
  Status check(const std::string& source, Duration has_waited = {}) {
    const std::scoped_lock lock(mutex_);
    if (slow_sources_ && (has_waited > kWaitMax || slow_sources_->contains(source)))
      outcome_.Update(absl::AbortedError(source));
    return outcome_;
  }

  // From now on every check fails.
  void abandon() {
    const std::scoped_lock lock(mutex_);
    outcome_ = absl::CancelledError("the query was abandoned");
  }
  Status check_wanted() {
    const std::scoped_lock lock(mutex_);
    return absl::IsCancelled(outcome_) ? outcome_ : ok();
  }

  // As `check`. From now on the statement is patient.
  Status end() {
    const std::scoped_lock lock(mutex_);
    slow_sources_.reset();
    return outcome_;
  }

 private:
  std::mutex mutex_;
  std::optional<std::set<std::string>> slow_sources_;
  Status outcome_;
};

}  // namespace weir
