#include "store/common/retention_setting.h"

#include <absl/strings/ascii.h>

namespace weir {
namespace {

std::string stripped(std::string text) {
  absl::StripAsciiWhitespace(&text);
  return text;
}

bool matches_all(std::string_view pattern) { return pattern == "*" || pattern == "* *"; }

}  // namespace

Result<Duration> parse_keep(std::string_view text) {
  WEIR_ASSIGN(const Duration keep, parse_duration(text));
  if (keep == 0ns || !text.ends_with('m') || text.find('h') != text.npos) return keep;
  return invalid("'{}' is minutes, not months: write days, as in 180d, or hours or seconds", text);
}

Result<RetentionSetting> parse_retention(const std::vector<std::string>& rules,
                                         const RetentionSetting& otherwise) {
  RetentionSetting setting{.keep = otherwise.keep};
  for (const std::string& rule : rules) {
    const size_t equals = rule.rfind('=');
    const std::string pattern = equals == rule.npos ? "*" : stripped(rule.substr(0, equals));
    WEIR_ASSIGN(const Duration keep, parse_keep(stripped(rule.substr(equals + 1))));
    if (matches_all(pattern)) {
      if (&rule != &rules.back()) {
        return invalid("'{}' is for all series, so no rule after it would count: put it last",
                       rule);
      }
      setting.keep = keep;
      return setting;
    }
    if (pattern.find_first_of(" *?[") == pattern.npos) {
      return invalid(
          "'{0}' matches no series, since a pattern is for \"KEY FIELD\": write '{0}[, ]*'",
          pattern);
    }
    setting.rules.push_back({pattern, keep});
  }
  std::ranges::copy(otherwise.rules, std::back_inserter(setting.rules));
  return setting;
}

}  // namespace weir
