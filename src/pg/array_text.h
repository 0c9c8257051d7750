// PostgreSQL's text for an array, such as {a,"b c",NULL}. DuckDB's for a list is ["a","b c",NULL].
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace weir::pg {

using ArrayElements = std::vector<std::optional<std::string>>;

// Only of one dimension.
Result<ArrayElements> read_array_text(std::string_view text);

std::string list_element(const std::string& text);
std::string list_text(const ArrayElements& elements);

// Respells each such text in a query that is cast to an array, or stands in `= ANY` or `<> ALL`.
std::string translate_array_texts(const std::string& query);

}  // namespace weir::pg
