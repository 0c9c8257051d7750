#include "sql/duckdb_repairs/patterns.h"

#include <absl/strings/ascii.h>

#include <optional>

#include "sql/duckdb_repairs/overloads.h"

namespace weir {
namespace {

using namespace duckdb;

std::string_view view_of(const string_t& text) { return {text.GetData(), text.GetSize()}; }

void check_like(std::string_view pattern, std::string_view escape, bool ignores_case) {
  if (escape.empty() && pattern.find('\0') != pattern.npos) {
    throw BinderException("a pattern with a NUL in it needs an ESCAPE, such as '!'");
  }
  if (escape == "%" || (ignores_case && escape.size() == 1 && absl::ascii_isalpha(escape[0]))) {
    throw BinderException("'%s' cannot be this pattern's ESCAPE: take another, such as '!'",
                          std::string(escape));
  }
}

void check_likes(ScalarFunction& overload, bool ignores_case) {
  overload.function = [ignores_case, unchecked = overload.function](
                          DataChunk& arguments, ExpressionState& state, Vector& result) {
    Vector none{Value("")};
    Vector unused(LogicalType::BOOLEAN, arguments.size());
    BinaryExecutor::Execute<string_t, string_t, bool>(
        arguments.data[1], arguments.ColumnCount() > 2 ? arguments.data[2] : none, unused,
        arguments.size(), [&](string_t pattern, string_t escape) {
          check_like(view_of(pattern), view_of(escape), ignores_case);
          return true;
        });
    unchecked(arguments, state, result);
  };
}

// In UTF-8, characters sort as their bytes do.
std::string_view take_character(std::string_view& text) {
  size_t size = std::min<size_t>(1, text.size());
  while (size < text.size() && (text[size] & 0xc0) == 0x80) ++size;
  const std::string_view character = text.substr(0, size);
  text.remove_prefix(size);
  return character;
}

// Takes one character's worth of the pattern. A bracket that is not closed matches nothing.
bool take_match(std::string_view& pattern, std::string_view character) {
  const std::string_view first = take_character(pattern);
  if (first == "\\") return take_character(pattern) == character;
  if (first != "[") return first == "?" || first == character;
  const bool inverts = pattern.starts_with('!');
  pattern.remove_prefix(inverts ? 1 : 0);
  bool is_listed = false;
  do {
    const std::string_view low = take_character(pattern);
    std::string_view high = low;
    if (pattern.starts_with('-')) {
      pattern.remove_prefix(1);
      high = take_character(pattern);
    }
    is_listed = is_listed || (low <= character && character <= high);
  } while (!pattern.empty() && !pattern.starts_with(']'));
  return take_character(pattern) == "]" && is_listed != inverts;
}

bool globs(std::string_view text, std::string_view pattern) {
  // What follows the last star, and the text that the star has left for it.
  std::optional<std::pair<std::string_view, std::string_view>> retry;
  while (!text.empty()) {
    if (pattern.starts_with('*')) {
      pattern.remove_prefix(1);
      retry = {pattern, text};
    } else if (!take_match(pattern, take_character(text))) {
      if (!retry) return false;
      take_character(retry->second);
      std::tie(pattern, text) = *retry;
    }
  }
  return pattern.find_first_not_of('*') == pattern.npos;
}

}  // namespace

void mend_patterns(ExtensionLoader& loader) {
  const auto only_overload = [&](const char* name) -> ScalarFunction& {
    return loader.GetFunction(name).functions.functions.front();
  };
  for (const char* name : {"like_escape", "not_like_escape"}) {
    check_likes(only_overload(name), false);
  }
  for (const char* name : {"~~*", "!~~*", "ilike_escape", "not_ilike_escape"}) {
    check_likes(only_overload(name), true);
  }
  only_overload("~~~").function = [](DataChunk& arguments, ExpressionState&, Vector& result) {
    BinaryExecutor::Execute<string_t, string_t, bool>(
        arguments.data[0], arguments.data[1], result, arguments.size(),
        [](string_t text, string_t pattern) { return globs(view_of(text), view_of(pattern)); });
  };
}

}  // namespace weir
