// The survey of a table's values. It holds each series to the type that the layout gives it, and
// finds the type of any other from all its cells.
#pragma once

#include "load/values.h"

namespace weir::load {

class TypeFinder {
 public:
  TypeFinder(const Table& table, const Options& options);

  // Every row, and then `settle`, before any of the rest.
  void observe(const DataRow& data, Doubts& doubts);
  void settle(Doubts& doubts);

  std::vector<SeriesType> types() const;  // by key, and then by field
  // Leaves the type open in a draft for each series that has a doubt, or for the column if all do.
  // Notes in the same way those that have codes.
  void draft(size_t column, ColumnLayout& layout, std::vector<ColumnLayout>& others) const;

  const DecimalMarks& marks() const { return marks_; }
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
    const SeriesType* said = nullptr;  // by the layout
    SeriesType type;                   // once it is settled; none if there is a doubt
    uint64_t name_hash = 0;
    uint64_t numbers = 0;
    uint64_t booleans = 0;
    uint64_t texts = 0;
    uint64_t missing = 0;         // NaN and the like
    uint64_t nulls = 0;           // as the layout spells them
    uint64_t empty = 0;           // if those of a text are samples
    uint64_t quantities = 0;      // among the texts
    bool has_other_text = false;  // than the first
    bool has_none = false;        // among the missing, unless the column is given as numbers
    bool has_huge = false;        // a whole number that a double would round
    bool is_doubted = false;
    bool was_text = false;   // by the layout
    uint64_t text_line = 0;  // of the first text
    std::string text;        // its beginning
    DecimalMarks::Series marks;

    uint64_t stored() const;
    // Whether it has only texts, and not just one word that may stand in for readings.
    bool has_codes() const;
  };

  // A field's layouts, by their tags: the first that has each, as its place among them.
  struct Layouts {
    std::set<std::vector<std::string>> tag_names;
    std::map<std::vector<Tag>, size_t> places;
  };

  void add_key(std::string_view key, Tally* tally) const;
  char said_mark(const Tally& tally) const;  // or zero
  void observe_cell(size_t column, std::string_view cell, uint64_t line, Tally& tally,
                    Doubts& doubts);
  void observe_number(size_t column, std::string_view cell, CellReading reading, uint64_t line,
                      Tally& tally, Doubts& doubts);
  SeriesType type_of(const Tally& tally, const Column& column) const;
  std::optional<std::string> find_stray(const Tally& tally, const Column& column) const;

  const Table& table_;
  const Options& options_;
  std::vector<size_t> fields_;    // their columns
  std::vector<Layouts> layouts_;  // by field
  std::vector<std::string> keys_;
  std::vector<Tally> tallies_;  // by key, then field
  DecimalMarks marks_;
};

}  // namespace weir::load
