// Tells a backup that hangs on a disk or a mount from one that is merely long.
#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "base/runtime.h"

namespace weir::office {

// Follows the one backup that a node writes at a time. Any thread may call it.
class BackupWatch {
 public:
  // Until its first step a run has read one small file, and changed nothing.
  static constexpr Duration kFirstStepWithin = 60s;
  // One step may sync a whole file, or remove a whole folder, on a slow share.
  static constexpr Duration kNextStepWithin = 30min;

  struct Stall {
    Duration length{};
    bool has_begun = false;  // so a change to the folder may be under way, and may yet take effect
  };

  void begin(const std::string& word, Duration now) {
    const std::scoped_lock lock(mutex_);
    word_ = word;
    has_begun_ = false;
    stepped_at_ = now;
  }

  void step(Duration now) {
    const std::scoped_lock lock(mutex_);
    has_begun_ = true;
    stepped_at_ = now;
  }

  // Empty unless the last run had that word, and its next step is overdue.
  std::optional<Stall> stall(const std::string& word, Duration now) const {
    const std::scoped_lock lock(mutex_);
    const Duration length = now - stepped_at_;
    if (word != word_ || length < (has_begun_ ? kNextStepWithin : kFirstStepWithin)) {
      return std::nullopt;
    }
    return Stall{length, has_begun_};
  }

 private:
  mutable std::mutex mutex_;
  std::optional<std::string> word_;
  bool has_begun_ = false;
  Duration stepped_at_{};
};

}  // namespace weir::office
