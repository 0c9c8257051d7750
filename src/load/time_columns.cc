#include "load/time_columns.h"

#include <algorithm>
#include <charconv>
#include <span>

#include "load/cell.h"
#include "load/time_reader.h"

namespace weir::load {
namespace {

// As `plain_name` gives them.
constexpr auto kClockNames = std::to_array<std::string_view>(
    {"time",      "localtime", "timelocal", "utctime",  "timeutc",   "timeofday",
     "timestamp", "clock",     "tid",       "tidpunkt", "klockslag", "klokkeslett",
     "kl",        "aika",      "klo",       "zeit",     "uhrzeit",   "tijd",
     "heure",     "hora",      "ora",       "godzina"});

// `Time (UTC)` does, and `Downtime` does not.
bool names_clock(std::string_view name) {
  const std::string plain = plain_name(name.substr(0, name.find_first_of("([")));
  return std::ranges::find(kClockNames, plain) != kClockNames.end();
}

// These name a clock only if no other column could be one.
bool hints_at_clock(std::string_view name) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"", "hour", "hhmm", "start", "starttime", "end", "endtime", "timecet", "timegmt"});
  return std::ranges::find(kNames, plain_name(name)) != kNames.end();
}

// Of the cells that are not empty; false if all are.
template <class Test>
bool mostly(const TableHead& head, size_t column, const Test& test) {
  size_t filled = 0;
  size_t passed = 0;
  for (const SampleRow& row : head.data) {
    if (row.cell(column).empty()) continue;
    ++filled;
    passed += test(row.cell(column)) ? 1 : 0;
  }
  return passed > 0 && passed * 2 >= filled;
}

bool is_day(std::string_view cell) {
  const std::optional<DateText> date = parse_date_text(cell);
  return date && date->second_of_day == 0 && date->nanosecond == 0;
}

// A clock runs one way through a day's rows. Durations go up and down.
bool runs_like_clock(const TableHead& head, size_t column) {
  constexpr size_t kStepsMin = 3;
  size_t up = 0;
  size_t down = 0;
  std::optional<DateText> before;
  for (const SampleRow& row : head.data) {
    const std::optional<DateText> now = parse_date_text(
        fmt::format("{} {}", without_midnight(row.cell(head.time_column)), row.cell(column)));
    if (now && before && now->parts == before->parts) {
      up += now->second_of_day > before->second_of_day ? 1 : 0;
      down += now->second_of_day < before->second_of_day ? 1 : 0;
    }
    before = now;
  }
  return std::max(up, down) >= kStepsMin && std::min(up, down) * 5 <= std::max(up, down);
}

bool is_open(const TableHead& head, const Options& options, size_t column) {
  return column != head.time_column && !has_given_role(options, head.header, column);
}

Status check_half_days(const TableHead& head, const Options& options) {
  const auto is_half_day = [](std::string_view cell) {
    return plain_name(cell) == "am" || plain_name(cell) == "pm";
  };
  for (size_t column = 0; column < head.header.cells.size(); ++column) {
    if (!is_open(head, options, column) || !mostly(head, column, is_half_day)) continue;
    return invalid(
        "line {}: column {} holds AM or PM apart from the clock. Join the two in one cell, or use "
        "--text-column if it is no part of the time",
        head.data[0].line, shown(head.header.cell(column)));
  }
  return ok();
}

// A column with one of these names, and whole numbers up to `count_max`, may hold the part of each
// time that lies within `whole_ns`.
struct TimePart {
  std::span<const std::string_view> names;
  int count_max;
  int64_t whole_ns;
  std::string_view example;
};
constexpr auto kHourNames = std::to_array<std::string_view>(
    {"hour", "hourending", "hourbeginning", "hourofday", "timme", "stunde", "tunti", "uur"});
constexpr auto kMillisecondNames = std::to_array<std::string_view>(
    {"millitm", "millis", "millisec", "millisecond", "milliseconds", "msec"});
constexpr std::array kTimeParts = {TimePart{kHourNames, 25, kDayNs, "2024-03-14 06:00"},
                                   TimePart{kMillisecondNames, 999, 1'000'000'000, "10:15:30.120"}};

bool holds_part(const TableHead& head, size_t column, const TimePart& part) {
  if (std::ranges::count(part.names, plain_name(head.header.cell(column))) == 0) return false;
  const auto count_in = [](std::string_view cell) {
    if (cell.ends_with(".0")) cell.remove_suffix(2);
    int count = 0;
    const auto [end, error] = std::from_chars(cell.begin(), cell.end(), count);
    return error == std::errc() && end == cell.end() ? count : -1;
  };
  const auto fits = [&](std::string_view cell) {
    return count_in(cell) >= 0 && count_in(cell) <= part.count_max;
  };
  return mostly(head, column, fits) && std::ranges::any_of(head.data, [&](const SampleRow& row) {
           return count_in(row.cell(column)) > 0;
         });
}

// Whether the time cell says anything finer than `whole_ns`. A midnight with an offset does.
bool is_finer(const TableHead& head, std::string_view cell, int64_t whole_ns) {
  if (head.unit_ns != 0)
    return head.unit_ns < whole_ns || cell.find_first_of(".,") != std::string_view::npos;
  const std::optional<DateText> date = parse_date_text(cell);
  return date && (date->nanosecond != 0 ||
                  (whole_ns == kDayNs && (date->second_of_day != 0 || date->offset_s)));
}

// With each clock in the cell of its date.
TableHead with_clocks(TableHead head, size_t clock_column) {
  for (SampleRow& row : head.data) {
    if (head.time_column >= row.cells.size()) continue;
    std::string& day = row.cells[head.time_column];
    day = fmt::format("{} {}", without_midnight(day), row.cell(clock_column));
  }
  return head;
}

// How far apart the two columns' times are, at most. Nothing if no row has both.
std::optional<absl::Duration> distance(const TableHead& head, const Options& options,
                                       size_t column) {
  Result<TimeReader> dates = TimeReader::make(options, 0, DateOrder::dmy);
  if (!dates.ok()) return std::nullopt;
  Doubts unheard;
  const auto read = [&](std::string_view cell) -> std::optional<int64_t> {
    if (!is_surely_since_1970(cell)) return dates->read(cell, 0, unheard);
    return count_since_1970_ns(cell);
  };
  std::optional<absl::Duration> most;
  for (const SampleRow& row : head.data) {
    const std::optional<int64_t> own_ns = read(row.cell(head.time_column));
    const std::optional<int64_t> other_ns = read(row.cell(column));
    if (!own_ns || !other_ns) continue;
    most = std::max(most.value_or(absl::ZeroDuration()),
                    absl::AbsDuration(absl::Nanoseconds(*own_ns) - absl::Nanoseconds(*other_ns)));
  }
  return most;
}

bool is_rival(const TableHead& head, const Options& options, size_t column) {
  const std::string_view name = head.header.cell(column);
  const auto is_number = [](std::string_view cell) {
    return read_cell(cell).kind == CellKind::number;
  };
  const bool has_counts = mostly(head, column, is_surely_since_1970);
  const bool has_dates = mostly(head, column, [&](std::string_view cell) {
    const std::optional<DateText> date = parse_date_text(cell);
    return date && date->has_clock && !is_number(cell);
  });
  if (!has_counts && !has_dates) {
    // The user has said that the times are numbers, and the time column's are not.
    return !options.precision.empty() && head.unit_ns == 0 && names_time(name) &&
           mostly(head, column, is_number);
  }
  const std::optional<absl::Duration> apart = distance(head, options, column);
  if (apart && *apart < absl::Seconds(1)) return false;  // two spellings of one time
  // A register may have ten digits too, but is hardly within a month of the dates.
  return names_time(name) || (has_counts && apart && *apart < absl::Hours(31 * 24));
}

}  // namespace

std::string_view without_midnight(std::string_view text) {
  const size_t colon = text.find(':');
  if (colon == std::string_view::npos || !is_day(text)) return text;
  return text.substr(0, text.find_last_not_of("0123456789", colon - 1));
}

Result<std::optional<size_t>> find_clock_column(const TableHead& head, const Options& options) {
  WEIR_TRY(check_half_days(head, options));
  if (head.given_clock_column) return head.given_clock_column;
  const auto has_clock = [&](const SampleRow& row) {
    return parse_date_text(row.cell(head.time_column)) && !is_day(row.cell(head.time_column));
  };
  const auto is_date_alone = [](std::string_view cell) {
    const std::optional<DateText> date = parse_date_text(cell);
    return date && !date->has_clock;
  };
  const bool has_dates_alone = mostly(head, head.time_column, is_date_alone);
  if (head.unit_ns != 0 || (!has_dates_alone && std::ranges::any_of(head.data, has_clock)))
    return std::nullopt;

  std::vector<size_t> clocks;
  std::vector<size_t> named;
  for (size_t column = 0; column < head.header.cells.size(); ++column) {
    if (!is_open(head, options, column) || mostly(head, column, is_surely_since_1970)) continue;
    if (mostly(head, column, is_clock_text)) clocks.push_back(column);
    if (names_clock(head.header.cell(column)) && mostly(head, column, [](auto) { return true; }))
      named.push_back(column);
  }
  const auto has_offset = [](std::string_view cell) {
    const std::optional<DateText> date = parse_date_text(cell);
    return date && date->offset_s;
  };
  // Whoever names a column of whole instants has said all there is to say.
  if (!options.time_column.empty() && named.empty() && mostly(head, head.time_column, has_offset))
    return std::nullopt;
  // Midnight may be the true time, as in a daily table or the first rows of many meters. So it
  // takes more to join a clock to it, and any other clock is asked about.
  const bool may_join = has_dates_alone || (named.size() == 1 && options.time_column.empty());
  const auto first_cell = [&](size_t column) {
    const auto row = std::ranges::find_if(
        head.data, [&](const SampleRow& other) { return !other.cell(column).empty(); });
    return fmt::format("line {}: {} in column {}", row->line, shown(row->cell(column)),
                       shown(head.header.cell(column)));
  };
  if (may_join && named.size() == 1) {
    if (std::ranges::binary_search(clocks, named[0])) return named[0];
    return invalid(
        "{} is no clock time, and the dates have none. Write it as 10:15 or 10:15:30.5; or use "
        "--float-column, --text-column or --ignore-column if it is no part of the time",
        first_cell(named[0]));
  }
  if (clocks.empty()) return std::nullopt;
  if (may_join && clocks.size() == 1 &&
      (hints_at_clock(head.header.cell(clocks[0])) || runs_like_clock(head, clocks[0])))
    return clocks[0];
  return invalid(
      "{} may or may not be the samples' time of day. Name the column that is with --time-column; "
      "if none is, use --text-column or --ignore-column",
      first_cell(clocks[0]));
}

Status check_time_parts(const TableHead& head, std::optional<size_t> clock_column,
                        const Options& options) {
  const TableHead joined = clock_column ? with_clocks(head, *clock_column) : head;
  for (const TimePart& part : kTimeParts) {
    const bool has_part = std::ranges::any_of(joined.data, [&](const SampleRow& row) {
      return is_finer(head, row.cell(head.time_column), part.whole_ns);
    });
    if (has_part || (clock_column && part.whole_ns == kDayNs)) continue;
    for (size_t column = 0; column < head.header.cells.size(); ++column) {
      if (!is_open(head, options, column) || !holds_part(head, column, part)) continue;
      return invalid(
          "line {}: column {} may hold a part of the samples' times. Join it to them, as in {}; or "
          "use --float-column, --integer-column or --ignore-column if it is no part of the time",
          head.header.line, shown(head.header.cell(column)), part.example);
    }
  }
  return ok();
}

Status check_rival_times(const TableHead& head, std::optional<size_t> clock_column,
                         const Options& options) {
  if (!options.time_column.empty()) return ok();
  if (clock_column)
    return check_rival_times(with_clocks(head, *clock_column), std::nullopt, options);
  for (size_t column = 0; column < head.header.cells.size(); ++column) {
    if (is_open(head, options, column) && is_rival(head, options, column))
      return two_time_columns(head.header, head.time_column, column);
  }
  return ok();
}

}  // namespace weir::load
