#include "office/cluster/readers.h"

#include <algorithm>

#include "office/cluster/chain_report.h"

namespace weir::office {
namespace {

// Later than its reports are due, a node is taken to be down. It is still asked now and then.
constexpr Duration kDownAfterLate = 700ms;

// Least for a replica that can answer soonest: open, lately heard from, without a gap, and quick.
auto handicap(const Roster& roster, const PathWatch& paths, const NodeName& node,
              const std::string& source, Duration late) {
  const ReplicaReport* report = roster.replica_on(node, source);
  return std::tuple(roster.silent_for(node) >= late + kDownAfterLate,
                    report == nullptr || report->state != ReplicaState::open,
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
  chains_.clear();
  ranked_.clear();
  // The shares ignore health, so that one chain's trouble moves no other's reads.
  const FirstReaders first(directory);
  for (const auto& [source, record] : directory.sources) {
    SourceLocation location{.source = source, .sensors = newest_version(directory.sensors.value)};
    std::vector<ReplicaAddress>& replicas = location.replicas;
    for (const NodeName& node : record.placement.replicas) {
      replicas.insert(first.is_first(node, record.placement) ? replicas.begin() : replicas.end(),
                      {node, nodes.at(node).url});
    }
    chains_.push_back(
        {ranked_.emplace_back(std::move(location)), !record.breaks.empty(), record.retirement});
  }
  is_published_ = false;
  node_faults_.clear();
  // No node is in this state, so all chains are ranked next.
  for (const auto& [node, record] : nodes) node_faults_[node] = {true, true, true, true, true};
}

void Readers::rank_chain(size_t index, const Roster& roster, const PathWatch& paths,
                         Duration late) {
  Chain& chain = chains_[index];
  const SourceLocation& preferred = chain.preferred;
  std::vector<std::pair<decltype(handicap(roster, paths, {}, {}, late)), const ReplicaAddress*>>
      order;
  order.reserve(preferred.replicas.size());
  for (const ReplicaAddress& replica : preferred.replicas) {
    order.emplace_back(handicap(roster, paths, replica.node, preferred.source, late), &replica);
  }
  std::ranges::sort(order);  // equal handicaps keep their order, which is that of the pointers
  for (size_t place = 0; const auto& [faults, replica] : order) {
    const Fitness fitness = std::get<0>(faults)             ? Fitness::down
                            : faults == order.front().first ? Fitness::best
                                                            : Fitness::worse;
    ReplicaAddress& shown = ranked_[index].replicas[place++];
    if (shown.node == replica->node && shown.fitness == fitness) continue;
    shown = {replica->node, replica->url, fitness};
    is_published_ = false;
  }

  Condition condition{.state = ChainState::silent};
  if (const ReplicaReport* report =
          order.empty() ? nullptr
                        : roster.replica_on(order.front().second->node, preferred.source)) {
    condition.state = report->chain.state;
    if (condition.state != ChainState::live) condition.newest = report->chain.newest;
    if (report->withheld) {
      condition.taken_back_ns = report->withheld->through_ns;
      condition.doubt = report->withheld->doubt;
    }
  }
  if (std::exchange(chain.condition, condition) != condition) points_.reset();
}

void Readers::rank(const Roster& roster, const PathWatch& paths, Duration report_interval,
                   const std::set<std::string>& news) {
  const Duration late = report_interval + 2 * Roster::kReportEvery;
  bool ranks_all = false;
  for (auto& [node, known] : node_faults_) {
    const NodeReport* report = roster.report_of(node);
    const std::array faults{report == nullptr, report != nullptr && report->disk_is_slow,
                            roster.silent_for(node) >= late,
                            roster.silent_for(node) >= late + kDownAfterLate, paths.is_slow(node)};
    ranks_all |= std::exchange(known, faults) != faults;
  }
  if (ranks_all) {
    for (size_t chain = 0; chain < chains_.size(); ++chain) rank_chain(chain, roster, paths, late);
  } else {
    for (const std::string& source : news) {
      const auto chain = std::ranges::lower_bound(ranked_, source, {}, &SourceLocation::source);
      if (chain != ranked_.end()) rank_chain(chain - ranked_.begin(), roster, paths, late);
    }
  }
  if (std::exchange(is_published_, true)) return;
  published_ = std::make_shared<const std::vector<SourceLocation>>(ranked_);
  points_.reset();
}

std::optional<SourceTrouble> Readers::trouble_of(const Chain& chain, const board::Point& point) {
  const auto& [state, newest, taken_back_ns, doubt] = chain.condition;
  if (state == ChainState::live && !taken_back_ns && !chain.has_breaks) return {};
  const bool is_retired = is_in_force(chain.retirement, name_of(state), point.position, newest);
  return SourceTrouble{{.state = std::string(name_of(is_retired ? ChainState::retired : state)),
                        .newest = std::max(newest, point.position),
                        // Only a replica knows how much of a withheld time is certain.
                        .complete_through_ns = taken_back_ns ? std::nullopt : point.through_ns,
                        .taken_back_ns = taken_back_ns,
                        .doubt = doubt},
                       chain.has_breaks};
}

PointsPtr Readers::points_at(const board::BoardPtr& board) {
  if (points_ != nullptr && board_ == board) return points_;
  Points points{published()};
  points.shown.reserve(chains_.size());
  const board::Chains& all = board->chains;
  for (Chain& chain : chains_) {
    const std::string& source = chain.preferred.source;
    if (chain.place >= all.size() || all[chain.place].name != source)
      chain.place = all.place_of(source).value_or(all.size());
    const auto index = static_cast<uint32_t>(points.shown.size());
    ShownPoint& shown = points.shown.emplace_back(
        ShownPoint{.standing = board::Standing::inherited, .directory = board->directory->version});
    if (chain.place < all.size()) {
      shown.ruling = all[chain.place].ruling;
      shown.point = all[chain.place].point;
      shown.standing = all[chain.place].standing;
    }
    if (auto trouble = trouble_of(chain, shown.point))
      points.troubled.push_back({index, *std::move(trouble)});
  }
  board_ = board;
  return points_ = std::make_shared<const Points>(std::move(points));
}

}  // namespace weir::office
