// Finds rows that would overwrite one another: a sure sign that a long file's sensor column was not
// recognised, or that a clock went back.
#pragma once

#include "load/table_walk.h"

namespace weir::load {

// Compares each row with its key's last row and, for the first four million rows (64 MB), with all
// others. Rows that are wholly equal, or that fill different columns, do no harm.
class RepeatFinder {
 public:
  explicit RepeatFinder(const TableLayout& layout) : layout_(layout) {}

  void add(const DataRow& data);
  // The lines of two rows that clash.
  std::optional<std::pair<uint64_t, uint64_t>> finish();

 private:
  struct Mark {
    uint64_t place = 0;  // a hash of key and time
    uint32_t line = 0;
    uint16_t values = 0;   // a hash of the fields' cells
    uint16_t columns = 0;  // a bit for each field that is filled, modulo 16
  };
  struct Last {
    Mark mark;
    int64_t time_ns = 0;
  };

  void compare(const Mark& a, const Mark& b);

  const TableLayout& layout_;
  std::vector<Last> last_by_key_;
  std::vector<Mark> marks_;
  bool went_back_ = false;
  std::optional<std::pair<uint64_t, uint64_t>> clash_;
};

}  // namespace weir::load
