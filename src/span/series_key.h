// Series keys: a measurement and its tags, sorted bytewise by name and escaped as in line
// protocol, such as `feeder\ load,bay=7,phase=a`.
#pragma once

#include <compare>
#include <string>
#include <string_view>
#include <vector>

namespace weir {

struct Tag {
  std::string name;
  std::string value;

  auto operator<=>(const Tag&) const = default;
};

// Unescaped.
struct KeyParts {
  std::string measurement;
  std::vector<Tag> tags;

  bool operator==(const KeyParts&) const = default;
};

// Takes any bytes. Tags keep their order; one without `=` gets an empty value.
KeyParts split_key(std::string_view key);

// Sorts the tags by name, and escapes.
std::string build_key(KeyParts parts);

// In a measurement, a backslash escapes a comma or a space. In a name (of a tag or a field) and in
// a tag's value it also escapes `=`. Before anything else it stands for itself, so a text that ends
// in a backslash has no escaped form.
void append_escaped_measurement(std::string& out, std::string_view measurement);
void append_escaped_name(std::string& out, std::string_view name);
std::string unescape_measurement(std::string_view escaped);
std::string unescape_name(std::string_view escaped);
// In a field's name a quote may be escaped too, as InfluxDB's Go client does.
std::string unescape_field(std::string_view escaped);

}  // namespace weir
