#include "load/sensor_columns.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/hash.h"
#include "load/cell.h"
#include "load/date_text.h"

namespace weir::load {
namespace {

// The last word of a column's name, in lower case.
constexpr auto kRemarkWords = std::to_array<std::string_view>(
    {"value",    "val",       "reading",  "wert",      "värde",   "status",
     "state",    "quality",   "flag",     "flags",     "mode",    "alarm",
     "error",    "event",     "note",     "notes",     "comment", "comments",
     "remark",   "remarks",   "message",  "text",      "reason",  "severity",
     "kvalitet", "kommentar", "qualität", "bemerkung", "zustand", "annotations"});
constexpr auto kIdentityWords = std::to_array<std::string_view>(
    {"id",      "no",       "nr",          "number",   "nummer",   "serial",
     "address", "ean",      "mpan",        "ioa",      "tag",      "sensor",
     "point",   "channel",  "meter",       "device",   "bay",      "feeder",
     "phase",   "station",  "substation",  "site",     "unit",     "line",
     "turbine", "inverter", "transformer", "customer", "asset",    "node",
     "mätare",  "zähler",   "anläggning",  "fack",     "mätpunkt", "zählpunkt"});
constexpr auto kQuantityWords = std::to_array<std::string_view>(
    {"w",        "kw",    "mw",       "wh",        "kwh",  "mwh",         "var",      "kvar",
     "mvar",     "va",    "kva",      "kv",        "hz",   "amps",        "volts",    "voltage",
     "current",  "power", "energy",   "frequency", "temp", "temperature", "humidity", "speed",
     "position", "tap",   "setpoint", "count",     "on",   "open",        "closed",   "second",
     "minute",   "hour",  "day",      "weekday",   "week", "month",       "year"});
// Cells that tell a state, and so name no sensor.
constexpr auto kStateWords = std::to_array<std::string_view>(
    {"good",  "bad",    "uncertain", "questionable", "ok",      "on",      "off",
     "open",  "closed", "yes",       "no",           "running", "stopped", "tripped",
     "fault", "normal", "alarm",     "valid",        "invalid", "auto",    "manual"});

bool is_in(std::string_view word, std::span<const std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

// `Meter ID`, `meter_id` and `MeterId` all end in `id`, and `Grid` does not.
std::string last_word(std::string_view name) {
  std::string word;
  unsigned char before = ' ';
  const auto in_word = [](unsigned char letter) {
    return absl::ascii_isalnum(letter) || letter >= 0x80;
  };
  for (const unsigned char letter : name) {
    if (in_word(letter)) {
      if (!in_word(before) || (absl::ascii_islower(before) && absl::ascii_isupper(letter)))
        word.clear();
      word += absl::ascii_tolower(letter);
    }
    before = letter;
  }
  return word;
}

// The fields that neither the user nor their names have settled. A lone field is the reading.
std::vector<size_t> open_columns(const TableLayout& layout) {
  std::vector<size_t> open;
  if (std::ranges::count_if(layout.columns, &Column::is_field) < 2) return open;
  for (size_t i = 0; i < layout.columns.size(); ++i) {
    const Column& column = layout.columns[i];
    if (column.role == ColumnRole::field && !is_in(last_word(column.name), kRemarkWords)) {
      open.push_back(i);
    }
  }
  return open;
}

std::vector<size_t> without_quantities(const TableLayout& layout, std::vector<size_t> columns) {
  std::erase_if(columns, [&](size_t column) {
    return is_in(last_word(layout.columns[column].name), kQuantityWords);
  });
  return columns;
}

}  // namespace

bool names_identity(const std::string& word) {
  // Also run together, as in `stationid`.
  return is_in(word, kIdentityWords) ||
         std::ranges::any_of(kIdentityWords, [&](std::string_view first) {
           return word.starts_with(first) && is_in(word.substr(first.size()), kIdentityWords);
         });
}

SensorColumnFinder::SensorColumnFinder(const TableLayout& layout)
    : layout_(layout), by_behaviour_(layout, without_quantities(layout, open_columns(layout))) {
  const std::vector<Column>& columns = layout.columns;
  const auto is_field = [](const Column& column) { return column.is_field(); };
  const bool readings_follow_time =
      std::any_of(columns.begin() + layout.time_column, columns.end(), is_field);
  for (const size_t i : open_columns(layout)) {
    const std::string word = last_word(columns[i].name);
    const bool leads = i < layout.time_column && readings_follow_time;
    watched_.push_back({.column = i, .may_be_numbered = leads || names_identity(word)});
  }
}

void SensorColumnFinder::observe(const DataRow& data) {
  by_behaviour_.observe(data);
  firsts_.resize(std::max(firsts_.size(), (data.key_index + 1) * watched_.size()));
  for (size_t place = data.key_index * watched_.size(); Watched & watched : watched_) {
    First& first = firsts_[place++];
    if (watched.holds_readings) continue;
    const std::string_view cell = data.row.cell(watched.column);
    if (cell.empty()) continue;
    if (cell == first.cell) {
      ++watched.word_rows;
      continue;
    }
    const CellReading reading = read_cell(cell);
    const auto placed = [&] { return fmt::format("{} on line {}", shown(cell), data.row.line); };
    if (reading.kind == CellKind::missing && watched.missing_rows++ == 0)
      watched.missing = placed();
    if (reading.kind == CellKind::number) {
      // A data frame writes 7 as 7.0, and a spreadsheet rounds a long number to 7.35999E+17.
      const bool is_whole = !reading.has_mark || cell.ends_with(".0") || is_rounded(cell);
      watched.holds_readings = !watched.may_be_numbered || !is_whole;
    } else if (reading.kind < CellKind::quantity || is_in(plain_name(cell), kStateWords) ||
               is_clock_text(cell)) {
      continue;
    }
    if (first.line == 0) {
      ++watched.word_rows;
      if (watched.word.empty() && reading.kind != CellKind::number) watched.word = placed();
      const uint64_t series = checksum(layout_.columns[watched.column].name, checksum(data.key));
      first = {series, data.row.line, std::string(cell)};
    } else if (watched.change.empty()) {
      watched.change = fmt::format("{} on line {} and {} on line {}", shown(first.cell), first.line,
                                   shown(cell), data.row.line);
    }
  }
}

void SensorColumnFinder::settle(Doubts& doubts) const {
  for (const Watched& watched : watched_) {
    if (watched.holds_readings) continue;
    std::string change = watched.change;
    // Two sensors have about as many rows each.
    const auto [fewer, more] = std::minmax(watched.word_rows, watched.missing_rows);
    const bool are_two =
        (fewer > 1 && more <= 2 * fewer) || (fewer > 0 && watched.word.starts_with("'+'"));
    if (change.empty() && !watched.word.empty() && are_two)
      change = fmt::format("{} and {}", watched.word, watched.missing);
    if (change.empty()) continue;
    doubts.raise(Doubt::sensor_column,
                 "column {} holds {}. If it says whose row it is, name it with --tag-column. If it "
                 "is a reading, use --text-column or --integer-column; else --ignore-column.",
                 shown(layout_.columns[watched.column].name), change);
  }
  if (!doubts.has(Doubt::sensor_column)) by_behaviour_.settle(doubts);
}

std::map<uint64_t, Preview::Label> SensorColumnFinder::labels() const {
  std::map<uint64_t, Preview::Label> labels;
  for (size_t place = 0; place < firsts_.size(); ++place) {
    const Watched& watched = watched_[place % watched_.size()];
    const First& first = firsts_[place];
    if (watched.holds_readings || first.line == 0) continue;
    labels[first.series] = {layout_.columns[watched.column].name, first.cell};
  }
  return labels;
}

}  // namespace weir::load
