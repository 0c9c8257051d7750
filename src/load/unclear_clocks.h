// Notices two ways to write a clock that read as other, sound times. Each shows only in that a
// sensor's rows go back:
//
//     12:46, 12:53, 01:00           a 12-hour clock without AM and PM
//     :00.66, :00.87, :00.108       milliseconds without their leading zeros
#pragma once

#include <vector>

#include "load/date_text.h"
#include "load/doubts.h"
#include "load/table_layout.h"

namespace weir::load {

class UnclearClockFinder {
 public:
  explicit UnclearClockFinder(const TableLayout& layout) : layout_(layout) {}

  void observe(size_t key_index, const DateText& date, const Row& row);
  // After the last row, since any row may show that the clock is an ordinary one.
  void finish(Doubts& doubts) const;

 private:
  struct Clock {
    std::array<int, 3> day{};
    int second_of_day = 0;
    int nanosecond = 0;
    int count = 0;        // the fraction's digits as a whole number
    uint64_t fields = 0;  // a bit for each that the key has had a cell in, modulo 64
  };

  uint64_t fields_in(const Row& row) const;

  const TableLayout& layout_;
  std::vector<Clock> last_;  // by key
  bool may_be_12_hours_ = true;
  uint64_t afternoon_line_ = 0;  // the first at which 1 o'clock follows 12
  bool may_be_counts_ = true;
  uint64_t fall_line_ = 0;  // the first at which a fraction falls within its second
  int64_t rises_less_falls_ = 0;
};

}  // namespace weir::load
