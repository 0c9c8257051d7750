// A text file's rows and cells, by libcsv's rules.
#pragma once

#include <span>

#include "load/text_file.h"

namespace weir::load {

using Cells = std::span<const std::string_view>;

struct Row {
  uint64_t line = 0;  // on which it starts, from 1
  Cells cells;        // unquoted and trimmed, up to the last that is not empty; never none

  std::string_view cell(size_t column) const { return column < cells.size() ? cells[column] : ""; }
};

// Skips blank rows. `visit` is called on another thread, and returns false to stop; its row is
// valid during the call.
Status read_rows(const TextFile& file, char delimiter,
                 const std::function<Result<bool>(const Row&)>& visit);

}  // namespace weir::load
