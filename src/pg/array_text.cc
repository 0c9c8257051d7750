#include "pg/array_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "pg/words.h"

namespace weir::pg {
namespace {

void skip_spaces(std::string_view& rest) {
  while (!rest.empty() && absl::ascii_isspace(rest.front())) rest.remove_prefix(1);
}

bool take_mark(std::string_view& rest, char mark) {
  skip_spaces(rest);
  if (!rest.starts_with(mark)) return false;
  rest.remove_prefix(1);
  return true;
}

// Spaces around an element count only if escaped. False if it is malformed.
bool take_element(std::string_view& rest, std::optional<std::string>& element) {
  const bool quoted = take_mark(rest, '"');
  const std::string_view ends = quoted ? "\"" : "\",{}";
  std::string text;
  size_t size = 0;
  bool literal = quoted;
  for (; !rest.empty() && ends.find(rest.front()) == std::string_view::npos;
       rest.remove_prefix(1)) {
    const bool escaped = rest.front() == '\\' && rest.size() > 1;
    if (escaped) rest.remove_prefix(1);
    literal |= escaped;
    text += rest.front();
    if (quoted || escaped || !absl::ascii_isspace(text.back())) size = text.size();
  }
  text.resize(size);
  if (quoted ? !take_mark(rest, '"') : text.empty()) return false;
  if (literal || !absl::EqualsIgnoreCase(text, "null")) element = std::move(text);
  return true;
}

template <class Spell>
std::string joined(const ArrayElements& elements, Spell spell) {
  std::string text;
  for (const std::optional<std::string>& element : elements) {
    text.append(text.empty() ? "" : ",").append(element ? spell(*element) : "NULL");
  }
  return text;
}

std::optional<ArrayElements> array_in(const Word& word) {
  if (!word.text.ends_with('\'')) return {};
  Result<ArrayElements> elements = read_array_text(word.value());
  return elements.ok() ? std::optional(*std::move(elements)) : std::nullopt;
}

// Such as `double precision[]` or `numeric(5, 1)[]`.
bool begins_with_array_type(Words words) {
  constexpr std::array kFurther = {"precision", "varying", "with", "without", "time", "zone"};
  for (size_t at = 1; at + 1 < words.size(); ++at) {
    if (words[at].is("[")) return words[at + 1].is("]");
    if (words[at].is("(")) {
      at = closing_bracket(words, at);
    } else if (std::ranges::none_of(kFurther, [&](auto word) { return words[at].is(word); })) {
      break;
    }
  }
  return false;
}

// In an IN list each text takes the type of what it is compared with, as the array would.
Replacement as_membership(Words words) {
  if (words.size() < 5 || !words[2].is("(") || !words[4].is(")")) return {};
  const bool is_in = words[0].is("=") && (words[1].is("any") || words[1].is("some"));
  const bool is_not_in = (words[0].is("<>") || words[0].is("!=")) && words[1].is("all");
  const auto elements = is_in || is_not_in ? array_in(words[3]) : std::nullopt;
  if (!elements) return {};
  if (elements->empty()) return {5, is_in ? "= ANY([])" : "<> ALL([])"};
  const auto as_string = [](const std::string& text) { return quote(text, '\''); };
  return {5, fmt::format("{}IN ({})", is_in ? "" : "NOT ", joined(*elements, as_string))};
}

}  // namespace

Result<ArrayElements> read_array_text(std::string_view text) {
  Status malformed = refused("an array has one dimension, and is written {{a,\"b c\"}}");
  if (!take_mark(text, '{')) return malformed;
  ArrayElements elements;
  while (!take_mark(text, '}')) {
    if (!elements.empty() && !take_mark(text, ',')) return malformed;
    if (!take_element(text, elements.emplace_back())) return malformed;
  }
  skip_spaces(text);
  if (!text.empty()) return malformed;
  return elements;
}

// An apostrophe or a bracket means something to a list, so every element is quoted.
std::string list_element(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
}

std::string list_text(const ArrayElements& elements) {
  return '[' + joined(elements, list_element) + ']';
}

std::string translate_array_texts(const std::string& query) {
  return rewrite(query, [](Words rest) -> Replacement {
    if (rest.size() < 3 || !(rest[1].is("::") || rest[1].is("as"))) return as_membership(rest);
    const std::optional<ArrayElements> elements = array_in(rest[0]);
    if (!elements || !begins_with_array_type(rest.subspan(2))) return {};
    return {1, quote(list_text(*elements), '\'')};
  });
}

}  // namespace weir::pg
