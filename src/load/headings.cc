#include "load/headings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "load/cell.h"
#include "load/date_text.h"
#include "load/sensor_columns.h"

namespace weir::load {
namespace {

// Each month's export has other dates and counts in its title. `Meter: 7` is no count.
void add_lasting_words(const SampleRow& title, std::vector<std::string>& words) {
  std::string before;
  for (const std::string& cell : title.cells) {
    for (const absl::string_view part :
         absl::StrSplit(cell, absl::ByAnyChar(" \t\r\n#:=,;/()[]_-+."), absl::SkipEmpty())) {
      const std::string word = plain_name({part.data(), part.size()});
      if (word.empty() || is_word_of_dates(word)) continue;
      if (!absl::ascii_isdigit(word[0]) || names_identity(before)) words.emplace_back(part);
      before = word;
    }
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
