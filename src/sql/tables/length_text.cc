#include "sql/tables/length_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <optional>
#include <regex>

#include "sql/tables/time_text.h"

namespace weir {
namespace {

using namespace duckdb;

interval_t sum_of(interval_t first, interval_t second) {
  interval_t sum{};
  if (__builtin_add_overflow(first.months, second.months, &sum.months) ||
      __builtin_add_overflow(first.days, second.days, &sum.days) ||
      __builtin_add_overflow(first.micros, second.micros, &sum.micros) || sum.months == INT32_MIN ||
      sum.days == INT32_MIN || sum.micros == INT64_MIN) {
    throw OutOfRangeException("interval value is out of range");
  }
  return sum;
}

// What is left of a month goes to the days, and what is left of a day to the microseconds. A
// fraction of a year is whole months.
interval_t fraction_of(interval_t unit, const std::string& decimals) {
  constexpr size_t kDecimalsMax = 20;
  const std::string kept = decimals.substr(0, kDecimalsMax);
  hugeint_t rest = 0;
  for (const char digit : kept) rest = rest * 10 + (digit - '0');
  const hugeint_t one = Hugeint::POWERS_OF_TEN[kept.size()];
  const auto nearest = [&](hugeint_t parts) {
    return Hugeint::Cast<int64_t>((parts + one / 2) / one);
  };
  if (unit.months >= Interval::MONTHS_PER_YEAR) {
    return {static_cast<int32_t>(nearest(rest * unit.months)), 0, 0};
  }
  const hugeint_t months = rest * unit.months;
  const hugeint_t days = months % one * Interval::DAYS_PER_MONTH + rest * unit.days;
  return {Hugeint::Cast<int32_t>(months / one), Hugeint::Cast<int32_t>(days / one),
          nearest(days % one * Interval::MICROS_PER_DAY + rest * unit.micros)};
}

// DuckDB is right about one whole number of a unit, and about a clock in whole seconds.
std::optional<interval_t> read_part(const std::string& whole, const std::string& decimals,
                                    const std::string& unit) {
  interval_t length{};
  interval_t one{};
  if (!Interval::FromString(whole + unit, length) ||
      !Interval::FromString("1" + (unit.empty() ? "s" : unit), one)) {
    return {};
  }
  return sum_of(length, fraction_of(one, decimals));
}

std::optional<interval_t> read_parts(const std::string& text) {
  enum Part : uint8_t { minus = 1, whole, minutes, seconds, decimals, unit };
  static const std::regex kPart(
      R"(\s*(?:(-)|\+)?(\d+(:\d*(:\d*)?)?)(?:\.(\d*))?(?:\s*(?!ago)([A-Za-z]+))?)",
      std::regex::icase);
  std::optional<interval_t> sum;
  auto at = text.begin() + (text.starts_with('@') ? 1 : 0);
  for (std::smatch parts;
       std::regex_search(at, text.end(), parts, kPart, std::regex_constants::match_continuous);
       at = parts[0].second) {
    // PostgreSQL takes '1:30.5' for minutes and seconds, and DuckDB for hours and minutes.
    const bool is_clock = parts[minutes].matched;
    if (is_clock == parts[unit].matched ||
        (is_clock && parts[decimals].matched && !parts[seconds].matched)) {
      return {};
    }
    const std::optional<interval_t> part = read_part(parts[whole], parts[decimals], parts[unit]);
    if (!part) return {};
    sum =
        sum_of(sum.value_or(interval_t{}), parts[minus].matched ? Interval::Invert(*part) : *part);
  }
  const std::string rest(absl::StripAsciiWhitespace(std::string(at, text.end())));
  if (sum && absl::EqualsIgnoreCase(rest, "ago")) return Interval::Invert(*sum);
  return rest.empty() ? sum : std::nullopt;
}

}  // namespace

Result<interval_t> read_length_text(const std::string& text) {
  WEIR_TRY(check_length_text(text));
  try {
    if (const std::optional<interval_t> length = read_parts(text)) return *length;
  } catch (const Exception&) {
    return invalid("'{}' is too long a time", text);
  }
  return invalid("'{}' is not a length of time such as '15 minutes' or '1 day 02:30:00'", text);
}

}  // namespace weir
