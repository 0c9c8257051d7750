#include "office/cluster/balance.h"

#include <random>

#include "office/control/placement_planner.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

using Landings = std::function<size_t(size_t chain)>;

NodeName node_name(size_t index) { return fmt::format("o{:02}", index); }
std::string source_name(size_t index) { return fmt::format("s{:03}", index); }

Directory office_of(size_t chains, size_t nodes, const Landings& landing) {
  std::vector<Peer> peers(nodes);
  for (size_t node = 0; node < nodes; ++node) peers[node] = World::peer(node_name(node));
  std::vector<SeedSource> sources(chains);
  for (size_t chain = 0; chain < chains; ++chain) {
    sources[chain] = {.name = source_name(chain),
                      .lands_on = landing ? node_name(landing(chain)) : ""};
  }
  return seed_directory(peers, sources);
}

// Runs the real planner against replicas that are always ready. Returns how many moved.
size_t settle(Directory& directory) {
  size_t moves = 0;
  for (int step = 0; step < 5000; ++step) {
    Roster roster(0s);
    std::map<NodeName, NodeReport> reports;
    for (const auto& [name, source] : directory.sources) {
      for (const NodeName& node : source.placement.replicas) {
        reports[node].replicas[name].state = ReplicaState::open;
      }
    }
    for (const auto& [node, record] : directory.nodes) {
      reports[node].sequence = 1;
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

}  // namespace
}  // namespace weir::office
