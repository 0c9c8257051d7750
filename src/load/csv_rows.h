// A text file's rows and cells, by libcsv's rules.
#pragma once

#include <span>

#include "load/text_file.h"

namespace weir::load {

using Cells = std::span<const std::string_view>;

struct Row {
  uint64_t line = 0;        // on which it starts, from 1
  Cells cells;              // unquoted and trimmed, up to the last that is not empty; never none
  size_t width = 0;         // of all its cells, the empty ones too
  bool is_unended = false;  // the file ends in it, with no line end
  Cells padded;             // under Padding::kept, the cells with their spaces

  std::string_view cell(size_t column) const { return column < cells.size() ? cells[column] : ""; }
  // The cell as a name or a string.
  std::string_view text(size_t column) const {
    return column < padded.size() ? padded[column] : cell(column);
  }
};

// Spaces around a cell are padding, except in InfluxDB's exports.
enum class Padding : uint8_t { dropped, kept };

// Skips blank rows. `visit` is called on another thread, and returns false to stop; its row is
// valid during the call.
Status read_rows(const TextFile& file, char delimiter,
                 const std::function<Result<bool>(const Row&)>& visit,
                 Padding padding = Padding::dropped);

// For an export whose own spaces count: `kept`, unless someone has padded the row on that line.
Padding padding_at(const TextFile& file, char delimiter, uint64_t line);

}  // namespace weir::load
