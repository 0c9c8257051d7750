#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::IsEmpty;

const std::vector<std::string> kSources = {"s01", "s02", "s03"};

// Three chains on three nodes, each landing on another. All have just come out of an outage.
class OfficeWideOutage : public testing::TestWithParam<uint64_t> {
 protected:
  OfficeWideOutage() : world_({.seed = GetParam(), .nodes = 3, .sources = kSources}) {
    for (size_t chain = 0; chain < kSources.size(); ++chain) {
      world_.link(kSources[chain]).divert = [this, chain](const SharedBytes& file) {
        if (blind_) return;
        const NodeName own = fmt::format("o{}", chain + 1);
        world_.deliver(file, world_.is_up(own) ? own : world_.up().front());
      };
    }
    // With an odd seed the office has never heard the plants.
    world_.run_for(GetParam() % 2 == 0 ? 3s : 0s);
    blind_ = true;
    world_.run_for(18s);
    blind_ = false;
  }

  void expect_all_whole_within(Duration limit) {
    const Duration began = world_.scheduler.now();
    std::map<std::string, Position> heads;
    for (const std::string& source : kSources)
      heads[source] = world_.plant(source).store().position();
    EXPECT_TRUE(world_.eventually([&] {
      size_t behind = 0;
      for (const auto& [source, head] : heads) {
        EXPECT_NE(world_.chain(source).report.state, ChainState::halted);
        for (const NodeName& node : world_.up()) {
          behind += world_.office(node).replica(source)->store().position() < head ? 1 : 0;
        }
      }
      return behind == 0;
    }));
    EXPECT_LT(world_.scheduler.now() - began, limit);
    for (const std::string& source : kSources) EXPECT_TRUE(world_.catches_up(source));
  }

  World world_;
  bool blind_ = false;
};

TEST_P(OfficeWideOutage, EveryReplicaHealsWithinTheBudget) {
  expect_all_whole_within(kSmallBudget.catch_up + 1s);
  world_.run_for(2s);
  EXPECT_THAT(world_.alarm_codes(), IsEmpty());
}

TEST_P(OfficeWideOutage, LosingANodeMeanwhileCostsLittle) {
  world_.run_for(1s);
  world_.crash("o1");
  expect_all_whole_within(kSmallBudget.catch_up + 2s);
}

TEST(ShareDone, AReplicaThatRestartsHalfWayGoesOnFromItsPeers) {
  World world({.nodes = 3, .budget = {.outage = 60s, .catch_up = 30s, .link_mbit = 1.5}});
  world.plant().rows_per_tick = 400;
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(55s);
  world.link().loss = 0;
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, "o1"); };
  const auto share_on = [&](const NodeName& node) {
    const Replica* replica = world.office(node).replica("s01");
    const auto catch_up = replica == nullptr ? std::nullopt : replica->report().chain.catch_up;
    return catch_up ? catch_up->progress : 0;
  };
  ASSERT_TRUE(world.eventually([&] { return share_on("o1") > 0.4; }, 2min));
  world.restart("o2");
  ASSERT_TRUE(world.eventually([&] { return share_on("o2") > 0; }));
  EXPECT_GT(share_on("o2"), 0.4);
}

// Whether an outage heals, if the link is back for that long only, while the nodes are cut off.
bool heals_apart(size_t landing_nodes, Duration heard_for) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(18s);
  const Position head = world.plant().store().sealed().position;
  const std::vector<NodeName> nodes = world.up();
  for (const NodeName& node : nodes) world.network.isolate(node);
  world.link().loss = 0;
  world.link().divert = [&, turn = size_t{0}](const SharedBytes& file) mutable {
    world.deliver(file, nodes[turn++ % landing_nodes]);
  };
  world.run_for(heard_for);
  world.link().divert = [](const SharedBytes& /*file*/) {};
  world.network.faults.cut.clear();
  world.run_for(10s);
  return world.chain().applied >= head;
}

TEST(HandOver, PacketsThatNodesSolvedApartAreBroughtTogether) {
  Duration enough = 500ms;
  while (!heals_apart(1, enough)) ASSERT_LE(enough += 500ms, kSmallBudget.catch_up);
  EXPECT_TRUE(heals_apart(3, enough));
}

TEST_P(OfficeWideOutage, FilesThatLandOnSeveralNodesHealItAsSoon) {
  const std::vector<NodeName> nodes = world_.up();
  for (const std::string& source : kSources) {
    world_.link(source).divert = [&, turn = size_t{0}](const SharedBytes& file) mutable {
      world_.deliver(file, nodes[turn++ % nodes.size()]);
    };
  }
  expect_all_whole_within(kSmallBudget.catch_up + 1s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OfficeWideOutage, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace weir::office
