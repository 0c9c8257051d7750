// Standard output, for a stream of lines that a cursor vouches for.
#pragma once

#include <string_view>

#include "base/status.h"

namespace weir {

// Removes half a line that an earlier run has left at the end of a file. From then on, SIGINT and
// SIGTERM end the process with 0, and between two lines if the reader allows.
Status begin_line_output();
// They may wait for more, or for `settle_lines`.
Status write_lines(std::string_view lines);
// Returns once a file has all lines on its disk, or a pipe's reader has taken them.
Status settle_lines();

}  // namespace weir
