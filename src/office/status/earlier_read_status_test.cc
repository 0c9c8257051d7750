// With one replica stuck behind, the status must still say what a query gets.
#include "office/test_world.h"

namespace weir::office {
namespace {

// The chain is on o1, o2 and o3, and o2's disk is full.
class StatusBesideAStuckReplica : public testing::Test {
 protected:
  StatusBesideAStuckReplica() {
    world.run_for(2s);
    world.machine("o2").disk.faults.capacity_bytes = 1;
    world.run_for(2900ms);
  }

  // A replica that is cut off from a peer lacks the files that land there, and so can have two
  // gaps.
  void run_and_note() {
    for (int step = 0; step < 20; ++step) {
      world.run_for(5ms);
      for (const NodeName node : {"o1", "o3"}) {
        if (!world.is_up(node)) continue;
        const std::vector<Gap> gaps = world.office(node).replica("s01")->store().gaps();
        for (size_t later = 1; later < gaps.size(); ++later)
          second_gaps.insert(gaps[later].after.position + 1);
      }
    }
  }

  // Nobody reads meanwhile. Gives the furthest
  // position that any node has shown.
  Position watch_for(Duration length) {
    Position shown;
    for (Duration passed = 0s; passed < length; passed += 100ms, run_and_note()) {
      for (const NodeName& node : world.up()) {
        const ChainView chain = world.office(node).overview().chains.at(0);
        shown = std::max(shown, chain.applied);
        if (chain.report.state != ChainState::repairing) continue;
        const std::vector<GapReport>& gaps = chain.report.gaps;
        EXPECT_FALSE(gaps.empty()) << node << " after " << format_duration(passed);
        for (size_t later = 1; later < gaps.size(); ++later) {
          EXPECT_GT(gaps[later].first, gaps[later - 1].last + 1);
          EXPECT_TRUE(second_gaps.contains(gaps[later].first))
              << node << " after " << format_duration(passed);
        }
      }
    }
    return shown;
  }

  void expect_status_like_a_read_on(const NodeName& node) {
    Position shown = watch_for(10s);
    // Files that land here reach every replica, so only one gap may be left.
    world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o2"); };
    shown = std::max(shown, watch_for(3s));
    const ChainView chain = world.chain();
    const PinnedSource read = world.read_on(node).value();
    EXPECT_EQ(shown, read.snapshot->position());
    EXPECT_EQ(chain.applied, read.snapshot->position());
    EXPECT_EQ(chain.report.state, ChainState::repairing);
    EXPECT_EQ(chain.report.complete_through_ns, read.status.complete_through_ns);
    EXPECT_NEAR(to_seconds(chain.report.lag.value()), read.status.lag_s.value(), 2);
    ASSERT_EQ(chain.report.gaps.size(), 1);
    EXPECT_EQ(chain.report.gaps[0].first, chain.applied + 1);
  }

  World world{{}};
  std::set<Position> second_gaps;  // where those have begun that a replica has really had
};

TEST_F(StatusBesideAStuckReplica, IsCurrentWhileTheOtherTwoAre) {
  for (int step = 0; step < 50; ++step, world.run_for(100ms)) {
    const Position sent = world.plant().store().position();
    world.run_for(1s);
    const ChainView chain = world.chain();
    EXPECT_GE(chain.applied, sent);
    EXPECT_EQ(chain.report.state, ChainState::live);
  }
}

TEST_F(StatusBesideAStuckReplica, IsThatOfTheEarlierPointAfterADeath) {
  world.crash("o1");
  expect_status_like_a_read_on("o3");
}

TEST_F(StatusBesideAStuckReplica, IsCurrentThoughTheOtherTwoAreCutOffFromEachOther) {
  world.network.faults.cut = {{"o1", "o3"}, {"o3", "o1"}};
  world.link().divert = [&](const SharedBytes& file) {
    for (const char* node : {"o1", "o3"}) world.deliver(file, node);
  };
  world.run_for(15s);
  const Position sent = world.plant().store().position();
  EXPECT_GE(watch_for(1s), sent);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_GE(world.read_on("o1").value().snapshot->position(), sent);
}

TEST_F(StatusBesideAStuckReplica, IsLiveAsSoonAsItHasCaughtUp) {
  world.crash("o1");
  world.run_for(5s);
  world.machine("o2").disk.faults = {};
  const auto position_on = [&](const NodeName& node) {
    return world.office(node).replica("s01")->store().position();
  };
  ASSERT_TRUE(world.eventually([&] {
    watch_for(100ms);
    return position_on("o2") >= position_on("o3");
  }));
  const Position caught_up = position_on("o2");
  watch_for(500ms);
  EXPECT_EQ(world.chain().report.state, ChainState::live);
  EXPECT_GE(world.chain().applied, caught_up);
}

}  // namespace
}  // namespace weir::office
