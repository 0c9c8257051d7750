#include "load/stray_days.h"

#include <algorithm>

#include "load/time_reader.h"

namespace weir::load {
namespace {

void doubt_day(uint64_t line, Doubts& doubts) {
  doubts.raise(Doubt::stray_day,
               "line {}: its time is a whole day off from the rows beside it. If midnight ends the "
               "day there, write it as 24:00; else correct the date, or sort the rows by time.",
               line);
}

}  // namespace

void StrayDayFinder::observe(size_t key_index, int64_t time_ns, uint64_t line, Doubts& doubts) {
  if (key_index >= rhythms_.size()) rhythms_.resize(key_index + 1, {.last_ns = time_ns});
  Rhythm& rhythm = rhythms_[key_index];
  const __int128 gap_ns = __int128{time_ns} - rhythm.last_ns;
  const __int128 off_ns = gap_ns - rhythm.step_ns;
  if (gap_ns == 0) return;
  const auto [earliest_ns, latest_ns] = std::minmax(rhythm.run_start_ns, rhythm.last_ns);
  const bool is_repeat = earliest_ns <= time_ns && time_ns <= latest_ns;
  if (off_ns == 0) {
    rhythm.is_even = true;
    const __int128 run_ns = __int128{time_ns} - rhythm.run_start_ns;
    if (run_ns >= kDayNs || run_ns <= -kDayNs) rhythm.jump_line = 0;
  } else if (rhythm.step_ns != 0 && !is_repeat && (off_ns == kDayNs || off_ns == -kDayNs)) {
    const int8_t days = off_ns > 0 ? 1 : -1;
    const bool returns = rhythm.jump_line != 0 && days != rhythm.jump_days;
    if (returns && rhythm.is_even) doubt_day(rhythm.jump_line, doubts);
    rhythm.jump_line = returns ? 0 : line;
    rhythm.run_start_ns = time_ns;
    rhythm.jump_days = days;
  } else {
    const bool is_short = gap_ns <= kDayNs / 2 && gap_ns >= -kDayNs / 2;
    rhythm = {.step_ns = is_short ? static_cast<int64_t>(gap_ns) : 0,
              .run_start_ns = rhythm.last_ns};
  }
  rhythm.last_ns = time_ns;
}

void StrayDayFinder::finish(Doubts& doubts) const {
  for (const Rhythm& rhythm : rhythms_) {
    if (rhythm.is_even && rhythm.jump_line != 0 && rhythm.run_start_ns == rhythm.last_ns &&
        rhythm.step_ns > 0 && rhythm.jump_days < 0) {
      doubt_day(rhythm.jump_line, doubts);
    }
  }
}

}  // namespace weir::load
