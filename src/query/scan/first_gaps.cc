#include "query/scan/first_gaps.h"

#include <map>
#include <set>

#include "base/wall.h"
#include "query/scan/fold.h"
#include "store/read/snapshot_parts.h"
#include "store/rollup/polling_period.h"

namespace weir {
namespace {

constexpr size_t kSamples = PollingPeriod::kGaps + 1;

// Keeps each series' last rows.
class TailFold final : public SeriesFold {
 public:
  explicit TailFold(std::map<SeriesId, Rows>& tails) : tails_(tails) {}

  void begin(SeriesId series) override { tail_ = &tails_[series]; }
  Status add(const Rows& rows, size_t begin, size_t end) override {
    Rows& tail = *tail_;
    const size_t fresh = std::min(end - begin, kSamples);
    Rows joined;
    append_rows(joined, tail, tail.size() - std::min(tail.size(), kSamples - fresh), tail.size());
    append_rows(joined, rows, end - fresh, end);
    empty_texts(joined);
    tail = std::move(joined);
    return ok();
  }
  Status end() override { return ok(); }

 private:
  std::map<SeriesId, Rows>& tails_;
  Rows* tail_ = nullptr;
};

// By the headers of the spans, no row of these series is earlier. An overlay has rows of its own.
int64_t earliest_possible_ns(const Snapshot& snapshot, const std::vector<SeriesId>& series) {
  if (snapshot.is_overlaid()) return INT64_MIN;
  int64_t earliest_ns = INT64_MAX;
  for (const storage::Piece& piece : snapshot.parts().pieces) {
    const SpanHeader& header = piece.stored.header();
    if (header.row_count > 0 && (!snapshot.has_plant_ids() || series.front() < header.series_after))
      earliest_ns = std::min(earliest_ns, header.min_time_ns);
  }
  return earliest_ns;
}

}  // namespace

Result<int64_t> first_hold_ns(const Snapshot& snapshot, SeriesId series,
                              std::span<const int64_t> times_ns, int64_t horizon_ns) {
  PollingPeriod period;
  // Returns whether it needs more.
  const auto note = [&](std::span<const int64_t> later_ns) {
    for (const int64_t time_ns : later_ns) {
      if (time_ns > horizon_ns) return false;
      period.note(time_ns);
      if (time_ns == horizon_ns || period.gaps() == PollingPeriod::kFirstGaps) return false;
    }
    return true;
  };
  if (!note(times_ns)) return period.hold_ns();
  const auto samples =
      snapshot.scan({{series}, times_ns.back() + 1, horizon_ns}, {.values = false});
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more || !note(rows.time_ns)) return period.hold_ns();
  }
}

// A scan has one time range, so series share one with those whose last rows lie near their own.
// The range widens eightfold until a series has its rows, or history has no more. One that holds
// all stored rows is opened at once, since a guard must still say whether earlier ones were erased.
Result<Rows> with_last_gaps(const Snapshot& snapshot, const Rows& last,
                            absl::FunctionRef<bool(SeriesId)> wanted, PageBuilder& out) {
  std::map<SeriesId, Rows> tails;
  std::vector<size_t> wanting;
  for (size_t row = 0; row < last.size(); ++row) {
    append_rows(tails[last.series[row]], last, row, row + 1);
    if (wanted(last.series[row])) wanting.push_back(row);
  }
  std::ranges::sort(wanting, {}, [&](size_t row) { return last.time_ns[row]; });
  for (int64_t reach_ns = Duration(40s).count(); !wanting.empty(); reach_ns *= 8) {
    std::set<SeriesId> exhausted;
    for (size_t begin = 0, end = 0; begin < wanting.size(); begin = end) {
      const int64_t earliest_ns = last.time_ns[wanting[begin]];
      Selection range{.from_ns = add_saturating(earliest_ns, -reach_ns)};
      for (; end < wanting.size() &&
             last.time_ns[wanting[end]] <= add_saturating(earliest_ns, reach_ns);
           ++end) {
        range.series.push_back(last.series[wanting[end]]);
        range.to_ns = last.time_ns[wanting[end]];
        clear_rows(tails[range.series.back()]);
      }
      std::ranges::sort(range.series);
      if (range.from_ns <= earliest_possible_ns(snapshot, range.series)) {
        range.from_ns = INT64_MIN;
        exhausted.insert(range.series.begin(), range.series.end());
      }
      TailFold fold(tails);
      WEIR_TRY(fold_series(snapshot, range, {}, fold, out));
    }
    if (reach_ns > INT64_MAX / 8) break;
    std::erase_if(wanting, [&](size_t row) {
      return tails[last.series[row]].size() >= kSamples || exhausted.contains(last.series[row]);
    });
  }
  Rows rows;
  for (const auto& [series, tail] : tails) append_rows(rows, tail, 0, tail.size());
  return rows;
}

}  // namespace weir
