// Decides, from all of a file's cells, how each is to be stored; and then spells them.
#pragma once

#include "load/cell.h"
#include "load/decimal_marks.h"
#include "load/table_walk.h"

namespace weir::load {

// A whole number of 64 bits that a double would round.
bool is_huge(std::string_view cell);
// In quotes, as line protocol spells a string.
void append_string(std::string& out, std::string_view text);

class ValueRules {
 public:
  ValueRules(const TableLayout& layout, const Options& options);

  // The survey: every row, then `settle`.
  void observe(const DataRow& data, Doubts& doubts);
  void settle(Doubts& doubts);

  // Appends `name=value,...`, or nothing if the row has no sample.
  void append_fields(std::string& out, const DataRow& data) const;

  std::string_view describe_decimals() const { return marks_.describe(); }
  std::vector<uint64_t> series_hashes() const;  // sorted
  uint64_t sample_count() const;
  uint64_t dropped_count() const;  // cells that are neither empty nor stored
  // The first text that --stray-text skip leaves out of each series, with its line.
  std::vector<std::string> skipped_texts() const;
  // Such as "float and text".
  std::string describe(size_t column) const;

 private:
  // Counts of one series' cells.
  struct Tally {
    uint64_t name_hash = 0;
    uint64_t numbers = 0;
    uint64_t booleans = 0;
    uint64_t texts = 0;
    uint64_t missing = 0;
    uint64_t quantities = 0;      // among the texts
    bool has_other_text = false;  // than the first
    bool has_none = false;        // among the missing, unless the column is given as numbers
    bool has_huge = false;        // a whole number that a double would round
    bool has_one_type = false;    // as a field of InfluxDB has
    uint64_t text_line = 0;       // of the first text
    std::string text;             // its beginning
    DecimalMarks::Series marks;

    // What a text may be a stray among. A `true` or two among messages is none of it.
    uint64_t readings() const {
      return numbers + (has_one_type || booleans <= texts ? 0 : booleans);
    }
    // The series' cells are all taken as they stand: `None` or `true` is then a word like any
    // other.
    bool is_text() const { return texts > 0 && readings() == 0; }
  };
  struct Field {
    size_t column = 0;
    ColumnRole role = ColumnRole::field;
    std::string prefix;  // the escaped name, and =
  };

  void observe_cell(const Field& field, std::string_view cell, uint64_t line, Tally& tally,
                    Doubts& doubts);
  void observe_number(const Field& field, std::string_view cell, CellReading reading, uint64_t line,
                      Tally& tally, Doubts& doubts);
  void doubt_stray_text(const Tally& tally, std::string_view column, Doubts& doubts) const;
  bool keeps_texts(const Tally& tally) const;
  uint64_t stored_count(const Tally& tally) const;
  bool append_value(std::string& out, const Row& row, const Field& field, const Tally& tally) const;

  const TableLayout& layout_;
  const Options& options_;
  std::vector<Field> fields_;
  std::vector<Tally> tallies_;  // by key, then field
  DecimalMarks marks_;
};

}  // namespace weir::load
