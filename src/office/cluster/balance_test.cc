#include "office/cluster/balance.h"

#include <random>

#include "office/cluster/zones.h"
#include "office/control/placement_planner.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using Landings = std::function<size_t(size_t chain)>;
using Chains = std::map<std::string, ReplicaReport>;  // with their sizes

NodeName node_name(size_t index) { return fmt::format("o{:02}", index); }
std::string source_name(size_t index) { return fmt::format("s{:03}", index); }

Directory office_of(size_t chains, size_t nodes, const Landings& landing,
                    const std::map<NodeName, std::string>& zones = {}) {
  std::vector<Peer> peers(nodes);
  for (size_t node = 0; node < nodes; ++node) peers[node] = World::peer(node_name(node));
  std::vector<SeedSource> sources(chains);
  for (size_t chain = 0; chain < chains; ++chain) {
    sources[chain] = {.name = source_name(chain),
                      .lands_on = landing ? node_name(landing(chain)) : ""};
  }
  return seed_directory(peers, sources, zones);
}

// Runs the real planner against replicas that are always ready. Returns how many moved.
size_t settle(Directory& directory, const Chains& chains = {}) {
  size_t moves = 0;
  for (int step = 0; step < 5000; ++step) {
    Roster roster(0s);
    std::map<NodeName, NodeReport> reports;
    for (const auto& [name, source] : directory.sources) {
      for (const NodeName& node : source.placement.replicas) {
        if (chains.contains(name)) reports[node].replicas[name] = chains.at(name);
        reports[node].replicas[name].state = ReplicaState::open;
      }
    }
    for (const auto& [node, record] : directory.nodes) {
      reports[node].sequence = 1;
      reports[node].zone = record.zone;
      reports[node].disk.free_bytes = uint64_t{1} << 60;
      reports[node].directory_version = directory.version;
      roster.record(node, std::move(reports[node]));
    }
    std::optional<Patch> patch = next_chore(directory, roster, 10min);
    if (!patch) return moves;
    for (auto& [name, source] : patch->sources) {
      if (!source.placement.move) continue;
      source.placement = after_move(source.placement, *source.placement.move);
      ++moves;
    }
    apply(*patch, directory);
  }
  ADD_FAILURE() << "the planner never rests";
  return moves;
}

// Counted as the intake feeds replicas, and not by the code under test.
struct Worst {
  size_t stored = 0;
  size_t received = 0;
  size_t away = 0;  // chains that land on a node that does not hold them

  bool operator==(const Worst&) const = default;
  friend void PrintTo(const Worst& worst, std::ostream* out) {
    *out << fmt::format("{} stored, {} received, {} away", worst.stored, worst.received,
                        worst.away);
  }
};

Worst worst_of(const Directory& directory) {
  std::map<NodeName, size_t> stored;
  std::map<NodeName, size_t> received;
  Worst worst;
  for (const auto& [name, source] : directory.sources) {
    const std::vector<NodeName>& replicas = source.placement.replicas;
    EXPECT_EQ(std::set(replicas.begin(), replicas.end()).size(), 3);
    for (const NodeName& node : replicas) worst.stored = std::max(worst.stored, ++stored[node]);
    const auto first = std::ranges::find(replicas, source.lands_on) - replicas.begin();
    worst.away += first == 3 ? 1 : 0;
    for (const NodeName& node :
         std::set{source.lands_on, replicas[first % 3], replicas[(first + 1) % 3]}) {
      worst.received = std::max(worst.received, ++received[node]);
    }
  }
  return worst;
}

struct Size {
  size_t chains;
  size_t nodes;
  Worst best;  // three and two copies of each chain, shared evenly
};
constexpr std::array<Size, 3> kSizes{{{14, 6, {7, 5}}, {140, 24, {18, 12}}, {140, 60, {7, 5}}}};

TEST(Balance, StatedLandingNodesGiveTheBestPlacementFromTheStart) {
  for (const Size& size : kSizes) {
    Directory directory =
        office_of(size.chains, size.nodes, [&](size_t chain) { return chain % size.nodes; });
    EXPECT_EQ(worst_of(directory), size.best);
    EXPECT_EQ(settle(directory), 0);
  }
}

std::map<NodeName, std::string> racks(size_t nodes, size_t count) {
  std::map<NodeName, std::string> zones;
  for (size_t node = 0; node < nodes; ++node)
    zones[node_name(node)] = fmt::format("r{}", node * count / nodes);
  return zones;
}

size_t crowded_chains(const Directory& directory) {
  return std::ranges::count_if(directory.sources, [&](const auto& chain) {
    std::set<std::string> zones;
    for (const NodeName& node : chain.second.placement.replicas)
      zones.insert(directory.nodes.at(node).zone);
    return zones.size() < 3;
  });
}

TEST(Balance, ZonesCostNoEvenness) {
  for (const Size& size : kSizes) {
    Directory directory = office_of(
        size.chains, size.nodes, [&](size_t chain) { return chain % size.nodes; },
        racks(size.nodes, 3));
    EXPECT_EQ(crowded_chains(directory), 0);
    EXPECT_EQ(worst_of(directory), size.best);
    EXPECT_EQ(settle(directory), 0);
  }
}

TEST(Balance, ZonesThatAreNamedLaterAreMetWithFewMoves) {
  for (const size_t zones : {3, 4, 6}) {
    Directory directory = office_of(140, 24, [](size_t chain) { return chain % 24; });
    for (const auto& [node, zone] : racks(24, zones)) directory.nodes.at(node).zone = zone;
    size_t needed = 0;
    for (const auto& [name, source] : directory.sources)
      needed += crowding_of(directory, source.placement.replicas);
    EXPECT_LE(settle(directory), needed + 140 / 10) << zones;
    EXPECT_EQ(crowded_chains(directory), 0) << zones;
    EXPECT_LE(worst_of(directory).stored, 19) << zones;
    EXPECT_LE(worst_of(directory).received, 13) << zones;
  }
}

TEST(Balance, NoEvennessOrLandingNodeIsWorthAZone) {
  std::map<NodeName, std::string> zones = racks(6, 1);
  zones[node_name(0)] = "small";
  zones[node_name(1)] = "other";
  Directory directory = office_of(14, 6, {}, zones);
  for (size_t chain = 0; auto& [name, source] : directory.sources)
    source.lands_on = node_name(chain++ % 6);
  settle(directory);
  EXPECT_EQ(crowded_chains(directory), 0);
  EXPECT_EQ(worst_of(directory).away, 0);
}

// A lost node's chains are copied from its partners, to the nodes that take them over.
TEST(Balance, ARebuildLoadsAllOtherNodesAboutEqually) {
  for (const size_t zones : {3, 6, 24}) {
    Directory directory =
        office_of(480, 24, [](size_t chain) { return chain % 24; }, racks(24, zones));
    const Directory before = directory;
    directory.nodes.at(node_name(0)).draining = true;
    settle(directory);
    EXPECT_EQ(crowded_chains(directory), 0);
    std::map<NodeName, size_t> gives;
    std::map<NodeName, size_t> takes;
    for (const auto& [name, source] : before.sources) {
      if (!source.placement.is_replica(node_name(0))) continue;
      for (const NodeName& node : directory.sources.at(name).placement.replicas)
        ++(source.placement.is_replica(node) ? gives : takes)[node];
    }
    // It had 60. With three zones, only its own can take them.
    const size_t givers = 24 - 24 / zones;
    const size_t takers = zones == 3 ? 7 : 23;
    for (const auto& [node, chains] : gives) EXPECT_LE(chains, 120 / givers + 3) << zones << node;
    for (const auto& [node, chains] : takes) EXPECT_LE(chains, 60 / takers + 2) << zones << node;
  }
}

TEST(Balance, LearnedLandingNodesLeadThereWithFewMoves) {
  for (const Size& size : kSizes) {
    for (const unsigned seed : {1, 2, 3}) {
      Directory directory = office_of(size.chains, size.nodes, {});
      std::vector<size_t> landings(size.chains);
      for (size_t chain = 0; chain < size.chains; ++chain) landings[chain] = chain % size.nodes;
      std::ranges::shuffle(landings, std::mt19937(seed));
      for (size_t chain = 0; chain < size.chains; ++chain) {
        directory.sources.at(source_name(chain)).lands_on = node_name(landings[chain]);
      }
      const size_t away = worst_of(directory).away;
      const size_t moves = settle(directory);
      EXPECT_EQ(worst_of(directory), size.best);
      EXPECT_LE(moves, away + size.chains / 7);
    }
  }
}

TEST(Balance, ANodeThatTakesEveryDiodeStillStoresOnlyItsShare) {
  Directory directory = office_of(14, 6, [](size_t /*chain*/) { return 2; });
  EXPECT_EQ(worst_of(directory), (Worst{7, 14, 7}));
  EXPECT_EQ(settle(directory), 0);

  directory = office_of(14, 6, {});
  for (auto& [name, source] : directory.sources) source.lands_on = node_name(2);
  EXPECT_EQ(settle(directory), 0);
}

TEST(Balance, ThePlannerComesToRestWhereverDiodesDeliver) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const size_t nodes = 3 + random() % 8;
    const size_t chains = 1 + random() % 20;
    const size_t gateways = 1 + random() % nodes;
    Directory directory = office_of(chains, nodes, {});
    for (auto& [name, source] : directory.sources) source.lands_on = node_name(random() % gateways);
    settle(directory);
    EXPECT_LE(worst_of(directory).stored, (3 * chains + nodes - 1) / nodes + 1) << round;
  }
}

ReplicaReport chain_of(double rows_per_second, double days) {
  return {.stored_bytes = static_cast<uint64_t>(2.2 * rows_per_second * days * 86'400),
          .rows_per_second = rows_per_second};
}

// The busiest node's part, over the mean.
double skew(const Directory& directory, const Chains& chains,
            const std::function<double(const ReplicaReport&)>& measure) {
  std::map<NodeName, double> loads;
  double most = 0;
  double total = 0;
  for (const auto& [name, source] : directory.sources) {
    for (const NodeName& node : source.placement.replicas) {
      total += measure(chains.at(name));
      most = std::max(most, loads[node] += measure(chains.at(name)));
    }
  }
  return most * static_cast<double>(directory.nodes.size()) / total;
}

TEST(Balance, UnevenChainsAreSharedByTheirBytesAndRates) {
  std::vector<double> rates;
  for (const auto& [count, rate] :
       {std::pair(3, 1e6), {3, 5e4}, {18, 15e4}, {66, 15e3}, {210, 1e3}}) {
    rates.insert(rates.end(), count, rate);
  }
  std::ranges::shuffle(rates, std::mt19937(1));
  Chains chains;
  for (size_t chain = 0; chain < rates.size(); ++chain) {
    chains[source_name(chain)] = chain_of(rates[chain], 30);
  }
  Directory directory = office_of(rates.size(), 8, {});
  const auto work = [](const ReplicaReport& one) { return std::max(*one.rows_per_second, 15e3); };
  EXPECT_GT(skew(directory, chains, &ReplicaReport::stored_bytes), 1.3);
  const size_t moves = settle(directory, chains);
  EXPECT_LT(skew(directory, chains, &ReplicaReport::stored_bytes), 1.12);
  EXPECT_LT(skew(directory, chains, work), 1.1);
  EXPECT_LT(moves, rates.size());
}

TEST(Balance, SizesThatWaverMoveNothing) {
  Directory directory = office_of(14, 6, [](size_t chain) { return chain % 6; });
  std::mt19937 random(1);
  std::uniform_real_distribution<double> waver(0.95, 1.05);
  for (int round = 0; round < 50; ++round) {
    Chains chains;
    for (const auto& [name, source] : directory.sources) {
      chains[name] = chain_of(150'000 * waver(random), 365);
    }
    EXPECT_EQ(settle(directory, chains), 0);
  }
}

TEST(Balance, ThePlannerComesToRestWhateverTheChainsWeigh) {
  std::mt19937 random(1);
  std::lognormal_distribution<double> spread(0, 1.5);
  for (int round = 0; round < 200; ++round) {
    const size_t nodes = 3 + random() % 8;
    const size_t gateways = 1 + random() % nodes;
    Directory directory = office_of(1 + random() % 20, nodes, {});
    Chains chains;
    for (auto& [name, source] : directory.sources) {
      source.lands_on = node_name(random() % gateways);
      const double rate = 50'000 * spread(random);
      chains[name] = chain_of(rate, 100 * spread(random));
    }
    EXPECT_LE(settle(directory, chains), 5 * chains.size()) << round;
  }
}

TEST(Balance, NoTwoNodesShareMostOfTheirChains) {
  for (const Size& size : kSizes) {
    std::map<std::pair<NodeName, NodeName>, size_t> shared;
    size_t most = 0;
    for (const auto& [name, source] : office_of(size.chains, size.nodes, {}).sources) {
      for (const NodeName& one : source.placement.replicas) {
        for (const NodeName& other : source.placement.replicas) {
          if (one < other) most = std::max(most, ++shared[{one, other}]);
        }
      }
    }
    EXPECT_LE(most, 4) << size.chains << " on " << size.nodes;
  }
}

}  // namespace
}  // namespace weir::office
