#include "query/newest.h"

#include "query/sibling_fields.h"
#include "span/rows.h"
#include "store/read/write_times.h"

namespace weir {
namespace {

// `newest` holds all its rows at once.
constexpr size_t kSeriesAtOnce = 8192;

// The store remembers each series' very newest row, which is nearly always the one wanted now.
Result<Rows> newest_of_present(const Snapshot& snapshot, const Selection& selection) {
  WEIR_ASSIGN(Rows newest, snapshot.newest({.series = selection.series}));
  const std::optional<int64_t> slow_ns =
      storage::last_row_of_a_slow_clock(snapshot.parts(), selection.to_ns);
  const auto is_doubted = [&](size_t row) {
    return newest.time_ns[row] > selection.to_ns || newest.time_ns[row] < slow_ns;
  };
  Selection doubted{.to_ns = selection.to_ns};
  for (size_t row = 0; row < newest.size(); ++row) {
    if (is_doubted(row)) doubted.series.push_back(newest.series[row]);
  }
  if (doubted.series.empty()) return newest;
  WEIR_ASSIGN(Rows rows, snapshot.newest_plausible(doubted));
  for (size_t row = 0; row < newest.size(); ++row) {
    if (!is_doubted(row)) append_rows(rows, newest, row, row + 1);
  }
  sort_rows(rows);
  return rows;
}

bool stays_good(SiblingCursor quality, int64_t from_ns, int64_t to_ns) {
  return quality.state_at(from_ns) == kGoodQuality && quality.step(to_ns) == nullptr;
}

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const NewestScan& kind,
            PageBuilder& out) {
  for (Selection& part : split(selection, selection.series.size() / kSeriesAtOnce + 1)) {
    Neighbours in_force;
    WEIR_ASSIGN(in_force.before,
                kind.present ? newest_of_present(snapshot, part) : snapshot.newest(part));
    SiblingFields qualities;
    if (kind.quality) {
      part.from_ns = part.to_ns;
      WEIR_ASSIGN(qualities, read_quality(snapshot, part, in_force, *kind.quality, out));
    }
    const Rows& rows = in_force.before;
    for (size_t row = 0; row < rows.size(); ++row) {
      const bool good = !kind.quality ||
                        stays_good(qualities.of(rows.series[row]), rows.time_ns[row], part.to_ns);
      int64_t age_ns = 0;
      const bool overflowed = __builtin_sub_overflow(kind.instant_ns, rows.time_ns[row], &age_ns);
      WEIR_TRY(out.begin_row(rows.series[row], rows.time_ns[row]));
      out.end_row({kind.delivered && good ? out.value(rows, row) : Cell{},
                   Cell::when(kind.delivered && !overflowed, age_ns)});
    }
    WEIR_TRY(out.pulse());
  }
  return ok();
}

}  // namespace weir
