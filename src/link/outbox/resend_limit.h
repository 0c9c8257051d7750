// How fast the link may go while a resend is under way.
//
// A resend fills the link, and a diode that is slower than configured, or takes only small files,
// may then drop most of it without a sign. The operator can give a rate. Failing that, a second
// request for the same positions is the sign, and each such request gets a quarter of the rate of
// the one before, and so files of a quarter of the size.
#pragma once

#include <optional>

#include "store/common/holdings.h"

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

}  // namespace weir
