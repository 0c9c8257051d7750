#include "load/headings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/time/time.h>

#include "load/cell.h"
#include "load/date_text.h"
#include "load/sensor_columns.h"

namespace weir::load {
namespace {

// A number beside one of these counts something. Not so in `Meter readings 4711`.
constexpr auto kCountWords =
    std::to_array<std::string_view>({"rows", "records", "lines", "samples", "entries", "count",
                                     "total", "page", "day", "days", "week", "month"});
// A number after one of these is not part of a name.
constexpr auto kLeadWords = std::to_array<std::string_view>(
    {"from", "to", "until", "on", "at", "of", "for", "date", "period", "made", "created",
     "exported", "generated", "printed", "contains"});

struct Word {
  std::string text;
  std::string plain;
  bool follows_a_stop = false;  // such as a comma, or the start of a cell
};

std::vector<Word> words_of(const SampleRow& title) {
  std::vector<Word> words;
  for (const std::string& cell : title.cells) {
    Word word{.follows_a_stop = true};
    for (const char letter : cell + " ") {
      const bool is_stop =
          absl::StrContains("#=,;()[]", letter) ||
          (letter == ':' && (word.text.empty() || !absl::ascii_isdigit(word.text[0])));
      if (!is_stop && !absl::ascii_isspace(letter)) {
        word.text += letter;
        continue;
      }
      if (word.text.ends_with('.')) word.text.pop_back();
      word.plain = plain_name(word.text);
      if (!word.text.empty()) words.push_back(std::exchange(word, {}));
      word.follows_a_stop |= absl::StrContains(",;", letter);
    }
  }
  return words;
}

// Tells the dates in a title from the numbers that may name a sensor.
class TitleDates {
 public:
  explicit TitleDates(const Preview& preview)
      : first_year_(year_of(preview.first_ns) - 1), last_year_(year_of(preview.last_ns) + 1) {}

  // 2024, 2024_07, Jul-2024, 1.7.24, 20240701-20240731, 9:00 or +01:00, but not FT-2024.
  bool is_time(std::string word) const {
    std::ranges::replace(word, '_', '-');
    if (is_clock_text(word) || parse_offset(word) || is_date(word)) return true;
    for (const std::string& day : {"1-" + word, word + "-1", word + "-1-1"}) {
      const std::optional<DateText> date = parse_date_text(day);
      if (date && !date->short_year && !date->has_clock && is_near(*date)) return true;
    }
    const size_t half = (word.size() - 1) / 2;
    return is_date(word.substr(0, half)) && is_date(word.substr(word.size() - half));
  }

 private:
  static absl::civil_year_t year_of(int64_t time_ns) {
    return absl::ToCivilYear(absl::FromUnixNanos(time_ns), absl::UTCTimeZone()).year();
  }

  bool is_near(const DateText& date) const {
    return std::ranges::any_of(
        std::array{DateOrder::dmy, DateOrder::mdy, DateOrder::ymd}, [&](DateOrder order) {
          const std::optional<absl::CivilDay> day = day_of(date, order);
          return day && day->year() >= first_year_ && day->year() <= last_year_;
        });
  }

  // 1.8.10 and 21030511 are dates only among rows of those years.
  bool is_date(const std::string& word) const {
    const std::optional<DateText> date = parse_date_text(word);
    const bool has_marks = word.find_first_of("-./") != word.npos;
    return date && (date->has_clock || (has_marks && !date->short_year) || is_near(*date));
  }

  absl::civil_year_t first_year_;
  absl::civil_year_t last_year_;
};

// Each month's export has other dates and counts in its title. Any other number may name a sensor,
// as in `Pump 1 readings` and `Tank 1 March 2024`.
void add_lasting_words(const SampleRow& title, const TitleDates& dates,
                       std::vector<std::string>& lasting) {
  const std::vector<Word> words = words_of(title);
  const auto plain = [&](size_t at) { return at < words.size() ? words[at].plain : ""; };
  const auto is_of_dates = [&](size_t at) {
    return !plain(at).empty() && is_word_of_dates(plain(at));
  };
  const auto counts = [&](size_t at) {
    return is_of_dates(at) || std::ranges::count(kCountWords, plain(at)) > 0;
  };
  for (size_t at = 0; at < words.size(); ++at) {
    const bool stands_free =
        words[at].follows_a_stop || std::ranges::count(kLeadWords, plain(at - 1)) > 0;
    const bool is_count = std::ranges::all_of(plain(at), absl::ascii_isdigit) &&
                          (counts(at - 1) || (stands_free && counts(at + 1)));
    const bool passes = is_of_dates(at) || dates.is_time(words[at].text) || is_count;
    if (!passes || names_identity(plain(at - 1))) lasting.push_back(words[at].text);
  }
}

}  // namespace

Preview::Headings headings_of(const TableLayout& layout, const Preview& preview) {
  const TitleDates dates(preview);
  Preview::Headings headings;
  std::vector<std::string> words;
  for (const SampleRow& title : layout.titles) add_lasting_words(title, dates, words);
  for (const SampleRow& caption : layout.captions) add_lasting_words(caption, dates, words);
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
