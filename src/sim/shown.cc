#include "sim/shown.h"

#include "sim/workload.h"
#include "store/lineage/history.h"

namespace weir::sim {
namespace {

// A one-way link cannot see the least delay that it ever had: up to 1.5 s of transit, 1 s between
// scans, and a pause of 3 s at either end.
constexpr Duration kLagSlack = 9s;
// The office dates a write by the same link, and allows the plants' clocks 2 s.
constexpr Duration kDatingSlack = kLagSlack + 2s;

}  // namespace

Result<View> Shown::admit(const Snapshot& snapshot) {
  for (const ShownBreak& shown : snapshot.breaks()) {
    if (!lineages_.contains(shown.position)) WEIR_TRY(begin_lineage(snapshot, shown));
  }
  WEIR_ASSIGN(View view, view_of(snapshot));
  WEIR_TRY(record(view));
  return view;
}

// The old lineage's end is a read like any other, and the new one is judged on top of it.
Status Shown::begin_lineage(const Snapshot& snapshot, const ShownBreak& shown) {
  WEIR_ASSIGN(const SnapshotPtr before, snapshot.as_of(shown.position - 1));
  WEIR_ASSIGN(const View base, view_of(*before));
  WEIR_TRY(record(base));
  if (lineages_.rbegin()->second.views.rbegin()->first > base.position) {
    return violation("P2: the break at {} leaves out what was shown", shown.position);
  }
  const bool is_fork = plants_.size() > 1 && !storage::goes_on_past_a_gap(shown.facts);
  const Position lost = *plants_.back()->floors().rbegin();
  if (plants_.size() == 1 && shown.facts.new_after > lost) {
    return violation("P1: positions up to {} are given up, but the plant lost only those up to {}",
                     shown.facts.new_after, lost);
  }
  const Origin& earlier = lineages_.rbegin()->second.origin;
  const bool lacks_some = is_fork && (earlier.skips || earlier.lacks_some);
  Origin& origin = lineages_[shown.position].origin = {
      .base = base,
      .skips = !is_fork || shown.facts.new_after > shown.facts.shared_through,
      .lacks_some = lacks_some};
  log::debug(
      "the break at {} ends the old history at {}, and the new one shares {}; its seam ends by {}",
      shown.position, shown.facts.old_last, shown.facts.shared_through, shown.facts.stretch_end());
  // What a plant wrote beside the other ranks the same on both sides of a gap.
  if (!is_fork && may_overlap_) {
    origin.overruled = earlier.overruled;
    origin.overlap = earlier.overlap;
    origin.within_seam = earlier.within_seam;
  }
  if (!is_fork || !shown.facts.seam) return ok();
  const storage::EraView& parent = snapshot.parts().eras.at(shown.facts.shared_era);
  WEIR_ASSIGN(const SnapshotPtr then, snapshot.as_of(parent.shown(shown.facts.shared_through)));
  WEIR_ASSIGN(const View shared, view_of(*then));
  for (const auto& plant : plants_) origin.overruled.merge(plant->ledger().touched(shared, base));
  if (shown.facts.seam->is_exact && !may_overlap_ && snapshot.breaks().size() == 1) {
    return violation("P1: one history began after the other, and its seam lasts until the ruling");
  }
  if (may_overlap_) origin.overlap = overlap_with(base);
  // A read ends at a boundary, so this one has all of the open tick.
  const Views& reads = plants_.back()->views();
  if (const auto read = reads.lower_bound(shown.facts.seam->through); read != reads.end()) {
    origin.within_seam = read->second.requests;
  }
  return ok();
}

// By a ruling the first plant has been stopped. To date its last write, the office needs right
// clocks and the other's spans, which a cramped or restored office may lack.
Overlap Shown::overlap_with(const View& base) const {
  Overlap overlap{.end = run_.now()};
  if (!has_right_clocks()) return overlap;
  const Ledger& old = plants_.front()->ledger();
  overlap.written_at = old.written_apart(plants_.back()->ledger(), base);
  if (run_.scale != Scale::cramped && !is_restored_)
    overlap.end = std::min(overlap.end, old.last_request_at() + kDatingSlack);
  return overlap;
}

bool Shown::has_right_clocks() const {
  return std::ranges::none_of(plants_,
                              [](const auto& one) { return one->site().has_wrong_clock(); });
}

Status Shown::record(const View& view) {
  WEIR_TRY(for_some_plant([&](const Substation& plant) { return judge(view, plant); }));
  std::prev(lineages_.upper_bound(view.position))->second.views.emplace(view.position, view);
  return ok();
}

const Shown::Lineage& Shown::lineage_of(const View& view) const {
  return std::prev(lineages_.upper_bound(view.position))->second;
}

Status Shown::judge(const View& view, const Substation& plant) const {
  const Lineage& lineage = lineage_of(view);
  // Only until the first break does a position mean the same on both sides.
  if (&lineage == &lineages_.begin()->second) WEIR_TRY(plant.ledger().judge(view, plant.views()));
  return plant.ledger().judge(view, lineage.views, lineage.origin);
}

Status Shown::for_some_plant(const std::function<Status(const Substation&)>& check) const {
  std::vector<std::string> objections;
  for (const auto& plant : plants_) {
    const Status verdict = check(*plant);
    if (verdict.ok()) return ok();
    objections.push_back(message_of(verdict));
  }
  return violation("{}", fmt::join(objections, "; of the rival: "));
}

Status Shown::judge_again() const {
  for (const auto& [first, lineage] : lineages_) {
    for (const auto& entry : lineage.views) {
      WEIR_TRY(for_some_plant([&](const Substation& plant) { return judge(entry.second, plant); }));
    }
  }
  return ok();
}

Status Shown::judge_status(const View& view, const SourceStatus& status, Duration began) const {
  const Origin& origin = lineage_of(view).origin;
  return for_some_plant([&](const Substation& plant) -> Status {
    WEIR_TRY(judge(view, plant));
    if (status.complete_through_ns && has_right_clocks()) {
      const Duration through(*status.complete_through_ns - fake::kWallOriginNs);
      WEIR_TRY(at(fmt::format("is called complete through {} s", to_seconds(through)),
                  plant.ledger().covers(view, through, origin)));
    }
    if (!status.lag_s) return ok();
    return at(fmt::format("P3: the lag is shown as {} s", *status.lag_s),
              plant.ledger().covers(view, began - from_seconds(*status.lag_s) - kLagSlack, origin));
  });
}

bool Shown::has_all_of(const View& view, const View& plant) const {
  const Ledger& ledger = plants_.back()->ledger();
  const Origin& origin = lineage_of(view).origin;
  // Past a lost range, the node that was read may have more than the one that was sending.
  return view.requests.contains(*plant.requests.rbegin()) &&
         (origin.skips || origin.lacks_some ||
          std::ranges::includes(view.requests, plant.requests)) &&
         ledger.covers(view, Duration::max(), origin).ok() &&
         ledger.equals(view, plant, origin).ok();
}

}  // namespace weir::sim
