// How a replica keeps its store's eras in step with the rulings on its chain.
#include <algorithm>

#include "base/log.h"
#include "office/lineage/succession.h"
#include "office/replica/replica.h"
#include "store/lineage/inserted_breaks.h"

namespace weir::office {
namespace {

bool begins_with(const std::vector<BreakRecord>& ruled, const std::vector<LineageBreak>& stored) {
  return std::ranges::mismatch(ruled, stored, {}, &BreakRecord::facts).in2 == stored.end();
}

}  // namespace

bool Replica::has_ruled_breaks() const {
  return std::ranges::equal(record_.breaks, store_->breaks(), {}, &BreakRecord::facts);
}

bool Replica::is_between_lineages() const { return record_.pending_break || !has_ruled_breaks(); }

void Replica::start_next_lineage() {
  const size_t made = store_->breaks().size();
  if (made >= record_.breaks.size() || !begins_with(record_.breaks, store_->breaks()) ||
      std::exchange(starting_lineage_, true)) {
    return;
  }
  const BreakRecord& next = record_.breaks[made];
  store_->start_lineage(made, next.facts, lifetime_.guard([this](const Status& started) {
    starting_lineage_ = false;
    if (!started.ok())
      return log::warning("new lineage of {}: {}", store_->source(), message_of(started));
    histories_.heed_rulings();
    update_pause();
  }));
}

void Replica::take(OldExport file, OldImport::Done done) {
  if (is_between_lineages() || wrong_era())
    return done(unavailable("{} is starting a new lineage", store_->source()));
  old_import_.take(std::move(file), std::move(done));
}

// Whether it waits for a ruling on a fork, or for the break that one has asked for.
bool Replica::is_stopped() const {
  return forked_ || (record_.pending_break && record_.pending_break->followed);
}

// Whether its store can take no span at all.
bool Replica::is_closed() const {
  return record_.awaited || !has_ruled_breaks() || wrong_era() || state() == ReplicaState::leaving;
}

void Replica::tend_pool() {
  std::map<NodeName, uint64_t> digests;
  for (const NodeName& peer : peers_.holders()) {
    // A hung disk would hold up a move for good, so it counts as a lost one.
    if (node_.roster.is_stuck(peer)) continue;
    if (const ReplicaReport* report = peers_.report_of(peer)) digests[peer] = report->pool_digest;
  }
  histories_.tick(installer_.receiver().paused(), digests);
  const std::optional<Manifest>& newest = manifests_.newest();
  const bool is_heard = newest && !is_stopped() && !diagnosis_.is_long_silent(manifests_, now());
  store_->set_resendable(is_heard ? Range{newest->kept_after.position, newest->head.position}
                                  : Range{});
}

// Reads stop at a gap in an earlier era, and then show nothing of the newest.
Boundary Replica::newest_shown() const {
  return store_->complete_through().era == store_->breaks().size() ? store_->applied() : Boundary{};
}

std::vector<const ReplicaReport*> Replica::peers_with_these_breaks() const {
  std::vector<const ReplicaReport*> reports;
  if (record_.breaks.empty() || is_between_lineages()) return reports;
  for (const NodeName& peer : peers_.holders()) {
    const ReplicaReport* report = peers_.report_of(peer);
    if (report != nullptr && report->holdings.breaks == record_.breaks.size()) {
      reports.push_back(report);
    }
  }
  return reports;
}

// An era that is too short to check is wrong if a peer's right one does not continue it.
std::optional<size_t> Replica::wrong_era() const {
  if (old_ends_.wrong_era() || is_between_lineages()) return old_ends_.wrong_era();
  const size_t era = store_->complete_through().era;
  const auto has_it_right = [&](const NodeName& peer) {
    const ReplicaReport* report = peers_.report_of(peer);
    return report != nullptr && report->holdings.breaks == record_.breaks.size() &&
           report->old_ends.size() > era;
  };
  const bool is_wrong = era < record_.breaks.size() && record_.breaks[era].facts.old_hash != 0 &&
                        std::ranges::any_of(dissent_.dissenters(), has_it_right);
  return is_wrong ? std::optional(era) : std::nullopt;
}

bool Replica::has_peer_with(size_t era) const {
  return std::ranges::any_of(peers_with_these_breaks(), [era](const ReplicaReport* report) {
    return report->old_ends.size() > era;
  });
}

bool Replica::old_ends_are_disputed() const {
  return std::ranges::any_of(peers_with_these_breaks(), [this](const ReplicaReport* report) {
    return old_ends_.differ_from(report->old_ends);
  });
}

std::vector<std::string> Replica::wrong_folders() const {
  // One that is only joining has shown nothing, and no read would ever find it out.
  if (forks_.is_astray() && !record_.placement.is_replica(self())) return {folder_};
  if (const std::optional<size_t> era = wrong_era()) {
    return has_peer_with(*era) ? store_->folders_made_from(*era) : std::vector<std::string>();
  }
  // Peers that agree on the newest era may both be wrong about an earlier one.
  if (dissent_.is_outvoted_for_good(now()) && !old_ends_are_disputed()) return {folder_};
  return {};
}

bool Replica::must_reopen() const {
  return lone_damage_.was_given_up() ||
         (store_->breaks().size() < record_.breaks.size() &&
          storage::has_inserted_breaks(store_->breaks(), facts_of(record_.breaks)));
}

std::optional<Alarm> Replica::lineage_alarm() const {
  const std::string& source = store_->source();
  if (const std::optional<size_t> era = wrong_era(); era && !has_peer_with(*era)) {
    return Alarm{
        "old_history_wrong",
        fmt::format("what {} has of {} before its lineage break {} is another history than the one "
                    "that was ended there. It does not answer, and no peer has the right one",
                    self(), source, *era + 1),
        fmt::format("Start the node that has it, or restore a backup that does. Failing that, stop "
                    "the nodes, move the journal and all files that end after position {} out of "
                    "{}, and start them.",
                    store_->breaks()[*era].shared_through, store_->folders_made_from(*era).back())};
  }
  if (old_ends_are_disputed()) {
    return Alarm{"replicas_disagree",
                 fmt::format("{} has another history of {} before a lineage break than a peer, and "
                             "does not answer",
                             self(), source),
                 fmt::format("Keep the copy of a node that was open at the ruling. Stop the nodes "
                             "that differ, move chains/{} out of their data, then start them.",
                             source)};
  }
  return std::nullopt;
}

}  // namespace weir::office
