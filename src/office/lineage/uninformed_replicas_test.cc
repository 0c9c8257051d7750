// A replica on an empty or old disk opens before it has copied what its peers hold behind a gap.
// A ruling must not take what it does not know for a fact.
#include "office/lineage/test_forgotten_history.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

// As on a busy machine, no span is copied from a peer meanwhile, nor any head unless `but_heads`.
void hold_back_copies(World& world, bool but_heads) {
  world.empty_caches();
  world.network.tap = [but_heads](std::string_view channel, std::string& message) {
    const bool is_of_a_pool =
        channel == "office-imports" &&
        (message.front() == PoolFile::kId || (message.front() == PoolSurvey::kId && !but_heads));
    if (is_of_a_pool || channel == "spans") message.clear();
  };
}

const SourceRecord& record_of(World& world) { return world.any().directory().sources.at("s01"); }

class UninformedReplicas : public ForgottenHistory {
 protected:
  fake::Disk::Image image_with_chains_from_the_gap(const NodeName& node) {
    fake::Disk::Image image = image_without_chains(node);
    std::ranges::copy_if(disk_in_the_gap, std::inserter(image, image.end()),
                         [](const auto& file) { return file.first.starts_with("/data/chains/"); });
    return image;
  }

  // o1 and o2 then have what the chain shows, and only o3 has the spans behind the gap.
  void set_two_back_during_the_fork(bool knowing_the_heads) {
    ASSERT_TRUE(world.reaches(ChainState::forked));
    go_unheard_for(1s);
    world.link().loss = 1;
    hold_back_copies(world, knowing_the_heads);
    for (const NodeName node : {"o1", "o2"}) {
      world.restart_from(node, image_with_chains_from_the_gap(node));
      world.run_for(5s);
    }
    world.link().loss = 0;
    world.run_for(10s);
  }
};

TEST_F(UninformedReplicas, HoldUpARulingThatWouldGiveUpAGapWhichThePlantHas) {
  restore_the_plant();
  set_two_back_during_the_fork(true);
  ASSERT_THAT(message_of(rule("new-lineage", "old-gap")), HasSubstr("has yet to copy"));
  world.network.tap = {};
  expect_that_the_advice_loses_nothing();
}

TEST_F(UninformedReplicas, WithNoRoomToCopyTheyDoNotHideThatThePlantHasTheGap) {
  restore_the_plant();
  set_two_back_during_the_fork(true);
  for (const NodeName node : {"o1", "o2"}) world.machine(node).disk.faults.full_under = "/pool/";
  world.network.tap = {};
  world.run_for(10s);
  ASSERT_FALSE(world.office("o1").replica("s01")->report().chain.successor->plant_has_gap);
  EXPECT_THAT(message_of(rule("new-lineage", "old-gap")), HasSubstr("needless-loss"));
}

TEST_F(UninformedReplicas, TheirRulingIsDroppedIfAPeerComesBackInTimeToShowARisk) {
  restore_the_plant();
  set_two_back_during_the_fork(true);
  world.link().loss = 1;
  world.network.isolate("o3");
  world.network.tap = {};
  world.run_for(10s);
  OfficeCommand ruling{.verb = "new-lineage", .arguments = kRuling};
  ruling.arguments["accept"] = "old-gap,absent-replica";
  world.office("o1").run(ruling, [](const auto& outcome) { EXPECT_EQ(outcome.status(), ok()); });
  const auto is_pending = [&] { return record_of(world).pending_break.has_value(); };
  world.scheduler.run_until(is_pending, 5s);
  ASSERT_TRUE(is_pending());
  // The break waits for this one, and o3 is heard meanwhile.
  world.machine(world.office("o1").overview().leader == "o1" ? "o2" : "o1").pause_for(900ms);
  world.network.faults.cut.clear();
  world.link().loss = 0;
  world.run_for(10s);
  EXPECT_FALSE(is_pending());
  ASSERT_THAT(record_of(world).breaks, testing::IsEmpty());
  expect_that_the_advice_loses_nothing();
}

TEST_F(UninformedReplicas, DoNotLeaveOutAnOldHistoryThatTheyHaveYetToHearOf) {
  world.start_plant("s01");
  set_two_back_during_the_fork(false);
  // Only those two have then heard the new plant since their start.
  go_unheard_for(1s);
  world.link().loss = 1;
  world.empty_caches();
  world.restart("o3");
  world.run_for(10s);
  ASSERT_THAT(message_of(rule("new-lineage")), HasSubstr("has yet to copy"));
  world.network.tap = {};
  world.link().loss = 0;
  expect_that_the_advice_keeps_what_is_held();
}

// The new plant's spans then take the positions of the held ones in its store.
class EmptiedInTurn : public UninformedReplicas {
 protected:
  void empty_and_hear_the_plant_first(const NodeName& node) {
    world.empty_caches();
    world.link().divert = [this, node](const SharedBytes& file) { world.deliver(file, node); };
    world.network.isolate(node);
    world.restart_from(node, image_with_chains_from_the_gap(node));
    world.run_for(5s);
    world.link().divert = {};
    hold_back_copies(world, true);
    world.network.faults.cut.clear();
    ASSERT_TRUE(world.eventually([&] { return state_on(node) == ReplicaState::open; }));
    world.run_for(5s);
    // Its peers also lack what it alone has heard of the new plant. All three answer reads.
    EXPECT_EQ(world.open_replicas(), 0);
    for (const NodeName& one : world.up()) EXPECT_EQ(state_on(one), ReplicaState::open);
    world.network.tap = {};
    ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  }

  ReplicaState state_on(const NodeName& node) {
    const Replica* replica = world.office(node).replica("s01");
    return replica != nullptr ? replica->report().state : ReplicaState::gated;
  }
};

TEST_F(EmptiedInTurn, AllThreeLoseNothingIfEachIsGivenTimeUntilItShowsAsOpen) {
  restore_the_plant();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  for (const NodeName node : {"o1", "o2", "o3"}) empty_and_hear_the_plant_first(node);
  expect_that_the_advice_loses_nothing();
}

TEST_F(EmptiedInTurn, TwoKnowWhichHistoryIsTheOldOnceTheThirdHasDied) {
  restore_the_plant();
  ASSERT_TRUE(world.reaches(ChainState::forked));
  for (const NodeName node : {"o1", "o2"}) empty_and_hear_the_plant_first(node);
  world.crash("o3");
  expect_that_the_advice_loses_nothing("absent-replica");
}

TEST_F(EmptiedInTurn, OneShowsAsGatedUntilItHasWhatIsHeldThoughThereIsNoFork) {
  hold_back_copies(world, true);
  world.restart_from("o1", image_with_chains_from_the_gap("o1"));
  world.run_for(10s);
  EXPECT_EQ(world.read_on("o1").status(), ok());
  EXPECT_EQ(world.open_replicas(), 2);
  world.network.tap = {};
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  EXPECT_EQ(world.office("o1").replica("s01")->store().holdings().held_files,
            world.office("o2").replica("s01")->store().holdings().held_files);
}

TEST(UninformedReplica, GivesUpNothingThatItsPeersHoldBehindALostRange) {
  World world({.nodes = 3, .plant_retention = 1s});
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(200s);
  const fake::Disk::Image old_disk = world.machine("o1").disk.image();
  world.link().loss = 0;
  world.run_for(100s);
  const Position held = world.office("o2").replica("s01")->store().first_held_seal().value();
  ASSERT_GT(world.plant().store().floor().position, held);

  hold_back_copies(world, true);
  world.restart_from("o1", old_disk);
  world.run_for(40s);
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  world.network.tap = {};
  ASSERT_TRUE(world.catches_up());
  EXPECT_EQ(world.read().value().snapshot->breaks().at(0).facts.new_after, held);
}

}  // namespace
}  // namespace weir::office
