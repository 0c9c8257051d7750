#include "office/status/as_read.h"

#include <algorithm>

namespace weir::office {
namespace {

// With nothing between them, two gaps that fare alike are one.
void put_first(const GapReport& gap, std::vector<GapReport>& gaps) {
  if (gaps.empty() || gaps[0].first != gap.last + 1 || gaps[0].being_sent != gap.being_sent) {
    gaps.insert(gaps.begin(), gap);
    return;
  }
  gaps[0].first = gap.first;
  gaps[0].from_ns = gap.from_ns;
}

}  // namespace

std::optional<Position> position_as_read(const std::string& source, const Placement& placement,
                                         const Roster& roster) {
  std::vector<Position> open;
  std::vector<Position> agreed;
  Position served;
  Position laggards{UINT64_MAX};
  Position unheard{UINT64_MAX};
  for (const NodeName& node : placement.replicas) {
    // One that this node does not hear may still be the only peer of a reader.
    const ReplicaReport* last = roster.last_replica_on(node, source);
    if (last != nullptr && last->state == ReplicaState::open && last->trails)
      laggards = std::min(laggards, last->position);
    if (!roster.is_up(node))
      unheard = std::min(unheard, last != nullptr ? last->position : Position{});
    if (!roster.is_open(node, source)) continue;
    const ReplicaReport& report = *roster.replica_on(node, source);
    agreed.push_back(report.agreed);
    served = std::max(served, std::min(report.served, report.position));
    open.push_back(report.position);
  }
  if (open.size() < placement.majority()) {
    if (open.empty() || laggards >= std::ranges::min(open)) return std::nullopt;
    return std::max(served, laggards);
  }
  // An agreement that only one side has noted, since its answer was lost, binds no later read.
  std::ranges::sort(agreed, std::greater());
  return std::max({served, agreed[placement.majority() - 1],
                   std::min({laggards, unheard, std::ranges::min(open)})});
}

std::optional<HeldReads> held_reads(const std::vector<const SeenReplica*>& reports) {
  HeldReads held;
  for (const SeenReplica* report : reports) {
    if (!report->is_open()) continue;
    if (report->earlier_read) held.reader = report;
    if (held.stuck == nullptr || report->position < held.stuck->position) held.stuck = report;
  }
  // The last read may be from before the stuck one caught up.
  if (held.reader == nullptr || held.stuck->position >= held.reader->position ||
      held.stuck->chain.state == ChainState::live) {
    return std::nullopt;
  }
  return held;
}

void show_as_read(const HeldReads& held, Position applied, ChainReport& chain) {
  const EarlierFigures& read = *held.reader->earlier_read;
  chain.complete_through_ns = read.complete_through_ns;
  chain.lag = read.lag;
  chain.lag_basis = held.reader->chain.lag_basis;
  chain.lag_unknown = read.lag ? "" : "reads are held at an earlier point";

  const ChainReport& own = held.reader->chain;
  chain.gaps = own.gaps;
  if (applied < held.reader->position) {
    const int64_t from_ns = read.complete_through_ns.value_or(0);
    put_first({applied + 1, held.reader->position, from_ns,
               own.complete_through_ns.value_or(from_ns), true},
              chain.gaps);
  }
  // Queries then lack no rows, but their time stands still.
  if (chain.gaps.empty()) chain.gaps = held.stuck->chain.gaps;
  if (chain.gaps.empty()) return;
  chain.state = std::max(chain.state, ChainState::repairing);
  // Reads wait for the second replica, and not for a third copy.
  if (held.stuck->progress->copies_later) {
    chain.catch_up = chain.catch_up.value_or(CatchUp{.progress = 1});
    return;
  }
  chain.catch_up = held.stuck->chain.catch_up.value_or(own.catch_up.value_or(CatchUp{}));
}

}  // namespace weir::office
