#include "sql/small/grouping.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>

#include "span/rows.h"

namespace weir {
namespace {

using Merge = Pick::Merge;

// One aggregate of one group.
class Total {
 public:
  void add(const Pick& pick, const Page& rows, size_t row) {
    const auto cell_at = [&](int cell) {
      if (cell == ScanColumn::kRowTime) return Cell::of(rows.time_ns[row]);
      return Cell{rows.cells[cell].type[row], rows.cells[cell].bits[row]};
    };
    const Cell cell = cell_at(pick.cell);
    if (cell.type == kNullType) return;
    const auto whole_at = [&](int other) { return static_cast<int64_t>(cell_at(other).bits); };
    if (pick.shape == Shape::wide) {
      whole_ += __int128{whole_at(pick.cell + 1)} * (__int128{1} << 64) + cell.bits;
    } else if (pick.shape != Shape::real) {
      merge(pick.merge, value_as_integer(cell.type, cell.bits), whole_);
    } else if (pick.merge != Merge::newest) {
      merge(pick.merge, value_as_double(cell.type, cell.bits), real_);
      if (pick.merge == Merge::mean) whole_ += whole_at(PartialScan::numbers);
    } else {
      const int64_t time_ns = whole_at(PartialScan::newest_ns);
      const int64_t time = pick.is_by_micros ? floor_micros(time_ns) : time_ns;
      if (!is_empty_ && time <= whole_) return;
      whole_ = time;
      real_ = value_as_double(cell.type, cell.bits);
    }
    is_empty_ = false;
  }

  bool is_finite() const { return std::isfinite(real_); }

  std::array<Cell, 2> cells(const Pick& pick) const {
    if (is_empty_ && pick.merge != Merge::count) return {};
    if (pick.shape == Shape::wide)
      return {Cell::of(static_cast<uint64_t>(whole_)),
              Cell::of(static_cast<int64_t>(whole_ >> 64))};
    if (pick.shape != Shape::real) return {Cell::of(whole_)};
    return {Cell::of(pick.merge == Merge::mean ? real_ / static_cast<double>(whole_) : real_)};
  }

 private:
  template <class Number>
  void merge(Merge how, Number value, Number& total) const {
    if (how == Merge::least) {
      total = is_empty_ ? value : std::min(total, value);
    } else if (how == Merge::greatest) {
      total = is_empty_ ? value : std::max(total, value);
    } else {
      total += value;
    }
  }

  __int128 whole_ = 0;  // for a mean its count, and for the newest value its time
  double real_ = 0;
  bool is_empty_ = true;
};

// Series that are alike in the names that are grouped by get the same number.
std::vector<uint32_t> number_series(const FoundRows& found, const std::vector<Pick>& groups) {
  std::map<std::vector<std::optional<std::string_view>>, uint32_t> known;
  std::vector<uint32_t> numbers;
  for (const FoundSeries& series : found.series) {
    std::vector<std::optional<std::string_view>> names;
    for (const Pick& group : groups) {
      if (group.kind != Pick::Kind::bucket) names.push_back(series.text_of(group));
    }
    numbers.push_back(known.try_emplace(std::move(names), known.size()).first->second);
  }
  return numbers;
}

}  // namespace

Result<Page> group_rows(const FoundRows& found, const SmallStatement& statement) {
  const std::vector<Pick>& picks = statement.picks;
  const std::vector<uint32_t> numbers = number_series(found, statement.groups.value());
  const Page& rows = found.rows;
  Page grouped{.cells = std::vector<CellColumn>(2 * picks.size())};
  std::vector<Total> totals;  // of each group and pick
  const auto add_group = [&](SeriesId series, int64_t time_ns) {
    grouped.series.push_back(series);
    grouped.time_ns.push_back(time_ns);
    totals.resize(totals.size() + picks.size());
  };
  absl::flat_hash_map<std::pair<uint32_t, int64_t>, size_t> groups;
  for (size_t row = 0; row < rows.size(); ++row) {
    const int64_t bucket = statement.bucket ? statement.bucket->of(rows.time_ns[row]) : 0;
    const auto [group, is_new] =
        groups.try_emplace({numbers[rows.series[row]], bucket}, groups.size());
    if (is_new) add_group(rows.series[row], rows.time_ns[row]);
    for (size_t pick = 0; pick < picks.size(); ++pick) {
      if (picks[pick].kind == Pick::Kind::aggregate)
        totals[group->second * picks.size() + pick].add(picks[pick], rows, row);
    }
  }
  if (grouped.size() == 0 && statement.groups->empty()) add_group(0, 0);
  for (size_t index = 0; index < totals.size(); ++index) {
    const size_t pick = index % picks.size();
    if (picks[pick].kind != Pick::Kind::aggregate) continue;
    if (!totals[index].is_finite()) return too_large("a sum is beyond what a DOUBLE holds");
    for (size_t half = 0; const Cell& cell : totals[index].cells(picks[pick])) {
      CellColumn& column = grouped.cells[2 * pick + half++];
      column.type.push_back(cell.type);
      column.bits.push_back(cell.bits);
    }
  }
  return grouped;
}

}  // namespace weir
