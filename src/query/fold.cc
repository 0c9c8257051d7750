#include "query/fold.h"

#include <algorithm>
#include <functional>

#include "span/rows.h"

namespace weir {
namespace {

// The store reads ranges, so the search widens its range eightfold until every series has a row.
Result<Rows> first_after(const Snapshot& snapshot, Selection lacking, int64_t until_ns,
                         PageBuilder& out) {
  Rows found;
  for (int64_t width_ns = Duration(2s).count(); !lacking.series.empty() && lacking.to_ns < until_ns;
       width_ns = std::min(width_ns, std::numeric_limits<int64_t>::max() / 8) * 8) {
    lacking.from_ns = lacking.to_ns + 1;
    lacking.to_ns = std::min(until_ns, add_saturating(lacking.to_ns, width_ns));
    const auto samples = snapshot.scan(lacking);
    const size_t known = found.size();
    for (Rows rows;;) {
      WEIR_ASSIGN(const bool more, samples->next(rows));
      if (!more) break;
      for (size_t row = 0; row < rows.size(); ++row) {
        const bool seen = found.size() > known && found.series.back() == rows.series[row];
        if (!seen) append_rows(found, rows, row, row + 1);
      }
      WEIR_TRY(out.pulse());
    }
    std::erase_if(lacking.series, [&](SeriesId series) {
      return std::binary_search(found.series.begin() + known, found.series.end(), series);
    });
  }
  found.position.resize(found.size());
  sort_rows(found);
  return found;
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

Status fold_series(const Snapshot& snapshot, const Selection& selection,
                   std::optional<int64_t> look_until_ns, SeriesFold& fold, PageBuilder& out) {
  Runs before;
  Runs within;
  Runs after;
  if (selection.from_ns > std::numeric_limits<int64_t>::min()) {
    WEIR_ASSIGN(before.rows,
                snapshot.newest({.series = selection.series, .to_ns = selection.from_ns - 1}));
  }
  if (look_until_ns) {
    WEIR_ASSIGN(after.rows, first_after(snapshot, selection, *look_until_ns, out));
  }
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
