// While the office's clocks are right, no fast clock at a plant makes `complete_through` too late.
#include "office/cluster/state_file.h"
#include "office/test_world.h"

namespace weir::office {
namespace {

class FastPlant : public testing::Test {
 protected:
  FastPlant() {
    set_clock_ahead(5min);
    world.run_for(8s);
  }

  void set_clock_ahead(Duration by) { world.plant().machine().wall_origin_ns += by.count(); }
  int64_t true_ns() const { return fake::kWallOriginNs + world.scheduler.now().count(); }

  // Gives the time at which the link failed.
  int64_t halt_after_a_power_cut(Duration then_ahead) {
    world.link().loss = 1;
    world.run_for(100ms);
    const int64_t cut_ns = true_ns();
    world.run_for(40s);
    world.plant().stop();
    world.run_for(40s);
    world.start_plant("s01", std::vector(world.plant().history()));
    set_clock_ahead(then_ahead);
    world.run_for(1min);
    world.link().loss = 0;
    EXPECT_TRUE(world.reaches(ChainState::halted));
    world.run_for(5s);
    return cut_ns;
  }

  // Gives the time at which its last file was sent.
  int64_t drain_a_queue_at_a_new_disk() {
    std::vector<SharedBytes> queue;
    world.link().divert = [&](const SharedBytes& file) { queue.push_back(file); };
    world.run_for(5s);
    const std::vector<SharedBytes> first = queue;
    const int64_t sent_ns = true_ns();
    world.restart_from("o1", {});
    world.run_for(50s);
    deliver(first);
    return sent_ns;
  }

  void deliver(const std::vector<SharedBytes>& files) {
    for (const SharedBytes& file : files) {
      world.deliver(file);
      world.run_for(2ms);
    }
    world.run_for(3s);
  }

  int64_t drain_in_spurts_after_rebooting(const std::vector<NodeName>& names) {
    std::vector<SharedBytes> queue;
    world.link().divert = [&](const SharedBytes& file) { queue.push_back(file); };
    world.plant().stop();
    world.start_plant("s01", std::vector(world.plant().history()));
    set_clock_ahead(10min);
    world.run_for(5s);
    const size_t half = queue.size() / 2;
    const int64_t sent_ns = true_ns();
    for (const NodeName& name : names) reboot(name);
    world.run_for(50s);
    deliver(std::vector(queue.begin(), queue.begin() + half));
    world.run_for(2s);
    deliver(std::vector(queue.begin() + half, queue.begin() + 2 * half));
    return sent_ns + Duration(500ms).count();
  }

  // A boot parts a machine's two clocks.
  void reboot(const NodeName& name) {
    world.crash(name);
    world.machine(name).wall_origin_ns += Duration(300ms).count();
    world.start(name);
  }

  void expect_just_before(int64_t limit_ns) {
    for (const NodeName& name : world.replicas()) {
      const std::optional<int64_t> ns = world.read_on(name).value().status.shown_through_ns();
      EXPECT_LE(ns, limit_ns) << name;
      EXPECT_GE(ns, limit_ns - Duration(3s).count()) << name;
    }
  }

  World world{{.nodes = 3, .budget = kWithoutATail}};
};

TEST_F(FastPlant, ARestartAddsNoPowerCutThatFollowedTheGap) {
  const int64_t cut_ns = halt_after_a_power_cut(5min);
  world.restart("o2");
  world.run_for(8s);
  expect_just_before(cut_ns);
}

TEST_F(FastPlant, NorDoesAnUpgradeFromAReleaseThatSavedNoReckoning) {
  const int64_t cut_ns = halt_after_a_power_cut(5min);
  world.crash("o2");
  fake::Disk& disk = world.machine("o2").disk;
  for (const auto& [path, bytes] : disk.image()) {
    if (!path.ends_with(CompleteThrough::Saved::kFileName)) continue;
    CompleteThrough::Saved saved = load_state<CompleteThrough::Saved>(disk, path).value();
    saved.reckoning = {.elected_at = 0s};  // as a missing field is read
    ASSERT_EQ(save_state(disk, path, saved), ok());
  }
  world.start("o2");
  world.run_for(8s);
  expect_just_before(cut_ns);
}

TEST_F(FastPlant, NorDoesACatchUp) {
  const int64_t cut_ns = halt_after_a_power_cut(5min);
  const int64_t last_ns = cut_ns + Duration(10s).count();
  for (const SpanPtr& span : world.plant().history()) {
    if (span->header().last.wall_ns > last_ns + Duration(5min).count()) break;
    for (const NodeName& name : world.up())
      world.office(name).replica("s01")->store().offer(*span->bytes(), [](const auto&) {});
  }
  world.run_for(3s);
  expect_just_before(last_ns);
}

TEST_F(FastPlant, NorDoesANewDiskAfterTheClockWasSetRight) {
  const int64_t cut_ns = halt_after_a_power_cut(0s);
  world.restart_from("o2", {});
  world.run_for(10s);
  expect_just_before(cut_ns);
  world.restart("o2");
  world.run_for(8s);
  expect_just_before(cut_ns);
}

TEST_F(FastPlant, AReplicaWithoutABaselineTakesNoQueuedFileForANewOne) {
  expect_just_before(drain_a_queue_at_a_new_disk());
}

TEST_F(FastPlant, NorIfTheClockWentFastInThatQueue) {
  set_clock_ahead(5min);
  const int64_t sent_ns = drain_a_queue_at_a_new_disk();
  EXPECT_LE(world.read().value().status.shown_through_ns(), sent_ns);
  expect_just_before(sent_ns);
}

TEST_F(FastPlant, NorDoOfficeMachinesThatAreRebootedWhileANewLeadersFilesQueue) {
  for (const size_t rebooted : {1, 3}) {
    std::vector<SharedBytes> queue;
    world.link().divert = [&](const SharedBytes& file) { queue.push_back(file); };
    const int64_t lead_ns = world.plant().machine().wall_origin_ns - fake::kWallOriginNs;
    world.plant().stop();
    world.start_plant("s01", std::vector(world.plant().history()));
    set_clock_ahead(Duration(lead_ns) + (rebooted == 1 ? 5min : 20s));
    world.run_for(5s);
    const size_t early = queue.size();
    const int64_t sent_ns = true_ns();
    for (size_t node = 1; node <= rebooted; ++node) reboot(fmt::format("o{}", node));
    world.run_for(50s);
    deliver(std::vector(queue.begin(), queue.begin() + early));
    expect_just_before(sent_ns + Duration(500ms).count());

    world.link().divert = {};
    deliver(std::vector(queue.begin() + early, queue.end()));
    world.run_for(10s);
    expect_just_before(true_ns() + Duration(1s).count());
  }
}

TEST_F(FastPlant, NorDoesOneWhileThatQueueDrainsInSpurts) {
  expect_just_before(drain_in_spurts_after_rebooting({"o1"}));
}

TEST_F(FastPlant, NorDoAllThreeWhileItDrainsInSpurts) {
  expect_just_before(drain_in_spurts_after_rebooting({"o1", "o2", "o3"}));
}

TEST_F(FastPlant, ItsTimeGoesOnIfItComesBackFromABlackoutWithAnotherClock) {
  world.plant().stop();
  for (const NodeName& name : world.up()) world.crash(name);
  for (const NodeName name : {"o1", "o2", "o3"}) {
    world.machine(name).wall_origin_ns += Duration(500ms).count();  // as after a boot
    world.start(name);
  }
  world.start_plant("s01", std::vector(world.plant().history()));
  set_clock_ahead(4s);
  world.run_for(20s);
  expect_just_before(true_ns() + Duration(500ms).count());
}

}  // namespace
}  // namespace weir::office
