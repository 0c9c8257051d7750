#include "plant/retention_read.h"

#include "store/upkeep/retention_control.h"

namespace weir {
namespace {

// A read takes no report that is older than this, so none waits for a peer that is silent longer.
constexpr Duration kRecent = 3 * PeerReports::kInterval;

}  // namespace

// This node's own clock may have stood still, and a peer's log time may lag.
bool RetentionRead::is_recent(const NodeReport* report, const NodeName& self) const {
  return report != nullptr &&
         (report->log_time + kRecent >= log_time_ ||
          (report->echoes.contains(self) && report->echoes.at(self).at >= began_));
}

SnapshotPtr RetentionRead::advance(const Store& store, const PeerReports& reports,
                                   const NodeName& self, Duration now) {
  RetentionControl& control = store.retention_control();
  const auto majority_with = [&](const auto& has_it) {
    const size_t count = 1 + std::ranges::count_if(reports.peers(), has_it);
    return 2 * count > 1 + reports.peers().size();
  };
  if (!to_hide_) {
    const auto is_heard = [&](const NodeName& peer) {
      return is_recent(reports.fresh(peer), self);
    };
    if (!majority_with(is_heard)) return nullptr;
    to_hide_ = control.noted();
  }
  if (!snapshot_) {
    if (!control.may_answer() || !control.hide(*to_hide_)) return nullptr;
    snapshot_ = store.snapshot();
    taken_at_ = now;
    hidden_ = control.hidden();
  }
  const auto has_noted = [&](const NodeName& peer) {
    const NodeReport* report = reports.last(peer);
    return report != nullptr &&
           storage::covers(storage::proven_notes(report->retention.in_force), hidden_);
  };
  const auto is_awaited = [&](const NodeName& peer) {
    return now - taken_at_ < kRecent && reports.current(peer) != nullptr &&
           reports.silence(peer) < kRecent && !has_noted(peer);
  };
  if (!majority_with(has_noted) || std::ranges::any_of(reports.peers(), is_awaited)) return nullptr;
  return snapshot_;
}

}  // namespace weir
