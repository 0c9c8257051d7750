// Decides what the mark in `1,234` or `1.234` is: a decimal mark, or one between thousands.
//
// A series' own numbers come first, and then the rest of the file. Evidence counts only if nothing
// contradicts it, and it takes more to make a mark one of thousands: `2.1` may be a version or a
// slip.
#pragma once

#include <array>

#include "load/cell.h"
#include "load/doubts.h"
#include "load/options.h"

namespace weir::load {

class DecimalMarks {
 public:
  // What one series' numbers show.
  struct Series {
    bool needs_point = false;
    bool needs_comma = false;
    bool has_address = false;        // such as 192.168.100.101
    bool has_unclear_comma = false;  // such as 1,234
    bool has_unclear_point = false;
    bool has_groups = false;  // a number that is clear has thousands marks
    uint64_t hash_bits = 0;   // one for each number that needs one mark, to count different ones
    std::array<uint32_t, 2> first_hashes{};  // of its first different numbers that need one mark
    uint64_t unclear_line = 0;
    std::string unclear_cell;
  };

  DecimalMarks(char delimiter, const Options& options) : delimiter_(delimiter), options_(options) {}

  // The survey: every number, then `check` for every series, then `finish`.
  void observe(std::string_view cell, CellReading reading, uint64_t line, Series& series);
  void check(const Series& series, std::string_view column, Doubts& doubts) const;
  void finish(Doubts& doubts) const;

  // As `append_number`, with the series' mark.
  bool append(std::string& out, std::string_view cell, const Series& series) const;
  std::string_view describe() const;

 private:
  // What the whole file shows of one decimal mark.
  struct Evidence {
    std::string first;      // the first number that needs it, with its line
    bool is_firm = false;   // three different numbers of one series need it
    bool is_ample = false;  // more than a dozen do
    bool has_both = false;  // a number has it after thousands marks, as 1,234.5 does
  };

  // Zero if it is unclear.
  char mark_of(const Series& series) const;

  char delimiter_;
  const Options& options_;
  Evidence point_;
  Evidence comma_;
};

}  // namespace weir::load
