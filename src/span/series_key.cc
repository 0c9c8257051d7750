#include "span/series_key.h"

#include <algorithm>

namespace weir {
namespace {

constexpr std::string_view kMeasurementSpecials = ", ";
constexpr std::string_view kNameSpecials = ", =";
constexpr std::string_view kFieldEscapes = ", =\"";

bool is_one_of(char letter, std::string_view specials) {
  return specials.find(letter) != std::string_view::npos;
}

void append_escaped(std::string& out, std::string_view text, std::string_view specials) {
  for (const char letter : text) {
    if (is_one_of(letter, specials)) out.push_back('\\');
    out.push_back(letter);
  }
}

std::string unescape(std::string_view escaped, std::string_view specials) {
  std::string text;
  text.reserve(escaped.size());
  for (size_t i = 0; i < escaped.size(); ++i) {
    if (escaped[i] == '\\' && i + 1 < escaped.size() && is_one_of(escaped[i + 1], specials)) ++i;
    text.push_back(escaped[i]);
  }
  return text;
}

// Removes and returns what precedes the first unescaped `separator`, which is dropped.
std::string_view take_until(std::string_view& rest, char separator) {
  size_t end = 0;
  while (end < rest.size() && (rest[end] != separator || (end > 0 && rest[end - 1] == '\\'))) ++end;
  const std::string_view taken = rest.substr(0, end);
  rest.remove_prefix(std::min(end + 1, rest.size()));
  return taken;
}

}  // namespace

KeyParts split_key(std::string_view key) {
  KeyParts parts{.measurement = unescape_measurement(take_until(key, ','))};
  while (!key.empty()) {
    std::string_view tag = take_until(key, ',');
    const std::string_view name = take_until(tag, '=');
    parts.tags.push_back({unescape_name(name), unescape_name(tag)});
  }
  return parts;
}

std::string build_key(KeyParts parts) {
  std::sort(parts.tags.begin(), parts.tags.end());
  std::string key;
  append_escaped_measurement(key, parts.measurement);
  for (const Tag& tag : parts.tags) {
    key.push_back(',');
    append_escaped_name(key, tag.name);
    key.push_back('=');
    append_escaped_name(key, tag.value);
  }
  return key;
}

void append_escaped_measurement(std::string& out, std::string_view measurement) {
  append_escaped(out, measurement, kMeasurementSpecials);
}

void append_escaped_name(std::string& out, std::string_view name) {
  append_escaped(out, name, kNameSpecials);
}

std::string unescape_measurement(std::string_view escaped) {
  return unescape(escaped, kMeasurementSpecials);
}

std::string unescape_name(std::string_view escaped) { return unescape(escaped, kNameSpecials); }

std::string unescape_field(std::string_view escaped) { return unescape(escaped, kFieldEscapes); }

}  // namespace weir
