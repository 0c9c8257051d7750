#include "load/unclear_clocks.h"

#include <utility>

namespace weir::load {

uint64_t UnclearClockFinder::fields_in(const Row& row) const {
  uint64_t fields = 0;
  for (size_t i = 0; i < layout_.columns.size(); ++i) {
    if (layout_.columns[i].is_field() && !row.cell(i).empty()) fields |= uint64_t{1} << (i % 64);
  }
  return fields;
}

void UnclearClockFinder::observe(size_t key_index, const DateText& date, const Row& row) {
  // By the number of digits.
  constexpr std::array kDigitNs{1'000'000'000, 100'000'000, 10'000'000, 1'000'000};
  const int hour = date.second_of_day / 3600;
  may_be_12_hours_ &= hour >= 1 && hour <= 12 && date.style.has_half_day == false;
  // Neither .1234 nor .05 is a bare count of milliseconds.
  may_be_counts_ &=
      date.fraction_digits <= 1 || (date.fraction_digits <= 3 && date.nanosecond >= kDigitNs[1]);
  if (!may_be_12_hours_ && !may_be_counts_) return;

  const Clock now{date.parts, date.second_of_day, date.nanosecond,
                  may_be_counts_ ? date.nanosecond / kDigitNs.at(date.fraction_digits) : 0,
                  fields_in(row)};
  if (key_index >= last_.size()) last_.resize(key_index + 1);
  const Clock last = std::exchange(last_[key_index], now);
  last_[key_index].fields |= last.fields;
  // Where the rows of other columns begin, no series goes back.
  const bool begins_block = last.fields != 0 && now.fields != 0 && (last.fields & now.fields) == 0;
  if (last.day != now.day || begins_block) return;
  if (last.second_of_day / 3600 == 12 && hour == 1 && afternoon_line_ == 0)
    afternoon_line_ = row.line;
  if (last.second_of_day != now.second_of_day || last.nanosecond == now.nanosecond) return;
  may_be_counts_ &= now.count > last.count;
  const bool falls = now.nanosecond < last.nanosecond;
  rises_less_falls_ += falls ? -1 : 1;
  if (falls && fall_line_ == 0) fall_line_ = row.line;
}

void UnclearClockFinder::finish(Doubts& doubts) const {
  if (may_be_12_hours_ && afternoon_line_ > 0) {
    doubts.raise(Doubt::unclear_clock,
                 "line {}: 1 o'clock follows 12, and no hour is later. Write the times with AM and "
                 "PM or by the 24-hour clock; if they are right, sort the rows by time.",
                 afternoon_line_);
  }
  if (may_be_counts_ && fall_line_ > 0 && rises_less_falls_ > 0) {
    doubts.raise(Doubt::unclear_clock,
                 "line {}: the milliseconds seem to lack their leading zeros, so that .87 is .087. "
                 "Write three digits; if they are right, sort the rows by time.",
                 fall_line_);
  }
}

}  // namespace weir::load
