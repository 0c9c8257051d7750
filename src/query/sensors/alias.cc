#include "query/sensors/alias.h"

#include <vector>

#include "base/series_pattern.h"

namespace weir {
namespace {

// The texts around the stars. None if the pattern has another wildcard.
std::vector<std::string> split_at_stars(const std::string& pattern) {
  std::vector<std::string> texts(1);
  for (size_t at = 0; at < pattern.size(); ++at) {
    if (pattern[at] == '*') {
      texts.emplace_back();
    } else if (pattern[at] == '[' && at + 2 < pattern.size() && pattern[at + 2] == ']') {
      texts.back() += pattern[at + 1];
      at += 2;
    } else if (pattern[at] == '[' || pattern[at] == '?') {
      return {};
    } else {
      texts.back() += pattern[at];
    }
  }
  return texts;
}

}  // namespace

Status check_alias(const std::string& source, const std::string& pattern, const Alias& alias) {
  if (alias.name.empty() && alias.source.empty() && !alias.db) {
    return invalid("alias_until needs alias, alias_source or alias_db");
  }
  if (source.empty() && !alias.source.empty()) {
    return invalid("a rule with alias_source needs a source too");
  }
  if (alias.name.empty()) return ok();
  WEIR_TRY(at("alias", check_pattern(alias.name)));
  const size_t texts = split_at_stars(pattern).size();
  if (texts > 0 && texts == split_at_stars(alias.name).size()) return ok();
  return invalid("a pattern and its alias need as many * each, and may have no ? and no [...]");
}

std::string carried_over(const std::string& name, const std::string& from, const std::string& to) {
  const std::vector<std::string> old_texts = split_at_stars(from);
  const std::vector<std::string> new_texts = split_at_stars(to);
  if (old_texts.empty() || old_texts.size() != new_texts.size()) return name;
  std::string carried = new_texts[0];
  for (size_t at = old_texts[0].size(), star = 1; star < old_texts.size(); ++star) {
    const std::string& next = old_texts[star];
    const size_t end = star + 1 == old_texts.size() ? name.rfind(next) : name.find(next, at);
    if (end == name.npos || end < at) return name;
    carried += name.substr(at, end - at) + new_texts[star];
    at = end + next.size();
  }
  return carried;
}

}  // namespace weir
