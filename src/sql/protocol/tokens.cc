// DuckDB's tokenizer gives only where tokens start, and stops silently at an unclosed quote.
#include "sql/protocol/tokens.h"

#include <absl/strings/ascii.h>

#include "sql/protocol/session.h"

namespace weir {
namespace {

constexpr size_t kUnclosed = std::string_view::npos;

bool is_name_byte(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || (byte & 0x80) != 0;
}
bool starts_comment(std::string_view text) {
  return text.starts_with("--") || text.starts_with("/*");
}

// Each of these gives the length of what `text` starts with.

size_t comment_length(std::string_view text) {
  if (text[0] == '-') return std::min(text.find_first_of("\r\n"), text.size());
  size_t depth = 0;
  for (size_t at = 0; at + 1 < text.size(); ++at) {
    const std::string_view pair = text.substr(at, 2);
    if (pair == "*/" && --depth == 0) return at + 2;
    if (pair == "/*") ++depth;
    if (pair == "/*" || pair == "*/") ++at;
  }
  return kUnclosed;
}

// After E, a backslash escapes.
size_t quoted_length(std::string_view text, size_t open) {
  for (size_t at = open + 1; at < text.size(); ++at) {
    if (open > 0 && text[at] == '\\') {
      ++at;
    } else if (text[at] == text[open]) {
      ++at;  // a doubled quote stands for one
      if (at == text.size() || text[at] != text[open]) return at;
    }
  }
  return kUnclosed;
}

size_t dollar_length(std::string_view text) {
  size_t end = 1;
  while (end < text.size() && is_name_byte(text[end])) ++end;
  if (end == text.size() || text[end] != '$' || absl::ascii_isdigit(text[1])) return end;
  const std::string_view tag = text.substr(0, end + 1);
  const size_t close = text.find(tag, tag.size());
  return close == kUnclosed ? kUnclosed : close + tag.size();
}

size_t word_length(std::string_view text) {
  const bool number = absl::ascii_isdigit(text[0]) || text[0] == '.';
  size_t end = 1;
  for (; end < text.size(); ++end) {
    const char byte = text[end];
    const bool exponent_sign = (byte == '-' || byte == '+') && (text[end - 1] | 0x20) == 'e';
    if (!is_name_byte(byte) && !(number ? byte == '.' || exponent_sign : byte == '$')) break;
  }
  return end;
}

// `a<-1` compares with minus one: a run of the standard's operators does not end in a sign.
size_t operator_length(std::string_view text) {
  size_t end = 0;
  while (end < text.size() && std::string_view("+-*/<>=~!@#%^&|`").find(text[end]) != text.npos &&
         !starts_comment(text.substr(end))) {
    ++end;
  }
  if (text.substr(0, end).find_first_of("~!@#%^&|`") == text.npos) {
    while (end > 1 && (text[end - 1] == '+' || text[end - 1] == '-')) --end;
  }
  return std::max<size_t>(end, 1);
}

size_t token_length(std::string_view text) {
  if (text[0] == '\'' || text[0] == '"') return quoted_length(text, 0);
  if (text.starts_with("E'") || text.starts_with("e'")) return quoted_length(text, 1);
  if (text[0] == '$') return dollar_length(text);
  if (text.starts_with("::") || text.starts_with(":=")) return 2;
  const bool fraction = text[0] == '.' && text.size() > 1 && absl::ascii_isdigit(text[1]);
  return is_name_byte(text[0]) || fraction ? word_length(text) : operator_length(text);
}

}  // namespace

std::vector<std::string_view> sql_tokens(const std::string& text) {
  std::vector<std::string_view> tokens;
  for (std::string_view rest = text; !rest.empty();) {
    size_t length = 1;
    if (starts_comment(rest)) {
      length = comment_length(rest);
      if (length == kUnclosed) tokens.push_back(rest);
    } else if (!absl::ascii_isspace(rest[0])) {
      length = token_length(rest);
      tokens.push_back(rest.substr(0, length));
    }
    rest.remove_prefix(std::min(length, rest.size()));
  }
  return tokens;
}

std::vector<std::string> split_statements(const std::string& text) {
  std::vector<std::string> statements;
  std::string_view statement;
  for (const std::string_view token : sql_tokens(text)) {
    if (token != ";") {
      statement = {statement.empty() ? token.begin() : statement.begin(), token.end()};
    } else if (!statement.empty()) {
      statements.emplace_back(std::exchange(statement, {}));
    }
  }
  if (!statement.empty()) statements.emplace_back(statement);
  return statements;
}

}  // namespace weir
