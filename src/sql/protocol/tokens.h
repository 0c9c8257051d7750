// SQL's lexical structure, which DuckDB shares with PostgreSQL.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace weir {

// Views into `text`, without spaces and comments. A quoted string or name is one token with its
// quotes, and so are `$1`, `::` and an operator such as `!~`. An unclosed quote or comment is a
// token that runs to the end.
std::vector<std::string_view> sql_tokens(const std::string& text);

}  // namespace weir
