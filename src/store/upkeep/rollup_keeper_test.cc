#include "store/upkeep/rollup_keeper.h"

#include <gmock/gmock.h>

#include "store/cold/object_name.h"
#include "store/common/retention_setting.h"
#include "store/read/kept_rollups.h"
#include "store/read/test_counter.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr int64_t kRowsPerSeal = 600;

class RollupFiles : public testing::Test {
 protected:
  RollupFiles() {
    chain.add({.writes = {{"fast", 0}, {"breaker", 0, ValueType::boolean, 1}}});
    for (int64_t second = 1; chain.sealed.size() < 600;) {
      Tick tick{.closes_seal = true};
      while (tick.writes.size() < kRowsPerSeal)
        tick.writes.push_back({"fast", second++ * kSecondNs});
      chain.add(std::move(tick));
    }
  }

  void start(Node& one) {
    one.options.rollup_seals = 1;
    one.options.cold = nullptr;
    if (bucket) one.options.cold = std::make_shared<storage::ColdStore>(bucket);
    one.options.hot = 30s;
    one.power_cycle();
    one.store->cold_keeper().set_leave({"first", Position{UINT64_MAX}, true, true});
  }
  void use_cold_store() {
    ASSERT_EQ(volume.make_folder("cold"), ok());
    bucket = folder_objects(volume, "cold", "all");
    ASSERT_EQ(bucket->put_text(storage::office_note("first", storage::kConfirmedWord), ""), ok());
  }
  void fill(size_t begin = 0, size_t end = 600) {
    for (const SpanPtr& seal : part(chain.sealed, begin, end)) {
      node.offer(seal);
      world.scheduler.run_for(500ms);
    }
    world.scheduler.run_for(10s);
  }

  static std::vector<std::string> rollups_on(const fake::Disk& disk) {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : disk.image()) {
      if (path.find("/rollups/") != std::string::npos) paths.push_back(path);
    }
    return paths;
  }
  static Counter count(const Node& one) {
    Counter counter;
    EXPECT_EQ(fold_rows(*one.store->snapshot(), {{0}}, counter), ok());
    return counter;
  }
  static void expect_rolled_up(const Node& one) {
    const Counter counter = count(one);
    EXPECT_EQ(counter.raw + counter.summed, 1 + 600 * kRowsPerSeal);
    EXPECT_LT(counter.raw, kRowsPerSeal);
  }

  World world;
  fake::Disk volume{world.scheduler};
  std::shared_ptr<ObjectStore> bucket;
  Chain chain{1};
  Node node{world, "a"};
};

TEST_F(RollupFiles, AreMergedAndOutlastPowerCuts) {
  for (size_t seal = 0; seal < 600; seal += 50) {
    start(node);
    fill(seal, seal + 50);
  }
  const std::vector<std::string> made = rollups_on(node.machine.disk);
  EXPECT_THAT(made, SizeIs(5));  // of 512, 64, and three times 8 seals
  start(node);
  world.scheduler.run_for(10s);
  EXPECT_EQ(rollups_on(node.machine.disk), made);
  expect_rolled_up(node);
}

TEST_F(RollupFiles, AreMadeForAStoreThatHasNone) {
  node.options.rollup_seals = 0;
  node.start();
  fill();
  EXPECT_THAT(rollups_on(node.machine.disk), IsEmpty());
  start(node);
  world.scheduler.run_for(10s);
  expect_rolled_up(node);
}

TEST_F(RollupFiles, ADamagedOneGivesNoWrongAnswerAndIsMadeAgain) {
  start(node);
  fill();
  for (int round = 0; round < 30; ++round) {
    const std::string path = rollups_on(node.machine.disk).front();
    node.machine.disk.flip_bit(path,
                               chain.random() % (8 * node.machine.disk.image().at(path).size()));
    start(node);
    world.scheduler.run_for(100ms);
    const Counter counter = count(node);
    EXPECT_EQ(counter.raw + counter.summed, 1 + 600 * kRowsPerSeal);
    world.scheduler.run_for(5s);
    expect_rolled_up(node);
  }
  EXPECT_THAT(rollups_on(node.machine.disk), SizeIs(5));
}

TEST_F(RollupFiles, ANewNodeTakesTheColdOnesAndNeedsNoStoreForALastValue) {
  use_cold_store();
  start(node);
  fill();
  ASSERT_THAT(rollups_on(volume), SizeIs(1));
  volume.faults.read_fails = [](const std::string& path, auto /*offset*/) {
    return path.ends_with(".span") && path.find("-000000000000-") != std::string::npos;
  };
  Node fresh(world, "b");
  start(fresh);
  ASSERT_EQ(fresh.pull("a"), ok());
  world.scheduler.run_for(10s);
  expect_rolled_up(fresh);

  volume.faults.read_fails = [](const std::string& /*path*/, auto /*offset*/) { return true; };
  start(fresh);
  world.scheduler.run_for(100ms);
  EXPECT_THAT(must(fresh.store->snapshot()->newest({{1}})).bits, testing::ElementsAre(1));
}

TEST_F(RollupFiles, AColdOneThatIsLostOrDamagedIsPutBack) {
  use_cold_store();
  start(node);
  fill();
  for (const bool is_lost : {true, false}) {
    const std::string path = rollups_on(volume).at(0);
    is_lost ? volume.remove(path).IgnoreError() : volume.flip_bit(path, 100);
    start(node);
    world.scheduler.run_for(1s);
    EXPECT_EQ(count(node).raw, 1 + 600 * kRowsPerSeal);
    world.scheduler.run_for(10s);
    expect_rolled_up(node);
    EXPECT_THAT(rollups_on(volume), SizeIs(1));
  }
}

TEST_F(RollupFiles, ThoseThatARuleKeepsAreScrubbedAndMendedWithTheirFile) {
  node.options.retention_rules = must(parse_retention({"fast *=100s+rollups"})).rules;
  node.options.scrub_period = 5s;
  start(node);
  fill();
  Node peer(world, "b", node.options);
  ASSERT_EQ(peer.pull("a"), ok());
  const std::string path = node.span_files().front();
  node.machine.disk.flip_bit(path, 8 * (node.machine.disk.image().at(path).find("WEIRROLL") - 60));
  ASSERT_TRUE(world.scheduler.run_until([&] { return node.alarmed("span_damaged"); }, 20s));
  ASSERT_EQ(node.pull("b"), ok());
  ASSERT_EQ(node.machine.disk.remove("data/rollups"), ok());
  node.start();
  world.scheduler.run_for(10s);
  EXPECT_FALSE(node.alarmed("span_damaged"));

  Counter kept;
  ASSERT_EQ(fold_rows(with_kept_rollups(*node.store->snapshot(), 0), {{0}}, kept), ok());
  EXPECT_EQ(kept.raw + kept.summed, 1 + 600 * kRowsPerSeal);
  const Counter left = count(node);
  EXPECT_LT(left.raw + left.summed, 120 * kRowsPerSeal);
}

TEST(RollupRule, NeedsALongerLengthAndAConfirmationToGo) {
  const RetentionSetting kept = must(parse_retention({"*=90d + rollups", "10y"}));
  EXPECT_EQ(describe(kept), "'*' 90d+rollups, the rest 10y");
  EXPECT_TRUE(shortens(kept, must(parse_retention({"90d"}))));
  EXPECT_TRUE(shortens(kept, must(parse_retention({"*=90d+rollups", "5y"}))));
  EXPECT_FALSE(parse_retention({"a *=90d+rollups", "90d"}).ok());
  EXPECT_FALSE(parse_retention({"*=90d+rollups", "a *=1y", "10y"}).ok());
}

TEST_F(RollupFiles, GoWhenTheirRowsExpire) {
  use_cold_store();
  node.options.retention = 100s;
  start(node);
  fill();
  for (const fake::Disk* disk : {&volume, &node.machine.disk}) {
    EXPECT_THAT(rollups_on(*disk), testing::Not(IsEmpty()));
    for (const std::string& path : rollups_on(*disk)) {
      EXPECT_GE(std::stoull(path.substr(path.rfind('/') + 1)), node.store->floor().position.value);
    }
  }
}

}  // namespace
}  // namespace weir::test_store
