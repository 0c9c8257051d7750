// Tells a period from a time west of UTC: `2024-01-15 08:00-09:00` could be either.
//
// Such a time is taken only if `--zone` has that offset then, or if the file's offsets behave like
// one zone's: they are an hour apart at most, and stay while the clock moves.
#pragma once

#include <absl/time/time.h>

#include "load/date_text.h"
#include "load/doubts.h"

namespace weir::load {

class PeriodFinder {
 public:
  // Of a time with an offset. `local_s` is what its clock shows, in seconds since 1970.
  void observe(const DateText& date, int64_t local_s, const std::optional<absl::TimeZone>& zone,
               std::string_view text, uint64_t line, Doubts& doubts);
  void finish(Doubts& doubts) const;

 private:
  struct Span {
    int64_t local_s = 0;
    int start_s = 0;
    int end_s = 0;
  };

  std::optional<Span> last_;
  int end_min_s_ = INT_MAX;
  int end_max_s_ = 0;
  bool behaves_like_offset_ = false;
  bool contradicts_zone_ = false;  // one other than UTC
  // These two are the first such cell, with its line.
  std::string unconfirmed_;
  std::string no_offset_;
};

}  // namespace weir::load
