// Notices rows that are dated a day early, as in an export whose days end with 00:00, or run from
// 06:00 to 06:00 under one date:
//
//     13.07.2024 23:30    13.07.2024 23:45    13.07.2024 00:00    14.07.2024 00:15
//
// Amid even steps, such rows lie between one step that is a day short and one that is a day long.
// A row that goes back to a time among those steps is none: it is a day's total, or a correction.
#pragma once

#include <vector>

#include "load/doubts.h"

namespace weir::load {

class StrayDayFinder {
 public:
  // Keys are numbered in order of appearance.
  void observe(size_t key_index, int64_t time_ns, uint64_t line, Doubts& doubts);
  // After the last row.
  void finish(Doubts& doubts) const;

 private:
  struct Rhythm {
    int64_t last_ns = 0;
    int64_t step_ns = 0;
    int64_t run_start_ns = 0;  // of the rows that have kept the step
    uint64_t jump_line = 0;    // of a row that is a day off, while the rows after it keep the step
    int8_t jump_days = 0;
    bool is_even = false;  // the step has come twice
  };

  std::vector<Rhythm> rhythms_;  // by key
};

}  // namespace weir::load
