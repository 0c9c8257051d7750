#include "office/control/placement_planner.h"

#include <algorithm>

#include "base/wall.h"
#include "office/cluster/balance.h"
#include "office/cluster/disk_room.h"
#include "office/cluster/zones.h"
#include "office/control/ruling_replicas.h"
#include "office/control/rulings.h"

namespace weir::office {
namespace {

constexpr size_t kJoinsPerNodeMax = 2;
// A joining node is near enough when it has all that a replica had this long ago.
constexpr Duration kNearlyCurrent = 2s;
// A chain that lacks this much is catching up, and not merely waiting for a lost file.
constexpr Duration kCatchUpMin = 1min;
// A lost replica is awaited for about as long as the fastest copy of it would take. So waiting at
// most doubles the time without a third copy, and a repair of some hours sets off no days of
// copying.
constexpr uint64_t kCopiedBytesPerSecond = 1'000'000'000;
constexpr Duration kPatienceMax = 24h;
// A chain with one replica left shows no new rows. This outlasts a restart of the others.
constexpr Duration kRescueAfter = 10s;
constexpr size_t kRescuesAtOnceMax = 64;
// After a ruling. The plant repeats its live spans every 12 s.
constexpr Duration kProofsAwaitedFor = 20s;

AuditEvent event(std::string action, std::string detail) {
  return {.actor = "office", .action = std::move(action), .detail = std::move(detail)};
}

bool is_working(const Roster& roster, const NodeName& node) {
  return roster.is_up(node) && !roster.is_stuck(node);
}

class PlacementPlanner {
 public:
  PlacementPlanner(const Directory& directory, const Roster& roster, Duration replace_after)
      : directory_(directory), roster_(roster), replace_after_(replace_after) {}

  std::optional<Patch> next(bool evens_out) const {
    if (std::optional<Patch> patch = note_zones()) return patch;
    if (std::optional<Patch> patch = admit()) return patch;
    if (std::optional<Patch> patch = rescue()) return patch;
    if (!all_have_this_version()) return std::nullopt;
    for (const auto step : {&PlacementPlanner::place_again, &PlacementPlanner::finish_break,
                            &PlacementPlanner::begin_due_admission, &PlacementPlanner::advance_move,
                            &PlacementPlanner::mend}) {
      for (const auto& [name, source] : directory_.sources) {
        if (std::optional<Patch> patch = (this->*step)(name, source)) return patch;
      }
    }
    return evens_out ? even_out() : std::nullopt;
  }

 private:
  const Balance& balance() const {
    if (!balance_) {
      balance_.emplace(directory_, available_nodes(directory_, roster_),
                       weigh_chains(directory_, roster_));
    }
    return *balance_;
  }

  // Until then, reports may not show the last step. A node that is stuck is not waited for.
  bool all_have_this_version() const {
    return std::ranges::all_of(directory_.members(), [this](const NodeName& node) {
      const NodeReport* report = roster_.report_of(node);
      return report == nullptr || roster_.is_stuck(node) ||
             report->directory_version >= directory_.version;
    });
  }

  bool must_go(const NodeName& node, Duration patience = {}) const {
    patience = std::max(patience, replace_after_);
    return directory_.nodes.at(node).draining || roster_.silent_for(node) >= patience ||
           (roster_.is_stuck(node) && roster_.stuck_for(node) >= patience);
  }

  bool must_leave(const NodeName& node, const std::string& name, const Placement& placement) const {
    if (!must_go(node)) return has_failed(node, name);
    const std::chrono::seconds copying(bytes_of(name, placement, roster_) / kCopiedBytesPerSecond);
    return has_failed(node, name) || must_go(node, std::min<Duration>(copying, kPatienceMax));
  }

  bool has_failed(const NodeName& node, const std::string& name) const {
    const ReplicaReport* replica = roster_.replica_on(node, name);
    return replica != nullptr && replica->state == ReplicaState::failed;
  }

  bool can_take(const NodeName& node, const std::string& name) const {
    return !has_failed(node, name) && has_room_for(name, node, directory_, roster_);
  }

  bool can_go_on_joining(const NodeName& node, const std::string& name) const {
    return is_working(roster_, node) && !must_go(node) && can_take(node, name);
  }

  // A move that waits for a lost replica would keep that one from being replaced.
  bool is_hopeless(const std::string& name, const Placement& placement, const Move& move) const {
    const auto is_lost = [&](const NodeName& node) {
      return has_failed(node, name) || (!is_working(roster_, node) && must_go(node));
    };
    if (!can_go_on_joining(move.joining, name)) return true;
    return !(placement.is_replica(move.leaving) &&
             (is_lost(move.leaving) || !is_working(roster_, move.leaving))) &&
           std::ranges::any_of(placement.replicas, is_lost);
  }

  bool is_needless(const std::string& name, const Move& move) const {
    return move.is_forced && is_working(roster_, move.leaving) && !must_go(move.leaving) &&
           roster_.is_open(move.leaving, name);
  }

  bool others_open(const std::string& name, const Placement& placement,
                   const NodeName& leaving) const {
    return std::ranges::all_of(placement.replicas, [&](const NodeName& node) {
      return node == leaving || roster_.is_open(node, name);
    });
  }

  // Nothing says what an inherited chain has shown, so any of its replicas may have the only copy.
  bool has_source(const std::string& name, const Placement& placement) const {
    const board::Chain* chain = roster_.chain(name);
    return (chain == nullptr || chain->standing == board::Standing::shown) &&
           std::ranges::any_of(placement.replicas,
                               [&](const NodeName& node) { return roster_.is_open(node, name); });
  }

  Patch change(const std::string& name, SourceRecord source,
               std::optional<AuditEvent> noted = {}) const {
    source.placement.version = directory_.sources.at(name).placement.version + 1;
    return {.based_on = directory_.version,
            .sources = {{name, std::move(source)}},
            .event = std::move(noted)};
  }

  // Until the chain takes files it has nothing to lose, so a replica is replaced without a copy.
  std::optional<Patch> place_again(const std::string& name, const SourceRecord& source) const {
    if (!source.awaited || source.placement.move) return std::nullopt;
    for (const NodeName& node : source.placement.replicas) {
      if (is_working(roster_, node) && !has_failed(node, name)) continue;
      SourceRecord next = source;
      if (const std::optional<NodeName> spare = destination(name, source, node)) {
        std::ranges::replace(next.placement.replicas, node, *spare);
      } else if (source.placement.replicas.size() == kReplicasPerChain) {
        std::erase(next.placement.replicas, node);
      } else {
        continue;
      }
      const std::string detail = fmt::format("{} begins without {}, on {}", name, node,
                                             fmt::join(next.placement.replicas, ", "));
      return change(name, std::move(next), event("replica moved", detail));
    }
    return std::nullopt;
  }

  std::optional<Patch> note_zones() const {
    Patch patch{.based_on = directory_.version};
    std::vector<std::string> changes;
    for (const auto& [node, record] : directory_.nodes) {
      const NodeReport* report = roster_.report_of(node);
      if (report == nullptr || report->zone == record.zone) continue;
      (patch.nodes[node] = record).zone = report->zone;
      changes.push_back(fmt::format("{} is in {}", node,
                                    report->zone.empty() ? "a zone of its own" : report->zone));
    }
    if (changes.empty()) return std::nullopt;
    patch.event = event("zone", fmt::format("{}", fmt::join(changes, "; ")));
    return patch;
  }

  // All at once, since each change of the directory costs every node time for each chain.
  std::optional<Patch> admit() const {
    Patch all{.based_on = directory_.version};
    for (const auto& [name, source] : directory_.sources) {
      if (!source.awaited || !others_open(name, source.placement, {})) continue;
      SourceRecord next = source;
      next.awaited = false;
      all.sources.merge(change(name, std::move(next)).sources);
    }
    return all.sources.empty() ? std::nullopt : std::optional(std::move(all));
  }

  std::optional<Patch> begin_due_admission(const std::string& name,
                                           const SourceRecord& source) const {
    if (!source.due_admission || source.pending_break) return std::nullopt;
    const std::vector<const ReplicaReport*> open = ruling_replicas(name, source.placement, roster_);
    const auto is_current = [&](const ReplicaReport* replica) {
      return replica->placement_version == source.placement.version;
    };
    if (open.size() < source.placement.majority() || !std::ranges::all_of(open, is_current))
      return std::nullopt;
    std::optional<SourceRecord> next = after_due_admission(source, open);
    return next ? std::optional(change(name, *std::move(next))) : std::nullopt;
  }

  // Ticks between two gaps, as a full disk leaves them, pass for a third history's until the
  // repeats have filled one of the gaps. No new row shows meanwhile, so the wait is short.
  bool may_yet_be_proved(const SourceRecord& source,
                         const std::vector<const ReplicaReport*>& open) const {
    const std::optional<Successor> successor = successor_among(open);
    const int64_t ruled_ns = source.pending_break->facts.wall_ns;
    const auto finds_it_recent = [&](const NodeName& node) {
      const NodeReport* report = roster_.report_of(node);
      return report != nullptr && report->wall_ns >= ruled_ns &&
             report->wall_ns < add_saturating(ruled_ns, kProofsAwaitedFor.count());
    };
    return successor && successor->left_out &&
           std::ranges::any_of(source.placement.replicas, finds_it_recent);
  }

  // The board's point must have come to the break. A replica that stands before a break still gives
  // the time that the break takes back, and must serve no read then.
  std::optional<Patch> finish_break(const std::string& name, const SourceRecord& source) const {
    if (!source.pending_break) return std::nullopt;
    const std::vector<const ReplicaReport*> open = ruling_replicas(name, source.placement, roster_);
    const bool agreed = std::ranges::all_of(open, [&](const ReplicaReport* replica) {
      return replica->placement_version == source.placement.version && replica->at_rest &&
             replica->position == open.front()->position && replica->hash == open.front()->hash;
    });
    if (open.size() < source.placement.majority() || !agreed) return std::nullopt;
    const board::Chain* chain = roster_.chain(name);
    if (chain != nullptr && chain->point.position < open.front()->position) return std::nullopt;

    if (const std::optional<std::string> reason = reason_to_drop_ruling(name, source, open)) {
      if (may_yet_be_proved(source, open)) return std::nullopt;
      SourceRecord next = source;
      next.pending_break.reset();
      return change(name, std::move(next), event("new-lineage dropped", *reason));
    }
    std::optional<SourceRecord> next = after_next_break(source, open);
    return next ? std::optional(change(name, *std::move(next))) : std::nullopt;
  }

  // With the furthest replica: that one and the leaving one may be all that have what was shown.
  bool nearly_current(const std::string& name, const Placement& placement,
                      const ReplicaReport& joining) const {
    std::optional<Position> furthest;
    for (const NodeName& node : placement.replicas) {
      if (!roster_.is_open(node, name)) continue;
      furthest = std::max(furthest, std::optional(roster_.replica_on(node, name)->position));
    }
    return furthest && !joining.lacks_pools &&
           (joining.position >= furthest ||
            (joining.chain.lag && *joining.chain.lag <= kNearlyCurrent));
  }

  std::optional<NodeName> destination(const std::string& name, const SourceRecord& source,
                                      const NodeName& leaving = {}) const {
    std::vector<NodeName> staying = source.placement.replicas;
    std::erase(staying, leaving);
    if (source.placement.move) staying.push_back(source.placement.move->joining);
    return balance().destination(name, staying, [&](const NodeName& node) {
      return std::ranges::count(staying, node) == 0 && can_take(node, name);
    });
  }

  // A point on two replicas needs both. So a lone one gains two copies at once, and if one of two
  // goes down, the copy that was to be the third takes its place.
  std::optional<Move> revised_gain(const std::string& name, const SourceRecord& source) const {
    const std::vector<NodeName>& replicas = source.placement.replicas;
    Move move = *source.placement.move;
    if (!move.leaving.empty()) return std::nullopt;
    if (replicas.size() > 1) {
      const auto down =
          std::ranges::find_if_not(replicas, std::bind_front(is_working, std::cref(roster_)));
      if (down == replicas.end() || !others_open(name, source.placement, *down))
        return std::nullopt;
      move.leaving = *down;
      return move;
    }
    const NodeName& next = move.next_joining;
    if (!next.empty() && can_go_on_joining(next, name)) return std::nullopt;
    move.next_joining = destination(name, source).value_or("");
    return move.next_joining == source.placement.move->next_joining ? std::nullopt
                                                                    : std::optional(move);
  }

  bool has_copied(const NodeName& node, const std::string& name, const Placement& placement) const {
    const ReplicaReport* joining = roster_.replica_on(node, name);
    return joining != nullptr && joining->state == ReplicaState::joining &&
           nearly_current(name, placement, *joining);
  }

  // Beside that of the joining node. The clerk checks this again, by its tally (board_directory.h).
  bool has_second_copy(const std::string& name, const Placement& placement,
                       const NodeName& leaving) const {
    const board::Chain* chain = roster_.chain(name);
    return placement.replicas.size() == 1 ||
           std::ranges::any_of(placement.replicas, [&](const NodeName& node) {
             if (node == leaving || !roster_.is_open(node, name)) return false;
             const ReplicaReport& replica = *roster_.replica_on(node, name);
             return chain == nullptr || replica.position >= chain->point.position ||
                    replica.chain.lag.value_or(Duration::max()) <= kNearlyCurrent;
           });
  }

  std::optional<Patch> advance_move(const std::string& name, const SourceRecord& source) const {
    if (!source.placement.move || source.pending_break) return std::nullopt;
    const Move& move = *source.placement.move;
    SourceRecord next = source;
    if (is_needless(name, move) || is_hopeless(name, source.placement, move)) {
      next.placement.move.reset();
      return change(name, std::move(next));
    }
    if (const std::optional<Move> revised = revised_gain(name, source)) {
      next.placement.move = revised;
      return change(name, std::move(next));
    }
    if (!has_source(name, source.placement) || !has_copied(move.joining, name, source.placement))
      return std::nullopt;
    if (!move.next_joining.empty() && !has_copied(move.next_joining, name, source.placement)) {
      return std::nullopt;
    }
    // A node that has just started is still opening its copy.
    if (is_working(roster_, move.leaving) && roster_.replica_on(move.leaving, name) == nullptr)
      return std::nullopt;
    const bool planned = can_hand_over(move.leaving, name, roster_);
    if (planned && !roster_.replica_on(move.joining, name)
                        ->has_unshown_of(move.leaving, *roster_.replica_on(move.leaving, name))) {
      return std::nullopt;
    }
    if (!has_second_copy(name, source.placement, move.leaving)) return std::nullopt;
    next.placement = after_move(source.placement, move);
    return change(name, std::move(next), event("replica moved", describe(name, move, planned)));
  }

  static std::string describe(const std::string& name, const Move& move, bool planned) {
    if (move.leaving.empty()) return fmt::format("{} gained a replica on {}", name, move.joining);
    return fmt::format("{} from {} to {}{}", name, move.leaving, move.joining,
                       planned ? "" : ", without the old copy");
  }

  std::optional<Patch> begin_move(const std::string& name, SourceRecord source,
                                  const Move& move) const {
    const size_t joins = std::ranges::count_if(directory_.sources, [&](const auto& other) {
      const std::optional<Move>& begun = other.second.placement.move;
      return begun && begun->joining == move.joining;
    });
    if (joins >= kJoinsPerNodeMax) return std::nullopt;
    source.placement.move = move;
    return change(name, std::move(source));
  }

  std::optional<Patch> replace(const std::string& name, const SourceRecord& source,
                               const NodeName& leaving) const {
    if (!has_source(name, source.placement)) return std::nullopt;
    const std::optional<NodeName> joining = destination(name, source, leaving);
    if (!joining) return std::nullopt;
    return begin_move(name, source,
                      {.joining = *joining, .leaving = leaving, .is_forced = !leaving.empty()});
  }

  // The first of the chain's lost replicas, if only one is left.
  std::optional<NodeName> starved_by(const std::string& name, const SourceRecord& source) const {
    const Placement& placement = source.placement;
    if (placement.move || source.awaited) return std::nullopt;
    const auto is_lost = [&](const NodeName& node) {
      return roster_.silent_for(node) >= kRescueAfter || has_failed(node, name);
    };
    const size_t lost = std::ranges::count_if(placement.replicas, is_lost);
    if (lost == 0 || lost + 1 != placement.replicas.size() || !has_source(name, placement))
      return std::nullopt;
    return *std::ranges::find_if(placement.replicas, is_lost);
  }

  // Each such chain gets a second copy at once, however large it is and however many there are.
  std::optional<Patch> rescue() const {
    std::optional<Directory> after;
    Patch all{.based_on = directory_.version};
    for (const auto& [name, source] : directory_.sources) {
      const std::optional<NodeName> lost = starved_by(name, source);
      if (!lost || all.sources.size() == kRescuesAtOnceMax) continue;
      const std::optional<NodeName> joining =
          after ? PlacementPlanner(*after, roster_, replace_after_).destination(name, source, *lost)
                : destination(name, source, *lost);
      if (!joining) continue;
      SourceRecord next = source;
      next.placement.move = Move{.joining = *joining, .leaving = *lost, .is_forced = true};
      if (!after) after = Directory{.nodes = directory_.nodes, .sources = directory_.sources};
      after->sources[name] = next;
      all.sources.merge(change(name, std::move(next)).sources);
    }
    return all.sources.empty() ? std::nullopt : std::optional(std::move(all));
  }

  std::optional<Patch> mend(const std::string& name, const SourceRecord& source) const {
    if (source.placement.move || source.pending_break) return std::nullopt;
    for (const NodeName& node : source.placement.replicas) {
      if (!must_leave(node, name, source.placement)) continue;
      if (std::optional<Patch> patch = replace(name, source, node)) return patch;
    }
    if (source.placement.replicas.size() < kReplicasPerChain) return replace(name, source, {});
    return std::nullopt;
  }

  bool is_catching_up(const std::string& name, const SourceRecord& source) const {
    return std::ranges::any_of(source.placement.replicas, [&](const NodeName& node) {
      if (!roster_.is_open(node, name)) return false;
      const ChainProgress& chain = roster_.replica_on(node, name)->chain;
      return chain.state == ChainState::repairing && chain.catch_up &&
             chain.catch_up->missing >= kCatchUpMin;
    });
  }

  bool is_free_to_change(const std::string& name) const {
    const SourceRecord& source = directory_.sources.at(name);
    const auto is_in_order = [&](const NodeName& node) {
      const ReplicaReport& replica = *roster_.replica_on(node, name);
      return replica.chain.state < ChainState::halted && !replica.lacks_copies;
    };
    return !source.placement.move && !source.pending_break && !source.pinned &&
           others_open(name, source.placement, {}) &&
           std::ranges::all_of(source.placement.replicas, is_in_order);
  }

  // The changes that can wait, and that would only slow a catch-up.
  std::optional<Patch> even_out() const {
    for (const auto& [name, source] : directory_.sources) {
      if (is_catching_up(name, source)) return std::nullopt;
    }
    // The replicas stay the same, so requests between them need no new version.
    Patch reordered{.based_on = directory_.version};
    for (const auto& [name, order] :
         balance().reordering(std::bind_front(&PlacementPlanner::is_free_to_change, this))) {
      (reordered.sources[name] = directory_.sources.at(name)).placement.replicas = order;
    }
    if (!reordered.sources.empty()) return reordered;

    for (const auto step :
         {&Balance::move_for_zones, &Balance::move_to_landing, &Balance::move_back,
          &Balance::move_for_disk, &Balance::move_for_network}) {
      bool waiting = false;
      for (const auto& [name, source] : directory_.sources) {
        const std::optional<Move> move =
            is_free_to_change(name) ? (balance().*step)(name) : std::nullopt;
        if (!move || !can_take(move->joining, name)) continue;
        if (std::optional<Patch> patch = begin_move(name, source, *move)) return patch;
        waiting = true;
      }
      // A later step might move what this one is about to even out.
      if (waiting) break;
    }
    return std::nullopt;
  }

  const Directory& directory_;
  const Roster& roster_;
  Duration replace_after_;
  mutable std::optional<Balance> balance_;
};

}  // namespace

std::optional<Patch> next_chore(const Directory& directory, const Roster& roster,
                                Duration replace_after, bool evens_out) {
  return PlacementPlanner(directory, roster, replace_after).next(evens_out);
}

bool can_hand_over(const NodeName& node, const std::string& source, const Roster& roster) {
  const ReplicaReport* replica = roster.replica_on(node, source);
  return replica != nullptr && !roster.is_stuck(node) && replica->state != ReplicaState::diverged &&
         replica->state != ReplicaState::failed;
}

std::vector<NodeName> available_nodes(const Directory& directory, const Roster& roster) {
  std::vector<NodeName> nodes;
  for (const auto& [name, record] : directory.nodes) {
    if (!record.draining && is_working(roster, name)) nodes.push_back(name);
  }
  return nodes;
}

}  // namespace weir::office
