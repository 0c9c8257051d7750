#include "office/cluster/readers.h"

#include <algorithm>

#include "office/cluster/report_pace.h"

namespace weir::office {
namespace {

// Least for a replica that can answer soonest: open, lately heard from, and without a gap.
auto handicap(const Roster& roster, const NodeName& node, const std::string& source,
              Duration late) {
  const ReplicaReport* report = roster.replica_on(node, source);
  return std::tuple(report == nullptr || report->state != ReplicaState::open,
                    roster.silent_for(node) > late,
                    report == nullptr || report->chain.state != ChainState::live,
                    report == nullptr || report->copies_later);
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

std::vector<SourceLocation> rank_readers(const Directory& directory,
                                         const std::map<NodeName, NodeRecord>& nodes,
                                         const Roster& roster) {
  std::vector<SourceLocation> locations;
  // The shares ignore health, so that one chain's trouble moves no other's reads.
  const FirstReaders first(directory);
  const Duration late = report_interval_max(directory) + 2 * Roster::kReportEvery;
  for (const auto& [source, record] : directory.sources) {
    using Rank = std::pair<decltype(handicap(roster, {}, source, late)), bool>;
    std::multimap<Rank, const NodeName*> ranked;
    for (const NodeName& node : record.placement.replicas) {
      ranked.emplace(
          Rank(handicap(roster, node, source, late), !first.is_first(node, record.placement)),
          &node);
    }
    SourceLocation& location = locations.emplace_back(SourceLocation{source});
    for (const auto& [rank, node] : ranked)
      location.replicas.push_back({*node, nodes.at(*node).url});
  }
  return locations;
}

}  // namespace weir::office
