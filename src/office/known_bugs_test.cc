// Known issues of the office. In each test, the check that the bug fails is expected to fail.
#include <gtest/gtest-spi.h>

#include "office/test_world.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

// The spans have crossed the diode, but only a repeat brings them again.
TEST(KnownBug, LiveSpansThatComeWhileMergesAreFarBehindAreDropped) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.held_live_bytes_max = 1000;
               }});
  ASSERT_TRUE(world.catches_up());
  for (const NodeName& node : world.up()) {
    const storage::Lanes lanes("s01", Priority::bulk);
    for (const Lane& lane : {lanes.seal, lanes.overdue_seal}) world.machine(node).block(lane, 10s);
  }
  const auto is_refused = [&] {
    return std::ranges::count(world.alarm_codes(), "span_refused") > 0 &&
           world.chain().applied < world.plant().store().applied().position - 4;
  };
  ASSERT_TRUE(world.eventually(is_refused, 9s));
  const Position crossed = world.plant().store().applied().position - 2;
  world.link().loss = 1;
  const auto shows_it = [&] { return world.read().value().snapshot->position() >= crossed; };
  const bool is_kept = world.eventually(shows_it, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
  world.link().loss = 0;
  EXPECT_TRUE(world.eventually(shows_it));
}

// The diode goes to another node once one says that it is cut off. This one's reports still pass.
TEST(KnownBug, ALandingNodeThatCannotPassFilesOnStallsItsChain) {
  World world({});
  ASSERT_TRUE(world.catches_up());
  const std::vector<NodeName> replicas = world.replicas();
  std::vector<NodeName> others = world.up();
  std::erase_if(others,
                [&](const NodeName& node) { return std::ranges::count(replicas, node) > 0; });
  bool has_failed_over = false;
  world.network.tap = [&](std::string_view channel, std::string& message) {
    if (!has_failed_over && (channel == kLiveChannel || channel == kBulkChannel)) message.clear();
  };
  world.link().divert = [&](const SharedBytes& file) {
    if (has_failed_over) return world.deliver(file, others[1]);
    world.office(others[0]).take_file(file, [&](const Result<Receipt>& receipt) {
      has_failed_over |= !receipt.ok() || receipt->cut_off;
    });
  };
  world.run_for(1s);
  const Position saved = world.plant().store().applied().position;
  const auto shows_it = [&] { return world.read().value().snapshot->position() >= saved; };
  const bool has_arrived = world.eventually(shows_it, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_arrived), "has_arrived");
  has_failed_over = true;
  EXPECT_TRUE(world.eventually(shows_it));
}

TEST(KnownBug, ADeathBesideAStuckReplicaStopsReadsIfTheThirdHasJustRestarted) {
  World world({});
  world.run_for(2s);
  world.machine("o2").disk.faults.capacity_bytes = 1;
  world.run_for(2s);
  world.restart("o3");
  const auto is_open = [&] {
    const Replica* replica = world.office("o3").replica("s01");
    return replica != nullptr && replica->report().state == ReplicaState::open;
  };
  world.scheduler.run_until(is_open, 10s);
  ASSERT_TRUE(is_open());
  world.crash("o1");
  world.run_for(5s);
  const bool answers = world.read().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "");
}

TEST(KnownBug, ADeathBesideAReplicaThatIsStuckForLongerThanTheRetentionStopsReads) {
  World world({.adjust = [](const NodeName&, OfficeOptions& options) {
    options.chain.store.retention = 5s;
  }});
  world.run_for(3s);
  world.machine("o2").disk.faults.capacity_bytes = 1;
  world.run_for(40s);
  ASSERT_TRUE(world.read().ok());
  world.crash("o1");
  world.run_for(5s);
  const bool answers = world.read().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "");
}

// The middle one cannot tell that it has not once confirmed all that the furthest has.
TEST(KnownBug, ARestartOnThreeFullDisksStopsReads) {
  World world({});
  for (const char* node : {"o1", "o2", "o3"}) {
    world.run_for(2s);
    world.machine(node).disk.faults.capacity_bytes = 1;
  }
  world.run_for(2s);
  ASSERT_TRUE(world.read().ok());
  for (const char* node : {"o1", "o2", "o3"}) world.restart(node);
  world.run_for(10s);
  const bool answers = world.read().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(answers), "");
  for (const char* node : {"o2", "o3"}) world.machine(node).disk.faults = {};
  EXPECT_TRUE(world.eventually([&] { return world.read().ok(); }));
}

}  // namespace
}  // namespace weir::office
