#include "office/door/stock.h"

#include <algorithm>

#include "office/cluster/key_witnesses.h"

namespace weir::office {
namespace {

using gateway::Need;
using gateway::Stock;

// Whether this node reaches too few of the chain's replicas, and another node would do better.
bool is_cut_off(const NodeName& self, const SourceRecord& record, const Directory& directory,
                const Roster& roster) {
  const auto is_reached = [&](const NodeName& node) {
    const NodeReport* report = roster.report_of(node);
    if (node == self || report == nullptr) return roster.silent_for(node) < Roster::kDownAfter;
    return !report->unheard.contains(self);
  };
  const std::vector<NodeName>& replicas = record.placement.replicas;
  const size_t reached = std::ranges::count_if(replicas, is_reached);
  if (reached >= record.placement.majority()) return false;

  size_t nodes_reached = 0;
  for (const auto& [node, facts] : directory.nodes) {
    nodes_reached += is_reached(node) ? 1 : 0;
    const NodeReport* report = roster.report_of(node);
    if (node == self || report == nullptr) continue;
    const auto it_hears = [&](const NodeName& one) { return !report->unheard.contains(one); };
    if (static_cast<size_t>(std::ranges::count_if(replicas, it_hears)) >=
        record.placement.majority())
      return true;
  }
  return 2 * nodes_reached <= directory.nodes.size();
}

std::string refusal_of(const ChainPeers& chain, const Directory& directory) {
  const SourceRecord& record = directory.sources.at(chain.source);
  if (!knows_keys_of(record, chain.self, directory, chain.roster)) {
    return fmt::format(
        "this node is out of touch, and cannot tell whether a key of {} has been revoked; try "
        "another",
        chain.source);
  }
  if (!takers_of(chain, record).empty()) return "";
  return fmt::format("no replica of {} is up, or can be reached from this node", chain.source);
}

Runs rows_of(const Holdings& holdings) {
  Runs rows;
  rows.append({{}, holdings.applied});
  for (const Range& run : holdings.held) rows.append(run);
  return rows;
}

uint64_t positions_in(const Runs& runs) {
  uint64_t positions = 0;
  for (const Range& run : runs.runs) positions += run.last.value - run.after.value;
  return positions;
}

// For each holder that is up: how many positions it lacks of those that some holder has as a file.
// Live spans on their way do not count, so all are level unless there is a backlog.
template <class Peers>
std::map<NodeName, uint64_t> shortfalls_in(const Peers& chain) {
  std::map<NodeName, uint64_t> shortfalls;
  std::vector<Runs> sealed;
  for (const NodeName& node : chain.placement.holders()) {
    const ReplicaReport* report = chain.report_of(node);
    if (report == nullptr) continue;
    shortfalls[node] = 0;
    sealed.push_back(report->sealed);
  }
  const Runs files = Runs::in_at_least(1, sealed);
  for (auto& [node, shortfall] : shortfalls) {
    const Runs has = Runs::in_at_least(2, {files, rows_of(chain.report_of(node)->holdings)});
    shortfall = positions_in(files) - positions_in(has);
  }
  return shortfalls;
}

}  // namespace

std::vector<NodeName> ranked_replicas(const ChainPeers& chain, const SourceRecord& record) {
  std::vector<NodeName> nodes = takers_of(chain, record);
  std::erase_if(nodes, [&](const NodeName& node) { return !chain.placement.is_replica(node); });
  const std::map<NodeName, uint64_t> shortfalls = shortfalls_in(chain);
  std::ranges::stable_sort(nodes, {}, [&](const NodeName& node) {
    return std::pair(!chain.roster.is_open(node, chain.source), shortfalls.at(node));
  });
  return nodes;
}

bool lags_behind_a_majority(const PeerProgress& chain) {
  const std::map<NodeName, uint64_t> shortfalls = shortfalls_in(chain);
  const auto own = shortfalls.find(chain.self);
  if (own == shortfalls.end()) return false;
  const size_t ahead = std::ranges::count_if(shortfalls, [&](const auto& peer) {
    return peer.second < own->second && chain.is_open(peer.first);
  });
  return ahead >= chain.placement.majority();
}

std::vector<NodeName> takers_of(const ChainPeers& chain, const SourceRecord& record) {
  std::vector<NodeName> nodes = chain.placement.replicas;
  if (const auto own = std::ranges::find(nodes, chain.self); own != nodes.end()) {
    std::rotate(nodes.begin(), own, nodes.end());
  }
  std::ranges::copy_if(chain.placement.holders(), std::back_inserter(nodes),
                       [&](const NodeName& node) { return !chain.placement.is_replica(node); });
  std::erase_if(nodes, [&](const NodeName& node) {
    const ReplicaReport* report = chain.report_of(node);
    return report == nullptr || report->state == ReplicaState::failed ||
           chain.roster.is_stuck_in_fork(node, chain.source, record.rulings);
  });
  return nodes;
}

Stock stock_on(const NodeName& node, const ChainPeers& chain, const SourceRecord& record) {
  const ReplicaReport* report = chain.roster.last_replica_on(node, chain.source);
  if (report == nullptr) return {};
  Stock stock{.window = report->window, .by_hash = report->takes_all};
  if (is_in_force(record.retirement, name_of(report->chain.state), report->position,
                  report->chain.newest))
    stock.ended_ns = report->chain.complete_through_ns.value_or(0);
  // A replica that is still completing an earlier lineage counts in that one's positions.
  const Holdings& holdings = report->holdings;
  if (holdings.breaks != record.breaks.size() || holdings.era != holdings.breaks) return stock;
  stock.rows = rows_of(holdings);
  stock.sealed = report->sealed;
  return stock;
}

Stock stock_of(const ChainPeers& chain, const Directory& directory) {
  const SourceRecord& record = directory.sources.at(chain.source);
  Stock stock{.refusal = refusal_of(chain, directory),
              .is_hampered = is_cut_off(chain.self, record, directory, chain.roster)};
  const std::vector<NodeName> takers = takers_of(chain, record);
  std::vector<Stock> all;
  std::vector<Stock> up;
  for (const NodeName& node : chain.placement.replicas) {
    all.push_back(stock_on(node, chain, record));
    if (std::ranges::count(takers, node) > 0) up.push_back(all.back());
  }
  const auto among = [](const std::vector<Stock>& stocks, size_t count, Runs Stock::* member) {
    std::vector<Runs> runs;
    std::ranges::transform(stocks, std::back_inserter(runs), member);
    return Runs::in_at_least(std::max<size_t>(count, 1), runs);
  };
  // What only a replica that is down has must come again for the others.
  const size_t majority = chain.placement.majority();
  for (const auto member : {&Stock::rows, &Stock::sealed}) {
    stock.*member = Runs::in_at_least(
        2, {among(all, majority, member), among(up, std::min(majority, up.size()), member)});
  }
  stock.window = among(up, 1, &Stock::window);
  stock.by_hash = std::ranges::any_of(up, &Stock::by_hash);
  if (!up.empty()) stock.ended_ns = std::ranges::min_element(up, {}, &Stock::ended_ns)->ended_ns;
  stock.generation = checksum(wire::encode(record.keys), record.rulings);
  return stock;
}

Need need_of(const SpanId& span, const std::vector<Holding>& answers,
             const std::vector<Stock>& unheard, size_t majority) {
  const auto count = [&](Holding holding) -> size_t {
    return std::ranges::count(answers, holding);
  };
  const size_t having = count(Holding::has);
  const size_t had =
      std::ranges::count_if(unheard, [&](const Stock& stock) { return stock.covers(span); });
  if (having >= majority) return Need::has;
  if (having > 0 && having == answers.size() && having + had >= majority) return Need::has;
  return count(Holding::lacks) > 0 ? Need::lacks : Need::later;
}

}  // namespace weir::office
