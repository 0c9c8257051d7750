#include "office/cluster/readers.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr Duration kLostAfter = 5s;

// Least for a replica that can answer soonest: open, lately heard from, without a gap, and quick.
auto handicap(const Roster& roster, const PathWatch& paths, const NodeName& node,
              const std::string& source, Duration late) {
  const ReplicaReport* report = roster.replica_on(node, source);
  return std::tuple(report == nullptr || report->state != ReplicaState::open,
                    roster.silent_for(node) >= late,
                    report == nullptr || report->chain.state != ChainState::live,
                    report == nullptr || report->copies_later,
                    report == nullptr || roster.report_of(node)->disk_is_slow,
                    report == nullptr || report->trails, paths.is_slow(node));
}

// Gives each chain one of its replicas to be read at, and no node more than an equal share.
class FirstReaders {
 public:
  explicit FirstReaders(const Directory& directory) {
    const size_t nodes = std::max<size_t>(directory.members().size(), 1);
    share_ = (directory.sources.size() + nodes - 1) / nodes;
    for (const auto& [source, record] : directory.sources) {
      for (std::set<NodeName> tried; !assign(record.placement, tried); tried.clear()) ++share_;
    }
  }

  bool is_first(const NodeName& node, const Placement& chain) const {
    const auto chains = chains_.find(node);
    return chains != chains_.end() && std::ranges::count(chains->second, &chain) > 0;
  }

 private:
  // If all its replicas have their share, one of them passes another chain on.
  bool assign(const Placement& chain, std::set<NodeName>& tried) {
    const auto count_at = [&](const NodeName& node) { return chains_[node].size(); };
    if (chain.replicas.empty()) return true;
    if (const NodeName idlest = std::ranges::min(chain.replicas, {}, count_at);
        count_at(idlest) < share_) {
      chains_[idlest].push_back(&chain);
      return true;
    }
    for (const NodeName& node : chain.replicas) {
      if (!tried.insert(node).second) continue;
      for (const Placement*& other : chains_[node]) {
        if (!assign(*other, tried)) continue;
        other = &chain;
        return true;
      }
    }
    return false;
  }

  size_t share_ = 0;
  std::map<NodeName, std::vector<const Placement*>> chains_;
};

}  // namespace

void Readers::adopt(const Directory& directory, const std::map<NodeName, NodeRecord>& nodes) {
  preferred_.clear();
  // The shares ignore health, so that one chain's trouble moves no other's reads.
  const FirstReaders first(directory);
  for (const auto& [source, record] : directory.sources) {
    std::vector<ReplicaAddress>& replicas =
        preferred_
            .emplace_back(SourceLocation{.source = source,
                                         .sensors = newest_version(directory.sensors.value)})
            .replicas;
    for (const NodeName& node : record.placement.replicas) {
      replicas.insert(first.is_first(node, record.placement) ? replicas.begin() : replicas.end(),
                      {node, nodes.at(node).url});
    }
  }
  ranked_ = preferred_;
  node_faults_.clear();
  // No node is in this state, so all chains are ranked next.
  for (const auto& [node, record] : nodes) node_faults_[node] = {true, true, true, true, true};
}

bool Readers::lacks_replicas(const std::string& source) const {
  const auto chain = std::ranges::lower_bound(ranked_, source, {}, &SourceLocation::source);
  return chain != ranked_.end() && chain->source == source && chain->lacks_replicas;
}

bool Readers::rank_chain(size_t chain, const Roster& roster, const PathWatch& paths,
                         Duration late) {
  const SourceLocation& preferred = preferred_[chain];
  std::vector<std::pair<decltype(handicap(roster, paths, {}, {}, late)), const ReplicaAddress*>>
      order;
  order.reserve(preferred.replicas.size());
  for (const ReplicaAddress& replica : preferred.replicas) {
    order.emplace_back(handicap(roster, paths, replica.node, preferred.source, late), &replica);
  }
  const size_t lost = std::ranges::count_if(preferred.replicas, [&](const ReplicaAddress& replica) {
    return roster.silent_for(replica.node) >= kLostAfter;
  });
  const bool lacks = 2 * lost > preferred.replicas.size();
  bool changed = std::exchange(ranked_[chain].lacks_replicas, lacks) != lacks;
  std::ranges::sort(order);  // equal handicaps keep their order, which is that of the pointers
  for (size_t place = 0; place < order.size(); ++place) {
    ReplicaAddress& shown = ranked_[chain].replicas[place];
    if (shown.node == order[place].second->node) continue;
    shown = *order[place].second;
    changed = true;
  }
  return changed;
}

bool Readers::rank(const Roster& roster, const PathWatch& paths, Duration report_interval,
                   const std::set<std::string>& news) {
  const Duration late = report_interval + 2 * Roster::kReportEvery;
  bool ranks_all = false;
  for (auto& [node, known] : node_faults_) {
    const NodeReport* report = roster.report_of(node);
    const Duration silence = roster.silent_for(node);
    const std::array faults{report == nullptr, report != nullptr && report->disk_is_slow,
                            silence >= late, silence >= kLostAfter, paths.is_slow(node)};
    ranks_all |= std::exchange(known, faults) != faults;
  }
  bool changed = false;
  if (ranks_all) {
    for (size_t chain = 0; chain < preferred_.size(); ++chain)
      changed |= rank_chain(chain, roster, paths, late);
    return changed;
  }
  for (const std::string& source : news) {
    const auto chain = std::ranges::lower_bound(preferred_, source, {}, &SourceLocation::source);
    if (chain != preferred_.end())
      changed |= rank_chain(chain - preferred_.begin(), roster, paths, late);
  }
  return changed;
}

}  // namespace weir::office
