#include "store/common/retention_setting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "base/series_pattern.h"

namespace weir {
namespace {

std::string stripped(std::string text) {
  absl::StripAsciiWhitespace(&text);
  return text;
}

constexpr std::string_view kRollups = "+rollups";
constexpr std::string_view kRollupsLine = "\n+rollups";
constexpr std::string_view kCharactersLine = "\n+characters";
constexpr Duration kDay = 24h;
constexpr Duration kYear = 366 * kDay;
constexpr double kYearsMax = 199;

std::string describe_keep(Duration keep) {
  if (keep == 0ns) return "for ever";
  if (keep % kYear == 0ns) return fmt::format("{}y", keep / kYear);
  return keep % kDay == 0ns ? fmt::format("{}d", keep / kDay) : format_duration(keep);
}

std::string without(std::string_view line, std::string text) {
  if (text.ends_with(line)) text.resize(text.size() - line.size());
  return text;
}

bool has_outdated_meaning(const RetentionRule& rule) {
  return !counts_characters(rule) && differs_by_bytes(pattern_of(rule));
}

// With a last rule for all series, and a length that compares.
std::vector<RetentionRule> all_rules(const RetentionSetting& setting) {
  std::vector<RetentionRule> rules = setting.rules;
  rules.push_back({"*", setting.keep});
  for (RetentionRule& rule : rules) {
    if (rule.keep == 0ns) rule.keep = Duration::max();
  }
  return rules;
}

// Rollups stay for as long as the files do that hold them.
std::vector<RetentionRule> rules_for_rollups(const RetentionSetting& setting) {
  std::vector<RetentionRule> rules = all_rules(setting);
  const Duration longest = std::ranges::max(rules, {}, &RetentionRule::keep).keep;
  for (RetentionRule& rule : rules) {
    if (keeps_rollups(rule)) rule = {without(kRollupsLine, rule.pattern), longest};
  }
  return rules;
}

// A series can go by one old rule and one new rule, unless either's pattern comes earlier in the
// other's list.
bool has_shorter(const std::vector<RetentionRule>& old_rules,
                 const std::vector<RetentionRule>& new_rules) {
  const auto lists = [](auto first, auto end, const std::string& pattern) {
    return std::ranges::find(first, end, pattern, &RetentionRule::pattern) != end;
  };
  for (auto old_rule = old_rules.begin(); old_rule != old_rules.end(); ++old_rule) {
    for (auto new_rule = new_rules.begin(); new_rule != new_rules.end(); ++new_rule) {
      if (new_rule->keep < old_rule->keep &&
          !lists(old_rules.begin(), old_rule, new_rule->pattern) &&
          !lists(new_rules.begin(), new_rule, old_rule->pattern)) {
        return true;
      }
    }
  }
  return false;
}

Result<RetentionSetting> checked(RetentionSetting setting) {
  const std::vector<RetentionRule> rules = all_rules(setting);
  const Duration longest = std::ranges::max(rules, {}, &RetentionRule::keep).keep;
  for (const RetentionRule& rule : rules) {
    if (!keeps_rollups(rule)) continue;
    if (rule.keep == longest) {
      return invalid(
          "the rollups of '{}' would stay no longer than its rows: end the list with a longer "
          "length",
          pattern_of(rule));
    }
    if (matches_every_series(pattern_of(rule)) && &rule + 1 != &rules.back()) {
      return invalid("'{}' is for all series, so only a length may follow it", pattern_of(rule));
    }
  }
  return setting;
}

}  // namespace

bool keeps_rollups(const RetentionRule& rule) { return rule.pattern.ends_with(kRollupsLine); }

std::string pattern_of(const RetentionRule& rule) {
  return without(kCharactersLine, without(kRollupsLine, rule.pattern));
}

bool counts_characters(const RetentionRule& rule) {
  return without(kRollupsLine, rule.pattern).ends_with(kCharactersLine);
}

RetentionSetting with_meaning_in_force(RetentionSetting setting) {
  for (RetentionRule& rule : setting.rules) {
    if (has_outdated_meaning(rule)) rule.pattern.insert(pattern_of(rule).size(), kCharactersLine);
  }
  return setting;
}

RetentionSetting with_former_meaning(RetentionSetting setting) {
  for (RetentionRule& rule : setting.rules) {
    if (counts_characters(rule))
      rule.pattern.erase(pattern_of(rule).size(), kCharactersLine.size());
  }
  return setting;
}

std::string describe(const RetentionSetting& setting) {
  std::string text;
  for (const RetentionRule& rule : setting.rules) {
    text += fmt::format("'{}'{} {}{}, ", pattern_of(rule),
                        has_outdated_meaning(rule) ? " (also by bytes, as in 0.4.0)" : "",
                        describe_keep(rule.keep), keeps_rollups(rule) ? kRollups : "");
  }
  return text + (text.empty() ? "" : "the rest ") + describe_keep(setting.keep);
}

std::string describe(const RetentionRecord& record) {
  return describe(record.setting) +
         (record.unproven ? " (assumed since an upgrade or restore)" : "");
}

bool shortens(const RetentionSetting& before, const RetentionSetting& after) {
  return has_shorter(all_rules(before), all_rules(after));
}

bool erases_more(const RetentionSetting& before, const RetentionSetting& after) {
  return shortens(before, after) ||
         has_shorter(rules_for_rollups(before), rules_for_rollups(after));
}

Result<Duration> parse_keep(std::string_view text) {
  if (text.ends_with('y')) {
    double years = 0;
    if (!absl::SimpleAtod(std::string(text.substr(0, text.size() - 1)), &years) ||
        !(years >= 0 && years <= kYearsMax)) {
      return invalid("'{}' is not a number of years from 0y to {}y", text, kYearsMax);
    }
    return std::chrono::ceil<std::chrono::seconds>(years * 366 * 24h);
  }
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
    std::string length = stripped(rule.substr(equals + 1));
    const size_t plus = length.rfind('+');
    const bool with_rollups =
        plus != length.npos && stripped(length.substr(plus + 1)) == kRollups.substr(1);
    if (with_rollups) length = stripped(length.substr(0, plus));
    WEIR_ASSIGN(const Duration keep, parse_keep(length));
    if (with_rollups) {
      WEIR_TRY(check_pattern(pattern));
      setting.rules.push_back({pattern + std::string(kRollupsLine), keep});
      continue;
    }
    if (&rule != &rules.back() && matches_every_series(pattern)) {
      return invalid("'{}' is for all series, so no rule after it would count: put it last", rule);
    }
    if (pattern == "*" || pattern == "* *") {
      setting.keep = keep;
      return checked(std::move(setting));
    }
    WEIR_TRY(check_pattern(pattern));
    setting.rules.push_back({pattern, keep});
  }
  std::ranges::copy(otherwise.rules, std::back_inserter(setting.rules));
  return checked(std::move(setting));
}

}  // namespace weir
