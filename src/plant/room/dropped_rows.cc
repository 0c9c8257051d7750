#include "plant/room/dropped_rows.h"

namespace weir {

// As opposed to expired.
bool DroppedRows::has_evicted() const {
  const Boundary& floor = replica_.store().floor();
  const Duration keep = replica_.store().retention().keep;
  return floor.position > replica_.store().formerly_expired_through() &&
         (keep == 0s || replica_.log().log_time() - floor.log_time < keep);
}

Status DroppedRows::check_keeps_most() const {
  if (const std::vector<NodeName> peers = peers_that_keep_more(); !peers.empty()) {
    return unavailable("it has dropped files that {} still has", peers.front());
  }
  const PeerReports& reports = replica_.reports();
  for (const NodeName& peer : reports.peers()) {
    if (has_evicted() && reports.is_awaited(peer)) {
      return unavailable("it has dropped files that {} may still have", peer);
    }
  }
  return ok();
}

std::vector<NodeName> DroppedRows::peers_that_keep_more() const {
  if (!has_evicted()) return {};
  const Boundary& floor = replica_.store().floor();
  const PeerReports& reports = replica_.reports();
  std::vector<NodeName> peers = reports.peers();
  std::erase_if(peers, [&](const NodeName& peer) {
    const NodeReport* report = reports.fresh(peer);
    return report == nullptr || report->floor.position >= floor.position ||
           report->sealed < floor.position || !reports.has_read_lately(peer);
  });
  std::ranges::stable_sort(
      peers, {}, [&](const NodeName& peer) { return reports.fresh(peer)->floor.position; });
  return peers;
}

// A peer that is silent has at most what it last reported.
Result<SnapshotPtr> DroppedRows::guard(SnapshotPtr snapshot, Lost lost) const {
  if (!has_evicted()) return snapshot;
  const Position floor = replica_.store().floor().position;
  const int64_t through_ns = replica_.store().evicted_through_ns();
  const PeerReports& reports = replica_.reports();
  for (const NodeName& peer : reports.peers()) {
    const NodeReport* last = reports.last(peer);
    if (last && last->floor.position >= floor) continue;
    // An empty one has nothing, unless its first file is unread.
    const NodeReport* now = reports.fresh(peer);
    if (now && now->sealed <= now->floor.position &&
        std::ranges::count(now->alarms, "span_damaged", &Alarm::code) == 0)
      continue;
    return snapshot->guarded(
        unavailable("a full disk has dropped rows here that {} may still have", peer),
        fmt::format("bring {} back", peer), through_ns);
  }
  if (lost == Lost::leave_out) return snapshot;
  return snapshot->guarded(
      refused("this plant has dropped rows ahead of its retention, for full disks or damage"),
      "ask the office", through_ns);
}

}  // namespace weir
