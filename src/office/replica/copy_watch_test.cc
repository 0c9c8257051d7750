// What a chain has received and does not show may be the last copy. It must outlast moves, new
// disks and a lack of room.
#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

// s01 is on o1, o2 and o3.
class LastCopies : public LostPlant {
 protected:
  LastCopies()
      : LostPlant({.nodes = 5, .adjust = [](const NodeName& node, OfficeOptions& options) {
                     if (cramped().contains(node)) options.chain.store.held_bytes_max = 0;
                   }}) {
    halt_at_a_gap();
  }
  ~LastCopies() override { cramped().clear(); }

  // The nodes that have no room behind a gap, from their next start on.
  static std::set<NodeName>& cramped() {
    static std::set<NodeName> nodes;
    return nodes;
  }

  void restart_spares() {
    for (const NodeName node : {"o4", "o5"}) world.restart(node);
    world.run_for(3s);
  }

  bool is_drained(const NodeName& node) { return world.any().directory().is_retired(node); }
};

TEST_F(LastCopies, ANodeIsDrainedOnlyOnceItsSuccessorHasWhatItHeld) {
  lose_the_plant();
  const Landmarks held = ticks_on(world, "o1");
  cramped() = {"o4", "o5"};
  restart_spares();
  ASSERT_EQ(world.run("drain-node", {{"node", "o1"}}).status(), ok());
  world.run_for(15s);
  EXPECT_FALSE(is_drained("o1"));
  EXPECT_TRUE(has_alarm(world, "copies_missing"));

  cramped().clear();
  restart_spares();
  ASSERT_TRUE(world.scheduler.run_until([&] { return is_drained("o1"); }, 30s));
  EXPECT_TRUE(std::ranges::includes(ticks_on(world, std::ranges::max(world.replicas())), held));
}

TEST_F(LastCopies, AReplicaWithoutRoomForThemStaysGated) {
  lose_the_plant();
  cramped() = {"o1"};
  world.restart_from("o1", {});
  world.run_for(15s);
  EXPECT_EQ(world.read_on("o1").status(), ok());
  EXPECT_EQ(world.open_replicas(), 2);
  EXPECT_TRUE(has_alarm(world, "copies_missing"));

  cramped().clear();
  world.restart("o1");
  world.run_for(5s);
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  EXPECT_FALSE(has_alarm(world, "copies_missing"));
}

TEST_F(LastCopies, OneThatRunsOutOfRoomShowsAsGatedAgain) {
  // If it solved the chain itself, it would take each file by a hard link, and lack nothing.
  world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o2"); };
  world.machine("o1").disk.faults.full_under = "/data/c";  // its cache and its chains
  world.run_for(5s);
  lose_the_plant();
  EXPECT_TRUE(world.eventually([&] { return has_alarm(world, "copies_missing"); }));
  EXPECT_EQ(world.open_replicas(), 2);
  world.machine("o1").disk.faults = {};
  EXPECT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
}

TEST_F(LastCopies, OneThatWasAwayStaysGatedWhileAPeerIsDown) {
  world.crash("o2");
  world.network.isolate("o3");
  leave_the_end_to_o1_and_crash_it();
  world.run_for(3s);
  world.start("o2");
  world.run_for(20s);
  EXPECT_EQ(world.read().status(), ok());
  EXPECT_EQ(world.open_replicas(), 0);
  EXPECT_TRUE(has_alarm(world, "copies_missing"));

  world.start("o1");
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  world.restart_from("o1", {});
  world.run_for(10s);
  expect_that_a_ruling_shows_what_was_held();
}

TEST_F(LastCopies, ANodeThatReturnsAfterItsChainHasMovedHandsOverWhatOnlyItHas) {
  leave_the_end_to_o1_and_crash_it();
  world.run_for(5s);
  ASSERT_EQ(world.run("drain-node", {{"node", "o1"}}).status(), ok());
  ASSERT_TRUE(world.eventually([&] { return is_drained("o1"); }));
  world.start("o1");
  world.run_for(20s);
  world.crash("o1");
  expect_that_a_ruling_shows_what_was_held();
}

TEST_F(LastCopies, LiveSpansAcrossTwoHeldSealsAreNotCalledLeftOut) {
  const std::vector<SpanPtr> ticks = world.plant().history();
  world.run_for(20s);
  lose_the_plant();
  const auto closing = std::find_if(ticks.rbegin() + 2, ticks.rend(), [](const SpanPtr& tick) {
    return tick->header().closes_seal();
  });
  for (const NodeName node : {"o1", "o2", "o3"}) world.kill(node);
  const std::vector<storage::Stored> run{{.span = closing[0]}, {.span = closing[-1]}};
  ASSERT_EQ(storage::PoolFolder(world.machine("o1").disk, "/data/chains/s01/store").keep(run),
            ok());
  for (const NodeName node : {"o1", "o2", "o3"}) world.start(node);
  world.run_for(15s);
  EXPECT_FALSE(has_alarm(world, "spans_left_out"));
}

// Only a sealed span names the series that were new in the gap.
TEST_F(LastCopies, ASealedSpanIsCopiedThoughThePeersHaveItsTicks) {
  for (const NodeName node : {"o2", "o3"}) world.machine(node).disk.faults.full_under = "/era-0/";
  world.link().divert = [this](const SharedBytes& file) { world.deliver(file, "o1"); };
  world.network.tap = [](std::string_view channel, std::string& message) {
    if (channel == "office-live" || channel == "office-pieces") message.clear();
  };
  world.run_for(5s);
  lose_the_plant();
  world.restart("o1");
  world.network.tap = {};
  for (const NodeName node : {"o2", "o3"}) world.machine(node).disk.faults = {};
  const auto files_on = [&](const NodeName& node) {
    return world.office(node).replica("s01")->store().holdings().held_files;
  };
  world.run_for(5s);
  EXPECT_TRUE(world.eventually(
      [&] { return files_on("o2") == files_on("o1") && files_on("o3") == files_on("o1"); }));
}

}  // namespace
}  // namespace weir::office
