#include "load/numbered_sensors.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "load/cell.h"

namespace weir::load {
namespace {

// A sensor's name stands near one end of a wide row.
constexpr size_t kColumnsAtEachEnd = 8;
// About 80 MB, for all columns together.
constexpr size_t kTrailsMax = 800'000;
// Bays 1.1 and 1.2 are names, but many numbers with fractions are readings.
constexpr size_t kFractionsMax = 16;
// More numbers than this that only rise with a reading, or cycle at an even pace, are a quantity.
constexpr size_t kFewNumbers = 8;
// A leap is this many times a reading's usual step.
constexpr double kLeapFactor = 4;
// A breaker or a tap moves its readings too, but in fewer than one row of this many.
constexpr uint64_t kRowsPerTurnMax = 20;

double number_in(std::string_view cell) {
  int64_t whole = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), whole);
  if (error == std::errc() && end == cell.end()) return static_cast<double>(whole);
  std::string plain;
  double number = 0;
  const bool is_number = append_number(plain, cell, '.') || append_number(plain, cell, ',');
  return is_number && absl::SimpleAtod(plain, &number) ? number : NAN;
}

double gap_between(int64_t from_ns, int64_t to_ns) {
  return static_cast<double>(__int128{to_ns} - from_ns);
}

bool are_alike(double gap_ns, double other_ns) {
  return std::abs(gap_ns - other_ns) <= std::abs(other_ns) / 4;
}

}  // namespace

void NumberedSensorFinder::Mean::add(double value) {
  if (std::isnan(value)) return;
  sum += value;
  ++count;
}

NumberedSensorFinder::NumberedSensorFinder(const TableLayout& layout, std::vector<size_t> columns)
    : layout_(layout) {
  if (columns.size() > 2 * kColumnsAtEachEnd) {
    columns.erase(columns.begin() + kColumnsAtEachEnd, columns.end() - kColumnsAtEachEnd);
  }
  for (const size_t column : columns) watched_.push_back({.column = column});
  trails_max_ = kTrailsMax / std::max<size_t>(columns.size(), 1);
  for (size_t i = 0; i < layout.columns.size() && reading_columns_.size() < kReadingsMax; ++i) {
    if (layout.columns[i].is_field()) reading_columns_.push_back(i);
  }
}

void NumberedSensorFinder::observe(const DataRow& data) {
  if (watched_.empty()) return;
  Trail now{.time_ns = data.time_ns};
  now.readings.fill(NAN);
  for (size_t i = 0; i < reading_columns_.size(); ++i) {
    now.readings[i] = number_in(data.row.cell(reading_columns_[i]));
  }
  if (data.key_index >= by_key_.size()) by_key_.resize(data.key_index + 1, now);
  Trail& before = by_key_[data.key_index];
  std::erase_if(watched_, [&](Watched& watched) { return !follow(watched, data, before, now); });
  now.gap_ns = gap_between(before.time_ns, now.time_ns);
  times_turn_ |= now.gap_ns * before.gap_ns < 0;
  pace_is_even_ &= before.gap_ns == 0 || now.gap_ns == before.gap_ns;
  before = now;
}

bool NumberedSensorFinder::follow(Watched& watched, const DataRow& data, const Trail& before,
                                  Trail now) const {
  const std::string_view cell = data.row.cell(watched.column);
  const double number = number_in(cell);
  if (std::isnan(number)) return read_cell(cell).kind < CellKind::number;
  ++watched.rows;
  watched.has_fractions |= number != std::floor(number);
  watched.is_binary &= number == 0 || number == 1;
  watched.numbers.resize(by_key_.size(), NAN);
  const double last_number = std::exchange(watched.numbers[data.key_index], number);
  const auto [found, is_new] = watched.trails.try_emplace({data.key_index, number}, now);
  if (std::isnan(last_number)) return true;

  Trail& own = found->second;
  const bool stays = number == last_number;
  const bool returns = !stays && !is_new;
  if (!stays && watched.change.empty()) {
    watched.change = fmt::format("{} and then {} on line {}", last_number, number, data.row.line);
  }
  now.gap_ns = gap_between(own.time_ns, now.time_ns);
  watched.times_turn |= now.gap_ns * own.gap_ns < 0;
  const double usual_ns = own.gap_ns != 0 ? own.gap_ns : watched.last_gap_ns;
  if (returns) ++watched.returns;
  if (returns && usual_ns != 0) watched.steady.add(are_alike(now.gap_ns, usual_ns) ? 1 : 0);
  if (!is_new) watched.last_gap_ns = now.gap_ns;

  for (size_t i = 0; i < reading_columns_.size(); ++i) {
    Steps& steps = watched.steps[i];
    const double step = now.readings[i] - before.readings[i];
    (stays ? steps.staying : returns ? steps.returning : steps.to_new).add(std::abs(step));
    if (returns) steps.since_last_turn.add(std::abs(now.readings[i] - own.readings[i]));
    if (!stays && std::abs(step) > 0) {
      steps.same_way.add((step > 0) == (number > last_number) ? 1 : -1);
    }
  }
  own = now;
  const size_t fractions_max = std::min(kFractionsMax * by_key_.size(), trails_max_);
  return watched.trails.size() <= (watched.has_fractions ? fractions_max : trails_max_);
}

std::optional<std::string> NumberedSensorFinder::find_sign(const Watched& watched) const {
  if (watched.change.empty() || watched.rows < 2 * watched.trails.size()) return std::nullopt;
  if (times_turn_ && !watched.times_turn) return "the times run in order only for each number";

  const bool has_few = watched.trails.size() <= kFewNumbers * by_key_.size();
  const bool is_steady = watched.steady.get() >= 0.75;
  if (is_steady && (has_few || !pace_is_even_)) return "each number comes back at a steady period";

  // A counter of running hours stands still for long too, but has most of its numbers only once.
  const size_t lone_count = std::ranges::count_if(
      watched.trails, [](const auto& trail) { return trail.second.gap_ns == 0; });
  if (lone_count * 4 > watched.trails.size()) return std::nullopt;
  for (size_t i = 0; i < reading_columns_.size(); ++i) {
    const Steps& steps = watched.steps[i];
    const bool measures_the_same = !has_few && !is_steady && std::abs(steps.same_way.get()) > 0.5;
    if (reading_columns_[i] == watched.column || measures_the_same) continue;
    const bool take_turns = watched.returns * kRowsPerTurnMax >= watched.rows &&
                            steps.since_last_turn.count > 0 &&
                            steps.returning.get() > kLeapFactor * steps.since_last_turn.get();
    const bool follow_each_other = watched.returns == 0 && !watched.is_binary &&
                                   steps.staying.get() > 0 &&
                                   steps.to_new.get() > kLeapFactor * steps.staying.get();
    if (take_turns || follow_each_other) {
      return fmt::format("{} leaps when the number changes",
                         shown(layout_.columns[reading_columns_[i]].name));
    }
  }
  return std::nullopt;
}

void NumberedSensorFinder::settle(Doubts& doubts) const {
  for (const Watched& watched : watched_) {
    const std::optional<std::string> sign = find_sign(watched);
    if (!sign) continue;
    doubts.raise(Doubt::sensor_column,
                 "column {} may number the sensors: it holds {}, and {}. If it says whose row it "
                 "is, name it with --tag-column. If it is a reading, use --float-column; else "
                 "--ignore-column.",
                 shown(layout_.columns[watched.column].name), watched.change, *sign);
  }
}

}  // namespace weir::load
