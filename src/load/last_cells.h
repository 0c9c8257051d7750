// The sizes of a table's last cells, which can show that a file ends in the middle of one.
#pragma once

#include <algorithm>
#include <optional>

#include "load/cell.h"

namespace weir::load {

class LastCells {
 public:
  void add(std::string_view cell) {
    if (cell.empty()) return;
    ++count_;
    bytes_min_ = std::min(bytes_min_, cell.size());
  }

  // Why this time or number, which lacks a line end, seems cut, if it does. Times are all about as
  // long. It takes a few rows to show that of numbers.
  std::optional<std::string> find_cut(std::string_view cell, bool is_time) const {
    const bool is_number = read_cell(cell).kind == CellKind::number;
    if (cell.size() >= bytes_min_ || !(is_time ? count_ > 0 : is_number && count_ >= 3))
      return std::nullopt;
    return shown(cell) + " seems cut, since it is shorter than all above it and lacks a line end";
  }

 private:
  uint64_t count_ = 0;
  size_t bytes_min_ = SIZE_MAX;
};

}  // namespace weir::load
