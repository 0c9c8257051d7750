#include "load/headings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "load/cell.h"
#include "load/date_text.h"
#include "load/sensor_columns.h"

namespace weir::load {
namespace {

constexpr auto kCountWords = std::to_array<std::string_view>(
    {"row", "rows", "record", "records", "lines", "samples", "values", "readings", "entries",
     "count", "total", "page", "week", "day", "days"});

bool is_digits(std::string_view word) { return std::ranges::all_of(word, absl::ascii_isdigit); }

// 2024, 2024-07, 1.7.24, 20240701T0900Z-20240731T2400Z, 9:00 or +01:00, but not 1.8.0 or FT-2024.
bool is_time(std::string_view word) {
  if (parse_date_text(word) || is_clock_text(word) || parse_offset(word)) return true;
  if (word.find_first_not_of("0123456789-+./:TZ") != word.npos) return false;
  const std::vector<absl::string_view> numbers =
      absl::StrSplit(absl::string_view(word.data(), word.size()), absl::ByAnyChar("-+./:TZ"));
  return absl::ascii_isdigit(word[0]) && std::ranges::any_of(numbers, [](absl::string_view run) {
           const bool is_year = run.size() == 4 && run >= "1970" && run < "2100";
           return is_year || parse_date_text({run.data(), run.size()});
         });
}

// Each month's export has other dates and counts in its title. Any other number may name a sensor.
void add_lasting_words(const SampleRow& title, std::vector<std::string>& lasting) {
  std::vector<std::string> words;
  for (const std::string& cell : title.cells) {
    for (absl::string_view word : absl::StrSplit(cell, absl::ByAnyChar(" \t\r\n#=,;()[]_"))) {
      if (!absl::ConsumeSuffix(&word, ":")) absl::ConsumeSuffix(&word, ".");
      if (!word.empty()) words.emplace_back(word);
    }
  }
  const auto plain = [&](size_t at) { return at < words.size() ? plain_name(words[at]) : ""; };
  const auto is_of_dates = [&](size_t at) {
    return !plain(at).empty() && is_word_of_dates(plain(at));
  };
  const auto counts = [&](size_t at) {
    return is_of_dates(at) || std::ranges::count(kCountWords, plain(at)) > 0;
  };
  for (size_t at = 0; at < words.size(); ++at) {
    const bool is_count = is_digits(plain(at)) && (counts(at - 1) || counts(at + 1));
    const bool passes = is_of_dates(at) || is_time(words[at]) || is_count;
    if (!passes || names_identity(plain(at - 1))) lasting.push_back(words[at]);
  }
}

}  // namespace

Preview::Headings headings_of(const TableLayout& layout) {
  Preview::Headings headings;
  std::vector<std::string> words;
  for (const SampleRow& title : layout.titles) add_lasting_words(title, words);
  for (const SampleRow& caption : layout.captions) add_lasting_words(caption, words);
  if (!words.empty()) headings["the title"] = fmt::format("{}", fmt::join(words, " "));
  for (size_t column = 0; column < layout.columns.size(); ++column) {
    for (const SampleRow& units : layout.units) {
      if (!layout.columns[column].is_field() || units.cell(column).empty()) continue;
      std::string& unit = headings["the unit of " + shown(layout.columns[column].name)];
      unit.append(unit.empty() ? "" : " ").append(units.cell(column));
    }
  }
  return headings;
}

}  // namespace weir::load
