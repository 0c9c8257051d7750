#include "office/replica/eras.h"

#include <algorithm>

#include "base/log.h"
#include "store/lineage/parting.h"

namespace weir::office {
namespace {

bool begins_with(const std::vector<BreakRecord>& ruled, const std::vector<LineageBreak>& stored) {
  return std::ranges::mismatch(ruled, stored, {}, &BreakRecord::facts).in2 == stored.end();
}

}  // namespace

Eras::Eras(Parts parts, const std::function<void()>& changed)
    : store_(parts.store),
      record_(parts.record),
      peers_(parts.peers),
      strays_(parts.strays),
      histories_(parts.histories),
      changed_(changed),
      old_ends_(parts.runtime, store_, record_, changed) {}

bool Eras::has_ruled_breaks() const {
  return std::ranges::equal(record_.breaks, store_.breaks(), {}, &BreakRecord::facts);
}

Eras::Phase Eras::phase() const {
  if (!has_ruled_breaks()) return Phase::breaking;
  if (record_.pending_break) return is_stopped() ? Phase::choosing : Phase::ending;
  return forked_ ? Phase::forked : Phase::following;
}

bool Eras::can_be_read() const {
  return has_ruled_breaks() && old_ends_.are_right() && !old_ends_are_disputed();
}

bool Eras::heed_fork() {
  const bool is_forked = histories_.forks().fork().has_value();
  return std::exchange(forked_, is_forked) != is_forked;
}

// Also while a further break is pending, since that one waits for open replicas.
void Eras::check_old_ends() {
  if (has_ruled_breaks()) old_ends_.look();
}

void Eras::make_next_break() {
  const size_t made = store_.breaks().size();
  if (made >= record_.breaks.size() || !begins_with(record_.breaks, store_.breaks()) ||
      std::exchange(starting_lineage_, true)) {
    return;
  }
  const BreakRecord& next = record_.breaks[made];
  store_.start_lineage(made, next.facts, lifetime_.guard([this](const Status& started) {
    starting_lineage_ = false;
    if (!started.ok())
      return log::warning("new lineage of {}: {}", store_.source(), message_of(started));
    histories_.heed_rulings();
    changed_();
  }));
}

bool Eras::is_stopped() const {
  return forked_ || (record_.pending_break && record_.pending_break->followed);
}

std::vector<const ReplicaReport*> Eras::peers_with_these_breaks() const {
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
std::optional<size_t> Eras::wrong_era() const {
  if (old_ends_.wrong_era() || is_between_lineages()) return old_ends_.wrong_era();
  const size_t era = store_.complete_through().era;
  const auto has_it_right = [&](const NodeName& peer) {
    const ReplicaReport* report = peers_.report_of(peer);
    return report != nullptr && report->holdings.breaks == record_.breaks.size() &&
           report->old_ends.size() > era;
  };
  const bool is_wrong = era < record_.breaks.size() && record_.breaks[era].facts.old_hash != 0 &&
                        std::ranges::any_of(strays_.dissenters(), has_it_right);
  return is_wrong ? std::optional(era) : std::nullopt;
}

bool Eras::has_peer_with(size_t era) const {
  return std::ranges::any_of(peers_with_these_breaks(), [era](const ReplicaReport* report) {
    return report->old_ends.size() > era;
  });
}

bool Eras::old_ends_are_disputed() const {
  return std::ranges::any_of(peers_with_these_breaks(), [this](const ReplicaReport* report) {
    return old_ends_.differ_from(report->old_ends);
  });
}

std::optional<Alarm> Eras::alarm() const {
  const std::string& source = store_.source();
  if (const std::optional<size_t> era = wrong_era(); era && !has_peer_with(*era)) {
    const LineageBreak& facts = store_.breaks()[*era];
    const Position shared = storage::continues_a_seam(facts) ? Position{} : facts.shared_through;
    return Alarm{
        "old_history_wrong",
        fmt::format("what {} has of {} before its lineage break {} is another history than the one "
                    "that was ended there. It does not answer, and no peer has the right one",
                    peers_.self, source, *era + 1),
        fmt::format("Start the node that has it, or restore a backup that does. Failing that, stop "
                    "the nodes, move the journal and all files that end after position {} out of "
                    "{}, and start them.",
                    shared, store_.folders_made_from(*era).back())};
  }
  if (old_ends_are_disputed()) {
    return Alarm{"replicas_disagree",
                 fmt::format("{} has another history of {} before a lineage break than a peer, and "
                             "does not answer",
                             peers_.self, source),
                 fmt::format("Keep the copy of a node that was open at the ruling. Stop the nodes "
                             "that differ, move chains/{} out of their data, then start them.",
                             source)};
  }
  return std::nullopt;
}

}  // namespace weir::office
