#pragma once

#include "span/series_key.h"

namespace weir {

// Calls `visit` with the name and value of the measurement, then of each tag. The measurement goes
// by the empty name, which no tag has.
template <class Visit>
void visit_parts(std::string_view key, Visit visit) {
  if (key.find('\\') != std::string_view::npos) {
    const KeyParts parts = split_key(key);
    visit("", parts.measurement);
    for (const Tag& tag : parts.tags) visit(tag.name, tag.value);
    return;
  }
  // Nearly all keys have no escapes, and need no copies.
  const auto take_until = [](std::string_view& rest, char separator) {
    const std::string_view taken = rest.substr(0, rest.find(separator));
    rest.remove_prefix(std::min(taken.size() + 1, rest.size()));
    return taken;
  };
  visit("", take_until(key, ','));
  while (!key.empty()) {
    std::string_view tag = take_until(key, ',');
    const std::string_view name = take_until(tag, '=');
    visit(name, tag);
  }
}

}  // namespace weir
