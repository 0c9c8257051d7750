// What each column of a CSV file is for. A long file, with a row per sensor and time, is a wide one
// whose sensor column is a tag.
#pragma once

#include "load/table_head.h"
#include "span/series_key.h"

namespace weir::load {

enum class ColumnRole : uint8_t { ignored, time, tag, field, integer_field, text_field };

struct Column {
  std::string name;
  ColumnRole role = ColumnRole::field;

  bool is_field() const { return role >= ColumnRole::field; }
};

struct TableLayout {
  char delimiter = ',';
  SampleRow header;
  uint64_t first_line = 0;  // of the data
  size_t time_column = 0;
  std::optional<size_t> clock_column;  // if the time column has only the date
  int64_t unit_ns = 0;
  std::vector<Column> columns;
  KeyParts key;  // what every row's key has
};

Result<TableLayout> find_table_layout(const TextFile& file, const Options& options);

// Line protocol has no escape for a line break in a name, so it becomes a space.
std::string on_one_line(std::string_view text);

}  // namespace weir::load
