#include "base/series_pattern.h"

#include <absl/strings/ascii.h>
#include <fnmatch.h>

#include <algorithm>
#include <clocale>
#include <optional>
#include <set>
#include <vector>

#include "base/wildcards.h"

namespace weir {
namespace {

// Each is one byte, or a whole "[...]".
std::vector<std::string> parts_of(const std::string& pattern) {
  std::vector<std::string> parts;
  for (size_t at = 0; at < pattern.size(); at += parts.back().size()) {
    const bool negated =
        at + 1 < pattern.size() && (pattern[at + 1] == '!' || pattern[at + 1] == '^');
    size_t end = pattern[at] == '[' ? pattern.find(']', at + (negated ? 3 : 2)) : pattern.npos;
    // One may hold a class, as in "[[:digit:]]".
    while (end != pattern.npos && pattern[end - 1] == ':' && pattern.rfind("[:", end) > at &&
           pattern.rfind("[:", end) != pattern.npos) {
      end = pattern.find(']', end + 1);
    }
    parts.push_back(pattern.substr(at, end == pattern.npos ? 1 : end + 1 - at));
  }
  return parts;
}

// Where a reader of "measurement,tag=value field" stands. Each piece has at least one character.
enum class Piece : uint8_t { measurement, tag, value, field };
struct Place {
  Piece piece = Piece::measurement;
  bool begun = false;
  bool escaped = false;

  auto operator<=>(const Place&) const = default;
};

std::optional<Place> after(Place place, char next) {
  const Place within{place.piece, true, next == '\\' && place.piece != Piece::field};
  const bool separates =
      next == ',' || next == ' ' || (next == '=' && place.piece != Piece::measurement);
  if (!separates || place.escaped || place.piece == Piece::field) return within;
  if (!place.begun || (next == '=') != (place.piece == Piece::tag)) return std::nullopt;
  return Place{next == '=' ? Piece::value : next == ',' ? Piece::tag : Piece::field};
}

// One character of each kind that `part` can stand for. Any ordinary one is an 'a'.
std::string characters_of(const std::string& part) {
  if (part == "*" || part == "?") return "a, =";
  if (part.size() == 1) return part;
  std::string characters;
  for (const char special : {',', ' ', '=', '\\'}) {
    if (pattern_matches(part, {special})) characters += special;
  }
  if (part.find_first_not_of(", =\\", 1) < part.size() - 1) characters += 'a';
  return characters;
}

bool can_match(const std::vector<std::string>& parts) {
  std::set<Place> places{Place{}};
  for (const std::string& part : parts) {
    const bool repeats = part == "*";
    for (size_t known = 0; known != places.size();) {
      known = places.size();
      std::set<Place> next = repeats ? places : std::set<Place>();
      for (const Place place : places) {
        for (const char character : characters_of(part)) {
          if (const std::optional<Place> moved = after(place, character)) next.insert(*moved);
        }
      }
      places = std::move(next);
      if (!repeats) break;
    }
  }
  return places.contains({Piece::field, true});
}

// Those that are spelt out in the key, in the pattern's order.
std::vector<std::string> tag_names_in(const std::vector<std::string>& parts) {
  std::vector<std::string> names;
  std::optional<std::string> name;
  for (size_t i = 0; i < parts.size(); ++i) {
    const std::string& part = parts[i];
    const bool escaped = i > 0 && parts[i - 1] == "\\";
    if (part == " " && !escaped) break;
    if (part == "," && !escaped) {
      name.emplace();
    } else if (part == "=" && name) {
      names.push_back(*std::exchange(name, std::nullopt));
    } else if (part.size() > 1 || part == "*" || part == "?" || part == "\\") {
      name.reset();
    } else if (name) {
      *name += part;
    }
  }
  return names;
}

}  // namespace

bool pattern_matches(const std::string& pattern, const std::string& text) {
  return wildcards_match(pattern, text, Backslash::is_ordinary);
}

bool pattern_matched_formerly(const std::string& pattern, const std::string& text) {
  static const locale_t utf8 = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  WEIR_CHECK(utf8 != nullptr);
  const locale_t before = ::uselocale(utf8);
  const bool matches = ::fnmatch(pattern.c_str(), text.c_str(), FNM_NOESCAPE) == 0;
  ::uselocale(before);
  return matches;
}

Status check_pattern(const std::string& pattern) {
  const std::vector<std::string> parts = parts_of(pattern);
  if (!can_match(parts)) {
    return invalid(
        "'{}' matches no series, since a pattern is for all of \"KEY FIELD\": write one such as "
        "'meter[, ]*' or 'meter,bay=7 energy'",
        pattern);
  }
  const std::vector<std::string> names = tag_names_in(parts);
  if (const auto wrong = std::ranges::adjacent_find(names, std::greater_equal());
      wrong != names.end()) {
    return invalid(
        "'{}' matches no series, since a key has each tag once, in order of name, and '{}' does "
        "not come before '{}'",
        pattern, wrong[0], wrong[1]);
  }
  return ok();
}

std::vector<std::string> literal_runs(const std::string& pattern) {
  std::vector<std::string> runs(1);
  for (const std::string& part : parts_of(pattern)) {
    // A bracket around one character is how a pattern spells a '*' or a '['.
    const bool is_quoted = part.size() == 3 && part[0] == '[';
    if (is_quoted || (part.size() == 1 && part != "*" && part != "?")) {
      runs.back() += part[is_quoted ? 1 : 0];
    } else {
      runs.emplace_back();
    }
  }
  std::erase(runs, "");
  return runs;
}

bool matches_every_series(const std::string& pattern) {
  const auto is_particular = [](const std::string& part) {
    return part != "*" && part != "?" && part != " " && part != "[, ]" && part != "[ ,]";
  };
  return std::ranges::none_of(parts_of(pattern), is_particular) &&
         std::ranges::all_of(
             std::array{"a b", "ccc ddd", "0,1=2 3", "ö,X=Y,Z=_ - -", "eeeeeeeeeeeeeeee f"},
             [&](const char* text) { return pattern_matches(pattern, text); });
}

bool differs_by_bytes(const std::string& pattern) {
  return std::ranges::any_of(parts_of(pattern), [](const std::string& part) {
    return part == "?" || (part.size() > 1 && (part.find_first_of("!^:") != part.npos ||
                                               !std::ranges::all_of(part, absl::ascii_isascii)));
  });
}

}  // namespace weir
