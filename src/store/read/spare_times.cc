#include "store/read/spare_times.h"

#include "base/wall.h"
#include "store/read/row_stream.h"
#include "store/read/summary_list.h"
#include "store/rollup/polling_period.h"

namespace weir::storage {
namespace {

struct OwnSummary {
  const Summary* summary = nullptr;
  bool is_disturbed = false;  // it cannot be used, or the samples before it are not its own
};

// A series that is never polled has mostly other runs. Those serve once it has a `hold`.
bool is_too_coarse(const Summary& summary, bool is_ever_polled) {
  if (summary.kind == Summary::Kind::other_run) return is_ever_polled;
  return summary.kind != Summary::Kind::sample && !summary.is_run();
}

// Also if the row only lies earlier in the quarter hour, since its own summary may reach further.
Result<bool> has_row_near(RowStream& others, SeriesId series, const Summary& summary) {
  WEIR_ASSIGN(const bool any, others.has_row(series, summary.last_ns));
  const int64_t before_ns = add_saturating(end_of_grain(summary.last_ns), -Summary::kGrainNs);
  WEIR_TRY(others.feed(series, before_ns, nullptr));
  return any;
}

Result<std::vector<OwnSummary>> own_summaries(SummaryLister& lister, const Cover& annex,
                                              RowStream& others, SeriesId series) {
  WEIR_TRY(lister.seek(series).status());
  WEIR_ASSIGN(const auto listed, lister.list());
  const bool is_ever_polled = std::ranges::any_of(listed, [&](const ListedSummary& one) {
    return one.cover == &annex && one.summary->hold_ns > 0;
  });
  std::vector<OwnSummary> own;
  for (const ListedSummary& one : listed) {
    if (one.cover != &annex) continue;
    const std::vector<Summary>& track = one.track->summaries;
    const bool follows = one.summary == &track.front() ||
                         (&one != &listed.front() && (&one - 1)->summary + 1 == one.summary);
    const bool is_followed = one.summary == &track.back() ||
                             (&one != &listed.back() && (&one + 1)->summary == one.summary + 1);
    WEIR_ASSIGN(const bool is_touched, has_row_near(others, series, *one.summary));
    own.push_back({one.summary, !one.is_clean || is_touched || !follows || !is_followed ||
                                    is_too_coarse(*one.summary, is_ever_polled)});
  }
  return own;
}

// The samples on both sides of a disturbance tell the polling period.
std::vector<SpareTime> times_around_disturbances(std::span<const OwnSummary> own) {
  std::vector<bool> is_needed(own.size());
  for (const bool backward : {false, true}) {
    uint64_t samples_left = 0;
    for (size_t step = 0; step < own.size(); ++step) {
      const size_t index = backward ? own.size() - 1 - step : step;
      if (own[index].is_disturbed || samples_left > 0) is_needed[index] = true;
      samples_left -= std::min(samples_left, own[index].summary->count);
      if (own[index].is_disturbed) samples_left = PollingPeriod::kGaps + 1;
    }
  }
  std::vector<SpareTime> times;
  for (size_t index = 0; index < own.size(); ++index) {
    if (!is_needed[index]) continue;
    if (index == 0 || !is_needed[index - 1]) times.push_back({own[index].summary->first_ns});
    times.back().to_ns = own[index].summary->last_ns;
  }
  return times;
}

}  // namespace

Result<SpareTimes> times_that_need_rows(const Snapshot& snapshot, Cover annex,
                                        std::span<const SeriesId> series) {
  const auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  parts->lapses.clear();
  parts->reads_kept_rollups = true;
  parts->was_read = std::make_shared<std::atomic<bool>>();
  const Range range = annex.rollup->name().range;
  const auto piece = piece_at(*parts, annex.era, range.last);
  if (piece == parts->pieces.end() || piece->era != annex.era || piece->stored.range() != range)
    return not_found("the file is not being read");
  annex.begin = piece - parts->pieces.begin();
  annex.end = annex.begin + 1;

  const IdMap& ids = *parts->eras[annex.era].ids;
  Selection selection{{}, add_saturating(annex.min_time_ns, -Summary::kGrainNs), annex.max_time_ns};
  for (const SeriesId id : series) {
    const std::optional<SeriesId> known = ids.to_store(id);
    if (!known) return not_found("series {} is not being read", id);
    selection.series.push_back(*known);
  }
  std::ranges::sort(selection.series);

  std::vector<const Cover*> covers{&annex};
  RowStream others(narrowed_to(Snapshot(parts, snapshot.progress()), selection, covers)
                       .scan(selection, {.values = false}));
  WEIR_ASSIGN(const std::vector<Cover> annexes,
              annexes_of(*parts, covers, selection.from_ns, selection.to_ns));
  for (const Cover& other : annexes) covers.push_back(&other);
  WEIR_ASSIGN(const DeletionIndex deletions,
              DeletionIndex::of_all(*parts, selection, snapshot.progress()));
  SummaryLister lister(*parts, selection, covers, deletions);

  SpareTimes all;
  for (const SeriesId id : selection.series) {
    WEIR_ASSIGN(const std::vector<OwnSummary> own, own_summaries(lister, annex, others, id));
    std::vector<SpareTime> times = times_around_disturbances(own);
    if (!times.empty()) all[ids.to_lineage(id).value()] = std::move(times);
  }
  return all;
}

}  // namespace weir::storage
