// How the receiver gives back disk space: what is of no more use, and what a gap needs more.
#include <algorithm>

#include "link/receive/span_receiver.h"

namespace weir {
namespace {

// A fresh manifest may come a moment before the first sign of a pile of old files.
constexpr Duration kWindowDelay = 1500ms;
constexpr Duration kLatePacketsFor = 10s;

}  // namespace

void SpanReceiver::expect_late_packets() {
  next_window_after_ = window_after_;
  window_moves_at_ = environment_.runtime.now() + kLatePacketsFor;
}

void SpanReceiver::follow_window(const Manifest* newest) {
  const Position sending_after = newest != nullptr ? newest->sending_after : Position{};
  if (const Duration now = environment_.runtime.now(); now >= window_moves_at_) {
    window_after_ = std::exchange(next_window_after_, sending_after);
    window_moves_at_ = now + kWindowDelay;
  }
  window_after_ = std::min(window_after_, sending_after);
}

void SpanReceiver::tidy(const Manifest* newest) {
  tidied_at_ = environment_.runtime.now();
  live_.retain([&](Range range) { return store_.wants(range, SpanKind::live); });
  missing_shards_.retain([&](Range range) { return store_.wants(range, SpanKind::sealed); });
  Position unsent_through = newest != nullptr ? newest->sending_after : Position{};
  Position window_after = window_after_;
  // The window only makes a later catch-up shorter, so it gives way to the data itself.
  if (is_nearly_full(store_.stats().disk)) {
    if (!wants_.solving || newest == nullptr) unsent_through = std::max(unsent_through, sealed_);
    window_after = unsent_through;
  }
  std::vector<Position> stale = free_disk_for_gaps(newest);
  bool store_is_full = false;
  for (const auto& [last, kept] : kept_) {
    store_is_full |= kept.found_no_room;
    if (!store_.wants(kept.file.range, SpanKind::sealed)) continue;
    // The store has lost or refused it, and it may share the cause, so it must come afresh.
    const bool lost = kept.state == Kept::State::done;
    // Or it would be a way round the bound on held spans.
    const bool in_excess =
        store_is_full && kept.state == Kept::State::fresh && last <= unsent_through;
    if (lost || in_excess) stale.push_back(last);
  }
  tidying_ = true;
  run(
      [stale, wants = wants_, window_after](Solver& solver) {
        for (const Position last : stale) solver.forget(last);
        solver.tidy(wants, window_after);
      },
      [this] { tidying_ = false; });
}

// The spans furthest beyond a gap give their space to the gap's own, but only those that the plant
// could send again. Those in the store are evicted here, and then count as lost. Gives the kept
// files that never got that far.
std::vector<Position> SpanReceiver::free_disk_for_gaps(const Manifest* newest) {
  const std::map<Range, uint64_t> lacking = std::exchange(short_of_disk_, {});
  std::vector<Position> evicted;
  if (newest == nullptr || paused_ || sink_ != nullptr) return evicted;
  auto furthest = kept_.rbegin();
  for (const auto& [range, bytes] : lacking) {
    const Position beyond = std::max(range.last, newest->kept_after.position);
    const auto can_go = [&](const auto& entry) {
      const Kept& kept = entry.second;
      return kept.state == Kept::State::fresh && kept.file.range.after >= beyond;
    };
    furthest = std::find_if(furthest, kept_.rend(), can_go);
    if (furthest != kept_.rend()) {
      evicted.push_back((furthest++)->first);
    } else {
      seal_files_.evict_held(beyond, bytes);
    }
  }
  return evicted;
}

}  // namespace weir
