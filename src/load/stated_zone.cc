#include "load/stated_zone.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <regex>

#include "load/date_text.h"

namespace weir::load {
namespace {

constexpr size_t kTextBytesMax = 200;  // since matching recurses
constexpr int kHourS = 3600;

// Without the empty cells that a spreadsheet adds.
std::string text_of(const SampleRow& title) {
  std::string text;
  for (const std::string& cell : title.cells) {
    if (!cell.empty()) text.append(text.empty() ? "" : ",").append(cell);
  }
  return text;
}

// What follows `Time zone:`. Not so `Site time zone:`, which may stand above times in UTC.
std::string zone_given_by(const std::string& title) {
  static const std::regex kGivesZone(
      R"((^|[,;|(])\W*(time[ _]?zone|tz|tidszon|zeitzone)(?:[^\w+-]|-(?! ?\d))+([^,;|]+))",
      std::regex::icase);
  std::smatch found;
  return title.size() <= kTextBytesMax && std::regex_search(title, found, kGivesZone) ? found.str(3)
                                                                                      : "";
}

// Not so `Exported 10:00 UTC`, which is the zone of that one time, nor `UTC offset: +2`.
bool mentions_utc(const std::string& title) {
  static const std::regex kOtherUse(R"(\d:\d\d \(?(UTC|GMT)|(UTC|GMT)[ -][Oo]ffset\W*0*[1-9])");
  static const std::regex kUtc(R"(\b(UTC|GMT)\b(?! ?[+-]))");
  return title.size() <= kTextBytesMax &&
         std::regex_search(std::regex_replace(title, kOtherUse, ""), kUtc);
}

// In `Exported 10:00 (+0100)`, the offset is that of one time.
std::string without_stamp_offsets(const std::string& title) {
  static const std::regex kStampOffset(R"(\d:\d\d ?[(\[][+-])");
  return title.size() <= kTextBytesMax ? std::regex_replace(title, kStampOffset, " ") : title;
}

// As in `CET (times in UTC+00:00)`, where it is more than the zone's usual offset.
std::optional<int> offset_of_times(const std::string& title) {
  static const std::regex kGivesOffset(
      R"(\btime ?(?:stamp)?s (?:are )?in ((?:utc|gmt)[+-]\d\d?(?::?\d\d)?)(?![.,:h]?\d))",
      std::regex::icase);
  std::smatch found;
  if (title.size() > kTextBytesMax || !std::regex_search(title, found, kGivesOffset)) return {};
  return parse_offset(found.str(1));
}

// For a zone with this standard offset. Those near Europe's have their summer when it does.
bool may_be_summer(int offset_s, absl::Time time) {
  static const std::optional<absl::TimeZone> kEurope = zone_of_place("Europe/Brussels");
  return offset_s < -kHourS || offset_s > 2 * kHourS || !kEurope || kEurope->At(time).is_dst;
}

}  // namespace

std::optional<absl::TimeZone> zone_of_place(std::string_view text) {
  constexpr auto kAreas =
      std::to_array<std::string_view>({"Africa/", "America/", "Asia/", "Atlantic/", "Australia/",
                                       "Etc/", "Europe/", "Indian/", "Pacific/", "US/"});
  absl::TimeZone zone;
  if (std::ranges::none_of(kAreas, [&](auto area) { return text.starts_with(area); }) ||
      text.find('.') != text.npos || !absl::LoadTimeZone(std::string(text), &zone)) {
    return std::nullopt;
  }
  return zone;
}

std::vector<std::string_view> time_headings(const TableLayout& layout) {
  std::vector<std::string_view> headings;
  for (const size_t column :
       {layout.time_column, layout.clock_column.value_or(layout.time_column)}) {
    headings.emplace_back(layout.columns[column].name);
    for (const SampleRow& row : layout.units) headings.push_back(row.cell(column));
  }
  return headings;
}

bool title_says_utc(const SampleRow& title) {
  static const std::regex kSaysUtc(
      R"(\W*(time[ _]?zone|tidszon|zeitzone)\W*(etc/)?(utc|gmt)([ ,]?\+0{1,2}(:?00)?)?\W*)",
      std::regex::icase);
  const std::string text = text_of(title);
  return text.size() <= kTextBytesMax && std::regex_match(text, kSaysUtc);
}

// A place is exact, so in `Europe/Helsinki (UTC+02:00)` only that counts.
std::vector<StatedZone::Name> StatedZone::names_in(const std::string& text) {
  static const std::regex kName(
      R"((?:^|[^a-z])(?:([ce]es?t)(?![a-z])|((?:utc|gmt) ?[+-] ?\d\d?(?::?\d\d)?)(?![.,:h]?\d)|)"
      R"(([a-z]+/[\w/+-]+))|(?:^|[(\[])([+-]\d\d(?::\d\d|00|30)(?!\d)))",
      std::regex::icase);
  std::vector<Name> places;
  std::vector<Name> short_names;
  std::vector<Name> offsets;
  if (text.size() > kTextBytesMax) return {};
  for (std::sregex_iterator at(text.begin(), text.end(), kName), end; at != end; ++at) {
    if (const auto place = zone_of_place(at->str(3))) places.push_back({at->str(3), place, {}});
    const std::string name = absl::StrReplaceAll(at->str(1) + at->str(2) + at->str(4), {{" ", ""}});
    const std::optional<int> offset_s = parse_offset(name);
    if (!offset_s) continue;
    const char* place = absl::ascii_tolower(name[0]) == 'c' ? "Europe/Brussels" : "Europe/Athens";
    if ((*at)[1].matched) {
      short_names.push_back({name, zone_of_place(place), offset_s});
    } else {
      offsets.push_back({name, {}, offset_s});
    }
  }
  if (!places.empty()) return places;
  return short_names.empty() ? offsets : short_names;
}

StatedZone::StatedZone(const TableLayout& layout, const Options& options) : options_(options) {
  for (const std::string_view heading : time_headings(layout)) {
    std::ranges::move(names_in(std::string(heading)), std::back_inserter(names_));
  }
  if (names_.empty()) read_titles(layout.titles);
}

// `GMT`, and Windows' `(UTC) Dublin`, may also stand for British local time.
std::vector<StatedZone::Name> StatedZone::utc_in(const std::string& zone) {
  static const std::regex kUtc(R"((?:(gmt)|utc) *(?:[().]\D*)?)", std::regex::icase);
  std::smatch found;
  if (!std::regex_match(zone, found, kUtc)) return {};
  std::vector<Name> names{{"UTC", absl::UTCTimeZone(), {}}};
  if (found[1].matched || zone.find("Dublin") != zone.npos)
    names.push_back({"GMT", zone_of_place("Europe/London"), 0});
  return names;
}

// A further zone may be that of the times, as in `All times are in UTC`.
void StatedZone::read_titles(const std::vector<SampleRow>& titles) {
  is_title_ = true;
  std::vector<Name> further;
  for (const SampleRow& title : titles) {
    const std::string text = text_of(title);
    const std::string zone = zone_given_by(text);
    const std::vector<Name> names = names_in(zone);
    std::ranges::copy(names.empty() ? utc_in(zone) : names, std::back_inserter(names_));
    std::ranges::move(names_in(without_stamp_offsets(text)), std::back_inserter(further));
    if (mentions_utc(text)) further.push_back({"UTC", absl::UTCTimeZone(), {}});
    if (const std::optional<int> offset_s = offset_of_times(text))
      further.push_back({text, absl::FixedTimeZone(*offset_s), {}});
  }
  if (!names_.empty()) std::ranges::move(further, std::back_inserter(names_));
}

bool StatedZone::fits(const Name& name, absl::Time time, const absl::TimeZone& zone) const {
  const int offset_s = zone.At(time).offset;
  const bool is_fixed = !is_winter_zone(options_.zone) && parse_offset(options_.zone);
  constexpr std::array kSeasonDays{0, 91, 182, 273};
  const auto has_it_after = [&](int days) {
    return zone.At(time + absl::Hours(24 * days)).offset == name.offset_s;
  };
  if (name.place)
    return offset_s == name.place->At(time).offset ||
           std::ranges::all_of(kSeasonDays, has_it_after);
  // People also write `UTC+1` for a clock that follows summer time.
  return std::ranges::any_of(kSeasonDays, has_it_after) ||
         (is_fixed && offset_s - kHourS == name.offset_s && may_be_summer(offset_s - kHourS, time));
}

void StatedZone::check(uint64_t line, int64_t time_ns, const absl::TimeZone& zone,
                       Doubts& doubts) const {
  const absl::Time time = absl::FromUnixNanos(time_ns);
  const auto is_fit = [&](const Name& name) { return fits(name, time, zone); };
  if (names_.empty() || std::ranges::any_of(names_, is_fit)) return;
  doubts.raise(Doubt::zone,
               "line {0}: {1} says {2}, but --zone says {3}. Load this file with that zone, or "
               "take it out of {1} if the clock is another or ignores daylight saving.",
               line, is_title_ ? "a title" : "the time's heading", names_.front().text,
               options_.zone);
}

}  // namespace weir::load
