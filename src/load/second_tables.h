// Finds where another table begins among a file's rows. Joined exports are one table only if they
// have the same columns and units, and titles that say the same: a title may be all that names the
// meter.
#pragma once

#include "load/doubts.h"
#include "load/table_layout.h"

namespace weir::load {

class SecondTableFinder {
 public:
  explicit SecondTableFinder(const TableLayout& layout) : layout_(layout) {}

  // Each row from the first of the data on goes to one of these two.
  void observe_data(Doubts& doubts);
  void observe_other(const Row& row, Doubts& doubts);

  // Whether the row is the header, or a row below it, once more.
  bool repeats_head(const Row& row) const;

 private:
  bool names_columns(const Row& row) const;
  bool is_new_caption(const Row& row) const;

  const TableLayout& layout_;
  // These are of the rows since the last data row.
  uint64_t new_title_line_ = 0;
  uint64_t new_caption_line_ = 0;
  bool follows_header_ = false;
};

}  // namespace weir::load
