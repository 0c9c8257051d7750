// SQL's lexical structure, which DuckDB shares with PostgreSQL.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace weir {

// Cuts a text into views of it, in linear time, and leaves out spaces and comments. A quoted string
// or name is one token with its quotes, and so are `$1`, `::` and an operator such as `!~`. An
// unclosed quote or comment is a token that runs to the end.
class Tokens {
 public:
  explicit Tokens(std::string_view text) : rest_(text) {}

  // Both are empty at the end.
  std::string_view next();
  // From a token to the last one before a semicolon.
  std::string_view next_statement();

 private:
  std::string_view take(size_t length);

  std::string_view rest_;
  size_t signs_ = 0;  // with which `rest_` begins, and which are known to be a token each
};

std::vector<std::string_view> sql_tokens(const std::string& text);

}  // namespace weir
