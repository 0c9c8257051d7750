// What a chain that cannot catch up may cost its node, and what a failing disk may not.
#include <boost/locale/encoding_utf.hpp>

#include "office/test_world.h"
#include "store/test_node.h"
#include "store/write/store_context.h"

namespace weir::office {
namespace {

size_t files_in(World& world, const NodeName& node, const std::string& folder) {
  return std::ranges::count_if(world.machine(node).disk.image(),
                               [&](const auto& file) { return file.first.starts_with(folder); });
}

// s01 stops at a gap that the plant no longer sends, and can hold only a few spans beyond it.
void halt_s01(World& world) {
  world.run_for(3s);
  world.link().loss = 1;
  world.run_for(60s);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::halted));
}

const OfficeOptions kLittleHeld{
    .chain = {.store = {.held_bytes_max = 10'000, .held_live_bytes_max = 10'000}}};

TEST(Inlet, AHaltedChainKeepsNoMoreThanItHoldsAndThePlantsWindow) {
  World world({.nodes = 3, .office = kLittleHeld, .budget = kWithoutATail});
  halt_s01(world);
  world.run_for(1min);
  const size_t kept = files_in(world, "o1", "/data/chains/s01/window");
  world.run_for(1min);
  EXPECT_LE(files_in(world, "o1", "/data/chains/s01/window"), kept + 3);
}

TEST(Inlet, AHaltedChainDoesNotKeepAnotherFromCompacting) {
  World world(
      {.nodes = 3, .sources = {"s01", "s02"}, .office = kLittleHeld, .budget = kWithoutATail});
  halt_s01(world);
  const size_t files = files_in(world, "o1", "/data/chains/s02/store");
  world.run_for(2min);  // 120 seals
  EXPECT_LT(files_in(world, "o1", "/data/chains/s02/store"), files + 60);
}

TEST(Inlet, APeerWithAFullDiskDoesNotKeepAReplicaFromCompacting) {
  World world({.nodes = 3});
  world.run_for(3s);
  world.machine("o3").disk.faults.capacity_bytes = 1;
  world.run_for(2min);
  EXPECT_LT(files_in(world, "o1", "/data/chains/s01/store"), 60);
}

TEST(Inlet, LiveSpansThatComeWhileSealingIsFarBehindAreNotLost) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.held_live_bytes_max = 1000;
               }});
  ASSERT_TRUE(world.catches_up());
  for (const NodeName& node : world.up()) {
    const storage::Lanes lanes("s01", Priority::bulk);
    for (const Lane& lane : {lanes.seal, lanes.overdue_seal}) world.machine(node).block(lane, 10s);
    for (const Lane& lane : lanes.install) world.machine(node).block(lane, 10s);
  }
  const auto is_refused = [&] {
    return std::ranges::count(world.alarm_codes(), "span_refused") > 0 &&
           world.chain().applied < world.plant().store().applied().position - 4;
  };
  ASSERT_TRUE(world.eventually(is_refused, 9s));
  const Position crossed = world.plant().store().applied().position - 2;
  world.link().loss = 1;
  const auto shows_it = [&] { return world.read().value().snapshot->position() >= crossed; };
  EXPECT_TRUE(world.eventually(shows_it, 15s));
}

// A second sync would succeed, and write nothing.
TEST(Inlet, AFileWhoseSyncHasFailedIsWrittenAnew) {
  for (const bool restarts : {false, true}) {
    World world({.nodes = 1});
    world.run_for(3s);
    world.link().loss = 1;
    world.run_for(10s);
    fake::Machine& machine = world.machine("o1");
    machine.disk.faults.sync_failure = 1;
    world.link().loss = 0;
    world.run_for(6s);
    machine.disk.faults = {};
    if (restarts) world.kill("o1");
    if (restarts) world.start("o1");
    world.run_for(2 * kSmallBudget.catch_up);
    world.link().loss = 1;
    world.run_for(3s);
    const Position shown = world.read().value().snapshot->position();
    ASSERT_GT(shown, Position{200});
    world.restart("o1");
    world.run_for(1s);
    const SnapshotPtr after = world.read().value().snapshot;
    EXPECT_EQ(after->position(), shown);
    EXPECT_EQ(test_store::read_table(*after, {{0}}).status(), ok());
  }
}

TEST(Inlet, ARefusedSpanBringsNothingThatJsonCannotHold) {
  World world({});
  world.plant().stop();
  TestPlant odd(world.network, "odd", "s\xff", kSmallBudget, [](const SharedBytes&) {});
  world.run_for(2s);
  world.start_plant("s01", odd.history());
  world.run_for(10s);

  const std::vector<ChainAlarm> alarms = world.chain("s01").report.alarms;
  const auto refusal = std::ranges::find(alarms, "span_refused",
                                         [](const ChainAlarm& one) { return one.alarm.code; });
  ASSERT_NE(refusal, alarms.end());
  EXPECT_EQ(refusal->alarm.message, boost::locale::conv::utf_to_utf<char>(refusal->alarm.message));
}

}  // namespace
}  // namespace weir::office
