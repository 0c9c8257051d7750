// Sees a column that names a sensor only in the first of its rows, as a spreadsheet's merged cells
// do. Its blanks belong to several sensors. Those of a tag that some series lack look otherwise.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace weir::load {

class BlockNames {
 public:
  // The column's cell in each row, in order.
  void observe(std::string_view cell, uint64_t line) {
    if (is_ruled_out_) return;
    if (cell.empty()) {
      is_ruled_out_ = names_ == 0;
      if (blanks_++ == 0) blank_line_ = line;
      blocks_ += is_below_name_ ? 1 : 0;
    } else {
      is_ruled_out_ = is_below_name_ && cell == last_name_;
      names_differ_ |= names_++ > 0 && cell != last_name_;
      last_name_ = cell;
    }
    is_below_name_ = !cell.empty();
  }

  // Of the first blank, if the column is such a one, and else 0.
  uint64_t blank_line() const {
    // A file may have just one sensor.
    const bool heads_blocks =
        names_differ_ ? 4 * blocks_ >= 3 * (names_ - (is_below_name_ ? 1 : 0)) : names_ == 1;
    return !is_ruled_out_ && heads_blocks && blanks_ > 1 ? blank_line_ : 0;
  }

 private:
  bool is_ruled_out_ = false;
  bool is_below_name_ = false;
  bool names_differ_ = false;
  std::string last_name_;
  uint64_t names_ = 0;
  uint64_t blocks_ = 0;  // names with a blank below them
  uint64_t blanks_ = 0;
  uint64_t blank_line_ = 0;
};

}  // namespace weir::load
