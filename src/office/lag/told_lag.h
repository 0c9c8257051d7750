// The lag that the other nodes show for a replica between two of its reports. They take it either
// to stay as it was, or to grow with the clock. The replica reports again only when that misleads.
#pragma once

#include <optional>

#include "base/time.h"

namespace weir::office {

class ToldLag {
 public:
  static constexpr Duration kSlack = 500ms;

  // Too long a lag is the safe error, and one that falls in a catch-up is no news.
  bool misleads(Duration lag, Duration now) const {
    return lag_ && (lag > shown(now) + kSlack || lag < shown(now) - kSlack - lag / 10);
  }
  // Call it for each report.
  void tell(std::optional<Duration> lag, Duration now) {
    if (lag && lag_ && !misleads(*lag, now)) return;
    grows_ = lag && lag_ && *lag > shown(now);
    corrections_ += lag && lag_ ? 1 : 0;
    lag_ = lag;
    told_at_ = now;
  }

  bool is_known() const { return lag_.has_value(); }
  bool grows() const { return grows_; }
  uint64_t corrections() const { return corrections_; }

 private:
  Duration shown(Duration now) const { return *lag_ + (grows_ ? now - told_at_ : Duration{}); }

  std::optional<Duration> lag_;
  Duration told_at_{};
  bool grows_ = false;
  uint64_t corrections_ = 0;
};

}  // namespace weir::office
