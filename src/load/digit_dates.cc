#include "load/digit_dates.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "load/cell.h"

namespace weir::load {
namespace {

// Each letter stands for one digit. Ten digits pass for seconds, thirteen for ms, and sixteen for
// µs.
constexpr auto kSpellings = std::to_array<std::string_view>(
    {"DDMMYYhhmm", "MMDDYYhhmm", "YYMMDDhhmm", "DDMMYYYYhh", "MMDDYYYYhh", "YYYYMMDDhhmmssff",
     "DDMMYYYYhhmmssff", "MMDDYYYYhhmmssff", "DDMMYYYYhhmmss", "MMDDYYYYhhmmss",
     "DDMMYYYYhhmmssfff", "MMDDYYYYhhmmssfff", "DDMMYYhhmmssffff", "MMDDYYhhmmssffff",
     "YYMMDDhhmmssffff"});

bool fits(std::string_view count, std::string_view spelling) {
  // A spreadsheet drops a leading zero.
  const size_t dropped = spelling.size() - count.size();
  if (dropped > 1 || !std::ranges::all_of(count, absl::ascii_isdigit)) return false;
  const auto part = [&](char letter) {
    int value = 0;
    for (size_t i = dropped; i < spelling.size(); ++i) {
      if (spelling[i] == letter) value = value * 10 + (count[i - dropped] - '0');
    }
    return value;
  };
  const auto is_within = [&](char letter, int min, int max) {
    return part(letter) >= min && part(letter) <= max;
  };
  const bool has_year =
      std::ranges::count(spelling, 'Y') == 4 ? is_within('Y', 1970, 2039) : !is_within('Y', 40, 69);
  return has_year && is_within('M', 1, 12) && is_within('D', 1, 31) && is_within('m', 0, 59) &&
         is_within('s', 0, 59) && part('h') * 60 + part('m') <= 24 * 60;
}

}  // namespace

DigitDateFinder::DigitDateFinder() : spellings_(kSpellings.begin(), kSpellings.end()) {}

void DigitDateFinder::observe(std::string_view count, uint64_t line) {
  if (first_.empty()) first_ = fmt::format("line {}: the time {}", line, shown(count));
  std::erase_if(spellings_, [&](std::string_view spelling) { return !fits(count, spelling); });
}

void DigitDateFinder::finish(Doubts& doubts) const {
  if (first_.empty() || spellings_.empty()) return;
  doubts.raise(
      Doubt::time_unit,
      "{} could be a count since 1970 or a date as {}, and so could all the others. Give "
      "a count's unit with --precision; for a date, put a time_format in its place in a layout.",
      first_, spellings_[0]);
}

}  // namespace weir::load
