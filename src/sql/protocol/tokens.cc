// DuckDB's tokenizer gives only where tokens start, and stops silently at an unclosed quote.
#include "sql/protocol/tokens.h"

#include <absl/strings/ascii.h>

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

bool is_operator_byte(char byte) {
  return std::string_view("+-*/<>=~!@#%^&|`").find(byte) != std::string_view::npos;
}

size_t operator_length(std::string_view text) {
  size_t end = 0;
  while (end < text.size() && is_operator_byte(text[end]) && !starts_comment(text.substr(end))) {
    ++end;
  }
  return std::max<size_t>(end, 1);
}

// `a<-1` compares with minus one: a run of the standard's operators does not end in a sign.
size_t signs_after(std::string_view run) {
  if (!is_operator_byte(run[0]) || run.find_first_of("~!@#%^&|`") != run.npos) return 0;
  const size_t last = run.find_last_not_of("+-");
  return run.size() - 1 - (last == run.npos ? 0 : last);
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

std::string_view Tokens::take(size_t length) {
  const std::string_view token = rest_.substr(0, length);
  rest_.remove_prefix(token.size());
  return token;
}

std::string_view Tokens::next() {
  if (signs_ > 0) {
    --signs_;
    return take(1);
  }
  while (!rest_.empty()) {
    if (starts_comment(rest_)) {
      const size_t length = comment_length(rest_);
      if (length == kUnclosed) return take(length);
      take(length);
    } else if (absl::ascii_isspace(rest_[0])) {
      take(1);
    } else {
      const std::string_view run = rest_.substr(0, token_length(rest_));
      signs_ = signs_after(run);
      return take(run.size() - signs_);
    }
  }
  return {};
}

std::string_view Tokens::next_statement() {
  std::string_view statement;
  for (std::string_view token = next(); !token.empty(); token = next()) {
    if (token != ";") {
      statement = {statement.empty() ? token.begin() : statement.begin(), token.end()};
    } else if (!statement.empty()) {
      break;
    }
  }
  return statement;
}

std::vector<std::string_view> sql_tokens(const std::string& text) {
  std::vector<std::string_view> all;
  for (Tokens tokens(text); !all.emplace_back(tokens.next()).empty();) {
  }
  all.pop_back();
  return all;
}

}  // namespace weir
