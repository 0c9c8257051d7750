// Decides what the mark in `1,234` or `1.234` is: a decimal mark, or one between thousands.
//
// A series' own numbers come first, and then the rest of the file. It takes more to make a mark one
// of thousands, since that multiplies the readings, and `2.1` may be a version or a slip.
#pragma once

#include "load/cell.h"
#include "load/doubts.h"
#include "load/options.h"

namespace weir::load {

class DecimalMarks {
 public:
  // What some numbers show of one mark.
  struct Evidence {
    bool is_decimal = false;   // in a number that has one reading
    bool is_repeated = false;  // in another such number too, so it is no slip
    uint64_t first_hash = 0;
    bool has_groups = false;  // and the other mark parts that number's thousands
    bool is_unclear = false;  // in a number such as 1,234
  };
  struct Series {
    Evidence point;
    Evidence comma;
    bool has_address = false;  // such as 192.168.100.101
    uint64_t unclear_line = 0;
    std::string unclear_cell;
  };

  DecimalMarks(char delimiter, const Options& options) : delimiter_(delimiter), options_(options) {}

  // Every number, then `settle` for every series, then `finish`.
  void observe(std::string_view cell, CellReading reading, uint64_t line, Series& series);
  // The series' decimal mark; or zero if each of its numbers shows its own, or there is a doubt.
  char settle(const Series& series, std::string_view column, Doubts& doubts) const;
  void finish(Doubts& doubts) const;

  // `point` or `comma`, if the user or the numbers say that of the whole file.
  std::string_view shown_mark() const;
  std::string_view describe() const;

 private:
  struct Shown {
    std::string first;         // the first number that needs the mark, with its line
    bool is_repeated = false;  // in some series
    bool has_both = false;     // a number has it after thousands marks, as 1,234.5 does
  };

  char mark_of(const Series& series) const;

  char delimiter_;
  const Options& options_;
  Shown point_;
  Shown comma_;
};

}  // namespace weir::load
