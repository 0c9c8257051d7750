#include "query/scan/newest.h"

#include "query/scan/expired_samples.h"
#include "query/scan/sibling_fields.h"
#include "span/rows.h"
#include "store/read/expired_series.h"

namespace weir {
namespace {

// `newest` holds all its rows at once.
constexpr size_t kSeriesAtOnce = 8192;
// It has room for so many of the longest strings, however tight memory is.
constexpr size_t kFewSeries = 7;

// The store remembers each series' very newest row, which is nearly always the one wanted now.
Result<PlausibleRows> newest_of_present(const Snapshot& snapshot, const Selection& selection) {
  WEIR_ASSIGN(PlausibleRows newest, snapshot.newest_plausible({.series = selection.series}));
  const Rows& rows = newest.rows;
  Selection ahead{.to_ns = selection.to_ns};
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows.time_ns[row] <= selection.to_ns) continue;
    ahead.series.push_back(rows.series[row]);
    newest.passed_over_ns.try_emplace(rows.series[row], rows.time_ns[row]);
  }
  if (ahead.series.empty()) return newest;
  WEIR_ASSIGN(PlausibleRows earlier, snapshot.newest_plausible(ahead));
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows.time_ns[row] <= selection.to_ns) append_rows(earlier.rows, rows, row, row + 1);
  }
  sort_rows(earlier.rows);
  return PlausibleRows{std::move(earlier.rows), std::move(newest.passed_over_ns)};
}

Result<PlausibleRows> newest_of(const Snapshot& snapshot, const Selection& selection,
                                const NewestScan& kind) {
  if (kind.present) return newest_of_present(snapshot, selection);
  WEIR_ASSIGN(Rows rows, snapshot.newest(selection));
  return PlausibleRows{std::move(rows)};
}

// Takes the series before `end` out of `passed_over`.
Status add_valueless_rows(std::map<SeriesId, int64_t>& passed_over, SeriesId end,
                          PageBuilder& out) {
  for (auto next = passed_over.begin(); next != passed_over.end() && next->first < end;
       next = passed_over.erase(next)) {
    WEIR_TRY(out.add_row(next->first, next->second, {Cell{}, Cell{}, Cell::of(next->second)}));
  }
  return ok();
}

Result<bool> stays_good(const Snapshot& snapshot, const SiblingFields& qualities,
                        const QualityFilter& filter, const Selection& one, PageBuilder& out) {
  const SeriesId series = one.series.front();
  SiblingCursor quality = qualities.of(series);
  const int64_t first_ns = add_saturating(quality.same_until(), 1);
  if (quality.state_at(one.from_ns) != kGoodQuality || quality.step(one.to_ns) != nullptr)
    return false;
  if (filter.good == "*") return true;
  return has_all_marks(snapshot, one, qualities.sibling_of.at(series), first_ns, out);
}

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const NewestScan& kind,
            PageBuilder& out) {
  std::vector<Selection> parts = split(selection, selection.series.size() / kSeriesAtOnce + 1);
  for (size_t at = 0; at < parts.size(); ++at) {
    Selection part = std::move(parts[at]);
    Result<PlausibleRows> newest = newest_of(snapshot, part, kind);
    if (absl::IsUnavailable(newest.status()) && part.series.size() > kFewSeries) {
      const std::vector<Selection> smaller = split(part, 8);
      parts.insert(parts.begin() + at + 1, smaller.begin(), smaller.end());
      continue;
    }
    WEIR_TRY(newest.status());
    const Neighbours in_force{.before = std::move(newest->rows)};
    std::map<SeriesId, int64_t>& passed_over = newest->passed_over_ns;
    SiblingFields qualities;
    if (kind.quality) {
      part.from_ns = part.to_ns;
      WEIR_ASSIGN(qualities, read_quality(snapshot, part, in_force, *kind.quality, out));
    }
    const Rows& rows = in_force.before;
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows.time_ns[row] > kind.sure_until_ns.value_or(INT64_MAX)) {
        return unavailable("a sample of {} may be the newest or be yet to come, since {}",
                           format_second(rows.time_ns[row]), describe(kind.doubt));
      }
      const auto later = passed_over.extract(rows.series[row]);
      WEIR_TRY(add_valueless_rows(passed_over, rows.series[row], out));
      bool good = true;
      if (kind.quality) {
        const Selection one{{rows.series[row]}, rows.time_ns[row], part.to_ns};
        WEIR_ASSIGN(good, stays_good(snapshot, qualities, *kind.quality, one, out));
      }
      // Later samples than a back-filled one may have expired.
      const bool is_last =
          rows.time_ns[row] == kind.instant_ns ||
          !expired_until_ns(snapshot, rows.series[row], Needed::row, rows.time_ns[row]);
      int64_t age_ns = 0;
      const bool overflowed = __builtin_sub_overflow(kind.instant_ns, rows.time_ns[row], &age_ns);
      WEIR_TRY(out.begin_row(rows.series[row], rows.time_ns[row]));
      out.end_row({kind.delivered && good && is_last ? out.value(rows, row) : Cell{},
                   Cell::when(kind.delivered && !overflowed, age_ns),
                   later ? Cell::of(later.mapped()) : Cell{}});
    }
    WEIR_TRY(add_valueless_rows(passed_over, std::numeric_limits<SeriesId>::max(), out));
    WEIR_TRY(out.pulse());
  }
  return ok();
}

}  // namespace weir
