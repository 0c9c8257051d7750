// A small table of settings, as a spreadsheet saves it in CSV.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace weir::sheet {

inline constexpr size_t kCellBytesMax = 4096;
// These are passed over. Any other unknown heading may be a misspelt one.
inline constexpr auto kNoteColumns =
    std::to_array<std::string_view>({"note", "notes", "remark", "remarks", "comment", "comments"});

using Columns = std::span<const std::string_view>;

struct Row {
  size_t line = 1;
  std::vector<std::string> cells;  // up to the last that is not empty
};

struct Heading {
  char delimiter = ',';
  Row row;
  size_t known = 0;
};

// `encoding` is a name that iconv knows. The text gets plain line ends and spaces.
Result<std::string> as_utf8(std::string_view bytes, const std::string& encoding);

// The first row that names a column, cut by the delimiter that makes it name the most. Rows above
// it are a title.
Result<Heading> find_heading(std::string_view text, Columns columns);

// Its place in `columns`, their count for a note, and SIZE_MAX for any other.
size_t column_named(const std::string& heading, Columns columns);
// That for each cell. Only an empty one may be unknown. `kind` is such as "A catalog".
Result<std::vector<size_t>> columns_of(const Row& heading, Columns columns, std::string_view kind);

// Passes over blank rows, and stops at the first error of `visit`.
Status for_each_row(std::string_view text, char delimiter,
                    const std::function<Status(const Row&)>& visit);

// No spreadsheet runs a cell of it as a formula.
void append_row(const std::vector<std::string>& cells, std::string& out);

}  // namespace weir::sheet
