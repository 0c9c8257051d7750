// How fast the link may go while a resend is under way.
//
// A resend fills the link, and a diode that is slower than configured, or takes only small files,
// may then drop most of it without a sign. The operator can give a rate. Failing that, a second
// request for the same positions is the sign, and each such request gets a quarter of the rate of
// the one before, and so files of a quarter of the size.
#pragma once

#include <optional>

#include "store/common/range.h"

namespace weir {

// Part of the sender's note, so its field order is a format. Times are log times.
struct ResendLimit {
  struct Request {
    Range range;
    std::optional<double> bytes_per_s;  // the operator's
    Duration now{};
  };

  void begin(const Request& request, double link_bytes_per_s, double live_bytes_per_s);
  // No resend is left.
  void end(Duration now);
  // Empty if the link has its configured rate.
  std::optional<double> bytes_per_s() const;

  Range last;
  uint64_t last_bytes_per_s = 0;  // zero for no limit
  std::optional<Duration> ended_at = Duration{};
};

// Live data goes first, so it can crowd a resend out of its limit. This counts the bytes that the
// resend is short of. The limit holds through a burst, but gives way to a shortfall that lasts. So
// a resend has a third of the link in the long run, however the live data grows.
class ResendRoom {
 public:
  // The least limit that leaves a resend its room.
  static double least_bytes_per_s(double live_bytes_per_s);

  // Once a tick.
  void follow(std::optional<double> limit_bytes_per_s, double live_bytes_per_s, Duration now);
  // What the link is held to under that limit.
  std::optional<double> held_to(std::optional<double> limit_bytes_per_s) const;

 private:
  double shortfall_bytes_ = 0;
  Duration short_for_{};
  Duration followed_at_{};
  double raised_bytes_per_s_ = 0;  // zero while the limit holds
};

}  // namespace weir
