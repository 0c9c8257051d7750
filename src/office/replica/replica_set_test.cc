// Nodes with so many replicas that those at ease rest.
#include "office/test_world.h"

namespace weir::office {
namespace {

class RestingReplicas : public testing::Test {
 protected:
  RestingReplicas() { world.run_for(10s); }

  static std::vector<std::string> sources() {
    std::vector<std::string> names(kFewReplicas * 3 / 2);
    for (size_t index = 0; index < names.size(); ++index)
      names[index] = fmt::format("s{:02}", index + 1);
    return names;
  }
  ChainView seen_at(const NodeName& node) {
    return world.office(node).overview("s01").chains.at(0);
  }
  bool all_show(ChainState state) {
    return std::ranges::all_of(
        world.up(), [&](const NodeName& node) { return seen_at(node).report.state == state; });
  }
  bool all_raise(std::string_view code) {
    return std::ranges::all_of(world.up(), [&](const NodeName& node) {
      return std::ranges::any_of(world.office(node).own_alarms(), [&](const auto& raised) {
        return raised.first == "s01" && raised.second.code == code;
      });
    });
  }
  void silence_all() {
    for (const std::string& source : sources()) world.link(source).loss = 1;
    world.run_for(15s);
  }

  World world{{.nodes = 4, .sources = sources(), .budget = {.outage = 60s, .catch_up = 12s}}};
};

TEST_F(RestingReplicas, EveryNodeShowsTheLagOfADeadLinkAndSoonItsEnd) {
  world.link().loss = 1;
  for (Duration dead_for = 0s; dead_for < 25s; dead_for += 100ms, world.run_for(100ms)) {
    for (const NodeName& node : world.up()) {
      ASSERT_NEAR(to_seconds(seen_at(node).report.lag.value()), to_seconds(dead_for),
                  dead_for < 2s ? 1 : 0.3)
          << node;
    }
    if (dead_for == 12s) {
      EXPECT_TRUE(all_show(ChainState::silent) && all_raise("silent"));
    }
  }
  for (const NodeName& node : world.up())
    EXPECT_GT(world.office(node).lag_history().at("s01").back().lag, 23s);
  world.link().loss = 0;
  EXPECT_TRUE(world.eventually([&] { return all_show(ChainState::repairing); }, 1s));
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
  EXPECT_TRUE(world.catches_up());
}

TEST_F(RestingReplicas, SilentChainsAreSeldomInAReport) {
  silence_all();
  world.run_for(10s);  // until each has saved its last `complete_through`, which is news
  size_t told = 0;
  world.network.tap = [&](std::string_view channel, std::string& bytes) {
    if (channel == "office-reports")
      told += tagged::decode<ReportMessage>(bytes)->replicas.replicas.size();
  };
  world.run_for(20s);
  world.network.tap = {};
  // Each replica has about five ticks, and tells two peers of them.
  EXPECT_LE(told, sources().size() * 3 * (5 * 2 + 1));
}

TEST_F(RestingReplicas, ADormantOneTakesWhatOnlyItsPeersWereSent) {
  const NodeName deaf = world.replicas().back();
  world.link().divert = [&, door = world.replicas().front()](const SharedBytes& file) {
    world.deliver(file, door);
  };
  silence_all();
  const Position before = world.office(deaf).replica("s01")->store().position();
  for (const SpanPtr& span : world.plant().history()) {
    world.office(world.replicas().front())
        .replica("s01")
        ->store()
        .offer(*span->bytes(), [](const auto&) {});
  }
  const Position head = world.plant().store().applied().position;
  ASSERT_GT(head, before);
  EXPECT_TRUE(world.eventually([&] { return seen_at(deaf).applied == head; }, 2s));
}

TEST_F(RestingReplicas, DormantOnesServeReadsAndNoticeTheirPeersGoAndCome) {
  silence_all();
  EXPECT_EQ(world.read().status(), ok());
  const std::vector<NodeName> replicas = world.replicas();
  world.crash(replicas[0]);
  world.crash(replicas[1]);
  EXPECT_TRUE(world.eventually([&] { return all_raise("chain_stalled"); }, 6s));
  world.start(replicas[0]);
  world.start(replicas[1]);
  EXPECT_TRUE(
      world.eventually([&] { return world.open_replicas() == 3 && world.read().ok(); }, 4s));
}

TEST_F(RestingReplicas, AGapHealsFromThePeersWithinASecondOrTwo) {
  const std::vector<NodeName> replicas = world.replicas();
  world.link().divert = [&](const SharedBytes& file) { world.deliver(file, replicas[0]); };
  world.run_for(2s);
  world.network.faults.cut = {{replicas[0], replicas[2]}, {replicas[2], replicas[0]}};
  for (int second = 0; second < 8; ++second) {
    const Position head = world.plant().store().applied().position;
    world.run_for(2s);
    EXPECT_GE(world.office(replicas[2]).replica("s01")->store().position(), head) << second;
  }
}

}  // namespace
}  // namespace weir::office
