#include "query/scan/fold.h"

#include <algorithm>
#include <functional>

#include "span/rows.h"

namespace weir {
namespace {

using Wanted = absl::FunctionRef<bool(const Rows&, size_t)>;

// Appends each series' first wanted row, or its last.
Status pick_rows(Scan& samples, bool first, Wanted wanted, Rows& picked, PageBuilder& out) {
  Rows candidate;
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples.next(rows));
    if (!more) break;
    for (size_t row = 0; row < rows.size(); ++row) {
      const bool same = candidate.size() > 0 && candidate.series[0] == rows.series[row];
      if ((same && first) || !wanted(rows, row)) continue;
      if (!same) append_rows(picked, candidate, 0, candidate.size());
      clear_rows(candidate);
      append_rows(candidate, rows, row, row + 1);
    }
    WEIR_TRY(out.pulse());
  }
  append_rows(picked, candidate, 0, candidate.size());
  return ok();
}

// Rows in order of series, given out a series at a time.
struct Runs {
  Rows rows;
  size_t next = 0;

  bool used_up() const { return next == rows.size(); }

  Status feed(SeriesId series, SeriesFold& fold) {
    const size_t begin = next;
    next = std::upper_bound(rows.series.begin() + begin, rows.series.end(), series) -
           rows.series.begin();
    return begin == next ? ok() : fold.add(rows, begin, next);
  }
};

}  // namespace

// The store reads ranges, so the search widens eightfold until every series has a row.
Result<Rows> nearest_outside(const Snapshot& snapshot, Selection range, int64_t until_ns,
                             Wanted wanted, PageBuilder& out) {
  const bool forward = until_ns >= range.from_ns;
  Rows found;
  for (int64_t width_ns = Duration(2s).count();
       !range.series.empty() && (forward ? range.to_ns < until_ns : range.from_ns > until_ns);
       width_ns = std::min(width_ns, std::numeric_limits<int64_t>::max() / 8) * 8) {
    if (forward) {
      range.from_ns = range.to_ns + 1;
      range.to_ns = std::min(until_ns, add_saturating(range.to_ns, width_ns));
    } else {
      range.to_ns = range.from_ns - 1;
      range.from_ns = std::max(until_ns, add_saturating(range.from_ns, -width_ns));
    }
    const size_t known = found.size();
    WEIR_TRY(pick_rows(*snapshot.scan(range), forward, wanted, found, out));
    std::erase_if(range.series, [&](SeriesId series) {
      return std::binary_search(found.series.begin() + known, found.series.end(), series);
    });
  }
  sort_rows(found);
  return found;
}

Result<Neighbours> neighbours_of(const Snapshot& snapshot, const Selection& selection,
                                 std::optional<int64_t> look_until_ns, PageBuilder& out) {
  Neighbours neighbours;
  if (selection.from_ns > std::numeric_limits<int64_t>::min()) {
    WEIR_ASSIGN(neighbours.before,
                snapshot.newest({.series = selection.series, .to_ns = selection.from_ns - 1}));
  }
  if (look_until_ns > selection.to_ns) {
    const auto any = [](const Rows&, size_t) { return true; };
    WEIR_ASSIGN(neighbours.after, nearest_outside(snapshot, selection, *look_until_ns, any, out));
  }
  return neighbours;
}

Status fold_series(const Snapshot& snapshot, const Selection& selection, Neighbours neighbours,
                   SeriesFold& fold, PageBuilder& out) {
  Runs before{std::move(neighbours.before)};
  Runs within;
  Runs after{std::move(neighbours.after)};
  const auto samples = snapshot.scan(selection);
  bool more = true;
  for (const SeriesId series : selection.series) {
    fold.begin(series);
    WEIR_TRY(before.feed(series, fold));
    WEIR_TRY(within.feed(series, fold));
    while (more && within.used_up()) {
      WEIR_ASSIGN(more, samples->next(within.rows));
      within.next = 0;
      WEIR_TRY(within.feed(series, fold));
      WEIR_TRY(out.pulse());
    }
    WEIR_TRY(after.feed(series, fold));
    WEIR_TRY(fold.end());
  }
  return ok();
}

Status check_edges(const std::vector<int64_t>& edges_ns) {
  int64_t length_ns = 0;
  if (edges_ns.size() < 2 ||
      std::ranges::adjacent_find(edges_ns, std::greater_equal()) != edges_ns.end() ||
      __builtin_sub_overflow(edges_ns.back(), edges_ns.front(), &length_ns)) {
    return invalid("a period needs rising edges, less than 292 years apart");
  }
  return ok();
}

}  // namespace weir
