// Retention across the replicas of a chain.
#include <absl/strings/match.h>

#include "office/test_world.h"
#include "store/test_chain.h"
#include "store/upkeep/retention_control.h"

namespace weir::office {
namespace {

Position floor_on(World& world, const NodeName& node) {
  return world.office(node).replica("s01")->store().floor().position;
}

TEST(Retention, AMistypedSettingErasesNothingUntilMostNodesHaveItAndItIsConfirmed) {
  std::set<NodeName> brief{"o1"};
  World world({.nodes = 3, .adjust = [&](const NodeName& node, OfficeOptions& options) {
                 if (brief.contains(node)) options.chain.store.retention = 5s;
               }});
  world.run_for(3s);
  world.crash("o2");
  world.run_for(40s);
  world.start("o2");
  ASSERT_TRUE(world.eventually([&] { return world.read_on("o2").ok(); }));
  for (const NodeName& node : world.replicas()) EXPECT_EQ(floor_on(world, node), Position{});
  EXPECT_THAT(world.alarm_codes(), testing::Contains("retention_differs"));

  brief = {"o1", "o2", "o3"};
  for (const char* node : {"o2", "o3", "o1"}) {
    world.restart(node);
    world.run_for(5s);
  }
  for (const NodeName& node : world.replicas()) EXPECT_EQ(floor_on(world, node), Position{});
  EXPECT_THAT(world.alarm_codes(), testing::Contains("retention_unconfirmed"));

  world.crash("o3");
  ASSERT_EQ(world.office("o1").replica("s01")->store().retention_control().confirm({5s}), ok());
  world.run_for(5s);
  world.start("o3");
  world.run_for(10s);
  for (const NodeName& node : world.replicas()) EXPECT_GT(floor_on(world, node), Position{});
  EXPECT_THAT(world.alarm_codes(), testing::IsEmpty());
}

// The office keeps rows for 5 s, and the settings of `nodes` give s02, which is not enrolled,
// `keep`.
World::Options with_a_stray_retention(std::set<NodeName> nodes, Duration keep, size_t count = 3) {
  return {.nodes = count,
          .adjust = [nodes = std::move(nodes), keep](const NodeName& node, OfficeOptions& options) {
            options.chain.store.retention = 5s;
            if (nodes.contains(node)) options.chains["s02"].store.retention = keep;
          }};
}

bool names_the_stray_retention(World& world) {
  return std::ranges::any_of(world.any().own_alarms(), [](const auto& raised) {
    return absl::StrContains(raised.second.message, "sources.s02.retention");
  });
}

size_t rows_on(World& world, const NodeName& node) {
  return test_store::table_of(world.read_on(node).value().snapshot).size();
}

TEST(Retention, OneForANameThatNoSourceHasErasesNothingUntilThatIsEnrolled) {
  for (const size_t nodes : {1, 3}) {
    World world(with_a_stray_retention({"o1", "o2", "o3"}, 24h, nodes));
    world.run_for(30s);
    const size_t saved = test_store::table_of(world.plant().store().snapshot()).size();
    world.run_for(1s);
    for (const NodeName& node : world.up()) {
      EXPECT_EQ(floor_on(world, node), Position{});
      EXPECT_GE(rows_on(world, node), saved);
    }
    EXPECT_TRUE(names_the_stray_retention(world));

    ASSERT_EQ(world.run("enrol", {{"source", "s02"}, {"key", World::key_of("s02")}}).status(),
              ok());
    world.run_for(10s);
    for (const NodeName& node : world.up()) EXPECT_GT(floor_on(world, node), Position{});
    EXPECT_FALSE(names_the_stray_retention(world));
  }
}

TEST(Retention, SuchAOneHoldsNothingBackIfItIsShorterOrOnOneNodeOfThree) {
  for (const World::Options& options :
       {with_a_stray_retention({"o1", "o2", "o3"}, 2s), with_a_stray_retention({"o1"}, 24h)}) {
    World world(options);
    world.run_for(30s);
    const size_t saved = test_store::table_of(world.plant().store().snapshot()).size();
    for (const NodeName& node : world.up()) EXPECT_LT(rows_on(world, node), saved / 2);
    EXPECT_TRUE(names_the_stray_retention(world));
  }
}

void fill_disk(World& world, const NodeName& name) {
  fake::Disk& disk = world.machine(name).disk;
  disk.faults.capacity_bytes = disk.used_bytes();
}

// No file can grow, and what is freed gives no room: as when root has used its reserved blocks.
void overfill_disk(World& world, const NodeName& name) {
  world.machine(name).disk.faults.capacity_bytes = 1;
}

TEST(Retention, TheRowsOfAFullOfficeGoOnAgeingAndNoneGoesEarly) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = 20s;
               }});
  world.run_for(10s);
  for (const NodeName& name : world.up()) fill_disk(world, name);
  for (int second = 0; second < 40; ++second) {
    world.run_for(1s);
    const Duration now = world.plant().store().applied().log_time;
    const Boundary floor = world.office("o1").replica("s01")->store().floor();
    ASSERT_TRUE(floor.position == Position{} || now - floor.log_time >= 20s) << second;
  }
  for (const NodeName& name : world.up()) EXPECT_GT(floor_on(world, name), Position{});
}

TEST(Retention, TheRowsOfAFullOfficeAgeAlsoIfSomethingElseTakesTheRoomThatIsFreed) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = 20s;
               }});
  world.run_for(10s);
  const Position sealed = world.office("o1").replica("s01")->store().sealed().position;
  // The chain halts, so its store writes nothing that could fail.
  world.link().loss = 1;
  world.run_for(60s);
  for (const NodeName& name : world.up()) {
    fake::Disk& disk = world.machine(name).disk;
    ASSERT_EQ(publish_file(disk, "/other", std::string(20 << 20, 'x')), ok());
    disk.faults.capacity_bytes = disk.used_bytes() + (900 << 10);
  }
  world.link().loss = 0;
  world.run_for(10s);
  for (const NodeName& name : world.up()) EXPECT_GE(floor_on(world, name), sealed);
}

TEST(Retention, WhatExpiresWhileAllDisksAreFullStaysGoneUnderALongerOne) {
  Duration keep = 20s;
  World world({.nodes = 3, .adjust = [&](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = keep;
               }});
  const auto rows = [&] { return test_store::table_of(world.read().value().snapshot).size(); };
  world.run_for(15s);
  // So not even the ledger can be written, and the rows stay in their files.
  for (const NodeName& name : world.up()) overfill_disk(world, name);
  world.run_for(2s);
  const size_t all = rows();
  world.run_for(10s);
  const size_t left = rows();
  ASSERT_LT(left, all);
  keep = 720h;
  for (const NodeName& node : world.up()) world.restart(node);
  ASSERT_TRUE(world.eventually([&] { return world.read().ok(); })) << world.read().status();
  EXPECT_LE(rows(), left);
}

void hang_disk(World& world, const NodeName& node, Duration length = 20s) {
  for (const char* lane : {"store-files", "office-directory"})
    world.machine(node).block(Lane(lane), length);
}

// Until `node` has just taken a higher floor.
bool floor_rises_on(World& world, const NodeName& node) {
  const RetentionControl& control = world.office(node).replica("s01")->store().retention_control();
  const std::vector<HiddenRows> before(control.hidden().begin(), control.hidden().end());
  return world.scheduler.run_until([&] { return control.hidden() != before; }, 5s);
}

TEST(Retention, TwoDisksThatHangJustAsAFileExpiresStopNoRead) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = 10s;
               }});
  world.run_for(15s);
  for (const char* name : {"o2", "o3"}) hang_disk(world, name);
  ASSERT_TRUE(floor_rises_on(world, "o1"));
  for (int second = 0; second < 6; ++second) {
    EXPECT_EQ(world.read_on("o1").status(), ok());
    world.run_for(1s);
  }
  world.run_for(15s);
  EXPECT_EQ(world.read_on("o1").status(), ok());
}

TEST(Retention, ADeathBesideADiskThatHangsStopsNoReadAndBringsNoRowBack) {
  Duration keep = 20s;
  World world({.nodes = 3, .adjust = [&](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = keep;
               }});
  world.run_for(25s);
  hang_disk(world, "o3", 1min);
  world.run_for(5s);
  world.plant().stop();
  world.run_for(3s);
  const auto saved_on = [&](const NodeName& node) {
    const Directory copy = DirectoryCopy::load(world.machine(node).disk, "/data", {}).value();
    return copy.sources.at("s01").retention.value().hidden;
  };
  ASSERT_FALSE(storage::covers(saved_on("o3"), saved_on("o1")));
  const size_t left = rows_on(world, "o2");
  world.crash("o2");
  world.run_for(5s);
  ASSERT_EQ(world.read_on("o1").status(), ok());
  EXPECT_EQ(rows_on(world, "o1"), left);

  keep = 720h;
  for (const char* node : {"o1", "o2", "o3"}) world.restart(node);
  ASSERT_TRUE(world.eventually([&] { return world.open_replicas() == 3; }));
  world.crash("o1");
  world.run_for(5s);
  EXPECT_EQ(rows_on(world, "o3"), left);
}

TEST(Retention, ADeathJustAsAFileExpiresBesideADiskThatHangsStopsNoRead) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = 20s;
               }});
  world.run_for(25s);
  hang_disk(world, "o3");
  world.run_for(5s);
  ASSERT_TRUE(floor_rises_on(world, "o1"));
  world.crash("o2");
  world.run_for(5s);
  EXPECT_EQ(world.read_on("o1").status(), ok());
}

TEST(Retention, AShorterOneIsConfirmedWhileTwoKeepersAreFull) {
  World world({.nodes = 3});
  world.run_for(5s);
  for (const char* name : {"o1", "o2"}) fill_disk(world, name);
  for (int command = 0; command < 5; ++command) {
    world.run_for(5s);
    EXPECT_EQ(world.run("retention", {{"change", "s01 erases 1 row"}}).status(), ok());
  }
}

// Until it is in force on o1, and on no other node for longer.
void confirm(World& world, Duration keep) {
  ASSERT_EQ(world.office("o1").replica("s01")->store().retention_control().confirm({keep}), ok());
  ASSERT_TRUE(floor_rises_on(world, "o1"));
}

TEST(Retention, NothingExpiresWithoutAClerkAndNothingComesBack) {
  World world({.sources = {"s01", "s02"}, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = 5s;
               }});
  const auto floor = [&] { return world.office("o4").replica("s02")->store().floor().position; };
  world.run_for(15s);
  std::vector<NodeName> others = world.up();
  for (const NodeName& node : world.replicas("s02")) std::erase(others, node);
  for (const NodeName& node : others) world.crash(node);
  world.run_for(5s);
  const Position before = floor();
  ASSERT_GT(before, Position{});
  for (const NodeName& node : world.replicas("s02")) world.restart(node);
  world.run_for(15s);
  EXPECT_EQ(floor(), before);
  for (const NodeName& node : others) world.start(node);
  EXPECT_TRUE(world.eventually([&] { return floor() > before && world.read("s02").ok(); }));
}

TEST(Retention, ABoardThatFloorsHaveFilledIsTrimmedAndStillGivesTheDirectoryBack) {
  // Each record then has some tens of kB.
  const std::vector<RetentionRule> rules{{std::string(30'000, 'x') + " *", 2s}};
  for (const size_t nodes : {1, 3}) {
    World world({.nodes = nodes, .adjust = [&](const NodeName&, OfficeOptions& options) {
                   options.chain.store.retention_rules = rules;
                   options.patch_bytes_max = 200'000;
                 }});
    world.run_for(70s);
    size_t log_bytes = 0;
    for (const auto& [path, bytes] : world.machine("o1").disk.image()) {
      if (absl::StrContains(path, "board/")) log_bytes += bytes.size();
    }
    const auto version = [&] {
      return world.office("o1")
          .directory()
          .sources.at("s01")
          .retention.value_or(RetentionRecord{})
          .version;
    };
    const uint64_t before = version();
    ASSERT_GT(before * 60'000, 3 << 20);
    EXPECT_GT(log_bytes, 0);
    EXPECT_LT(log_bytes, 2'500'000);

    for (const NodeName& node : world.up()) {
      world.machine(node).disk.flip_bit("/data/directory", 999);
      world.restart(node);
    }
    if (nodes > 1) world.restart_from("o2", {});
    EXPECT_TRUE(world.eventually([&] { return version() > before + 3 && world.read().ok(); }))
        << nodes;
  }
}

TEST(Retention, NoReplicaShowsRowsThatAnotherHasJustLeftOut) {
  Duration keep{};
  World world({.nodes = 3, .adjust = [&](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = keep;
               }});
  world.run_for(15s);
  world.plant().idle = true;
  keep = 5s;
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(5s);
  const size_t all = rows_on(world, "o2");
  confirm(world, keep);
  const size_t left = rows_on(world, "o1");
  EXPECT_LT(left, all);
  EXPECT_EQ(rows_on(world, "o2"), left);
  EXPECT_EQ(rows_on(world, "o3"), left);
}

Position lowest_shown_on(World& world, const NodeName& node) {
  Position lowest{UINT64_MAX};
  for (const auto& [key, row] : test_store::table_of(world.read_on(node).value().snapshot)) {
    lowest = std::min(lowest, row.position);
  }
  return lowest;
}

// Reports take a tick or more, and only o1 hides single seals.
TEST(Retention, NoReadShowsARowThatAnEarlierOneLeftOutThoughReplicasCompactedDifferently) {
  Duration keep{};
  World world({.nodes = 3, .adjust = [&](const NodeName& node, OfficeOptions& options) {
                 options.chain.store.retention = keep;
                 options.chain.store.compact = node != "o1";
                 options.chain.store.share_compaction = false;
               }});
  world.run_for(60s);
  keep = 50s;
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(5s);
  ASSERT_EQ(world.office("o1").replica("s01")->store().retention_control().confirm({keep}), ok());
  Position first;
  for (int step = 0; step < 600; ++step) {
    const NodeName node = fmt::format("o{}", 1 + step % 3);
    const Position lowest = lowest_shown_on(world, node);
    ASSERT_GE(lowest, std::exchange(first, lowest)) << step;
    world.run_for(20ms);
  }
  EXPECT_GT(floor_on(world, "o1"), Position{});
}

// o1 and o3 never speak, and no report is due. So o2 must note it in one read and tell in the next.
TEST(Retention, WhatAReadLeftOutReachesTheThirdReplicaThroughItsWitness) {
  Duration keep{};
  World world({.nodes = 3, .adjust = [&](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = keep;
               }});
  world.run_for(30s);
  keep = 10s;
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(5s);
  const Position before = lowest_shown_on(world, "o3");
  world.network.isolate("o3");
  confirm(world, keep);
  const Position first = lowest_shown_on(world, "o1");
  ASSERT_GT(first, before);
  world.network.faults.cut.clear();
  world.network.isolate("o1");
  EXPECT_GE(lowest_shown_on(world, "o3"), first);
}

// Only the dead replica has the floor on its disk, and the one that had it in memory has restarted.
TEST(Retention, WhatAReadLeftOutReachesAGateThroughTheWitnesses) {
  Duration keep{};
  World world({.sources = {"s01", "s02"}, .adjust = [&](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = keep;
               }});
  const auto control = [&](const NodeName& node) -> RetentionControl& {
    return world.office(node).replica("s02")->store().retention_control();
  };
  world.run_for(30s);
  keep = 10s;
  for (const NodeName& node : world.up()) world.restart(node);
  world.run_for(5s);
  for (const char* node : {"o5", "o6"})
    world.machine(node).disk.faults.full_under = "/data/directory";
  world.network.isolate("o6");
  ASSERT_EQ(control("o4").confirm({keep}), ok());
  world.plant("s02").stop();
  ASSERT_TRUE(world.eventually([&] { return !control("o4").hidden().empty(); }));
  const std::vector<HiddenRows> floors = control("o4").hidden();
  ASSERT_TRUE(world.eventually([&] { return world.read("s02").ok(); }));
  world.crash("o4");
  world.restart("o5");
  world.network.faults.cut.clear();
  ASSERT_TRUE(world.eventually([&] { return world.read("s02").ok(); }));
  for (const char* node : {"o5", "o6"})
    EXPECT_TRUE(storage::covers(control(node).hidden(), floors));
}

TEST(Retention, AnOddSettingAndOneCutLinkStopNoRead) {
  bool has_typo = false;
  World world({.nodes = 3, .adjust = [&](const NodeName& name, OfficeOptions& options) {
                 options.chain.store.retention = has_typo && name == "o1" ? 720h : Duration(6s);
               }});
  world.run_for(15s);
  has_typo = true;
  world.restart("o1");
  world.run_for(5s);
  ASSERT_EQ(world.read_on("o3").status(), ok());
  world.network.faults.cut = {{"o1", "o2"}, {"o2", "o1"}};
  world.run_for(10s);
  Position floor;
  for (int round = 0; round < 3; ++round) {
    for (const NodeName& node : world.up()) ASSERT_EQ(world.read_on(node).status(), ok()) << node;
    const Position before = std::exchange(floor, floor_on(world, "o3"));
    EXPECT_GT(floor, before);
    world.run_for(10s);
  }
}

TEST(Retention, TwoReplicasThatAreStuckBehindItDoNotOutvoteTheThird) {
  World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                 options.chain.store.retention = 20s;
               }});
  world.run_for(3s);
  for (const char* name : {"o1", "o2"}) overfill_disk(world, name);
  for (int second = 0; second < 60; ++second) {
    world.run_for(1s);
    ASSERT_EQ(world.open_replicas(), 3) << second;
  }
  // No floor passes what a majority has.
  EXPECT_EQ(floor_on(world, "o3"), world.office("o1").replica("s01")->store().sealed().position);
  EXPECT_TRUE(world.eventually([&] { return world.read_on("o1").ok(); }));
}

TEST(Retention, ReplicasThatFellBehindItCatchUpOnceTheyCan) {
  for (const std::vector<NodeName>& behind : {std::vector<NodeName>{"o1"}, {"o1", "o2"}}) {
    World world({.nodes = 3, .adjust = [](const NodeName&, OfficeOptions& options) {
                   options.chain.store.retention = 20s;
                 }});
    world.run_for(3s);
    for (const NodeName& node : behind) overfill_disk(world, node);
    world.run_for(60s);
    for (const NodeName& node : behind) world.machine(node).disk.faults = {};
    const Position reached = world.office("o3").replica("s01")->store().position();
    for (const NodeName& node : behind) {
      EXPECT_TRUE(world.eventually([&] {
        const Result<PinnedSource> pinned = world.read_on(node);
        return pinned.ok() && pinned->snapshot->position() > reached;
      })) << node;
    }
  }
}

}  // namespace
}  // namespace weir::office
