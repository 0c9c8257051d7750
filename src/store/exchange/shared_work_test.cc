// Three replicas that make each compacted file and each rollup once.
#include <gmock/gmock.h>

#include "store/backup/test_backup.h"
#include "store/lineage/history.h"
#include "store/read/test_counter.h"
#include "store/upkeep/rollup_keeper.h"

namespace weir::test_store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr int64_t kRowsPerSeal = 600;
constexpr size_t kSeals = 67;  // one run of 64, and three seals that are left alone

class SharedWorkTest : public testing::Test {
 protected:
  SharedWorkTest() {
    for (int64_t second = 1; chain.sealed.size() < kSeals;) {
      Tick tick{.closes_seal = true};
      while (tick.writes.size() < kRowsPerSeal)
        tick.writes.push_back({"fast", second++ * kSecondNs});
      chain.add(std::move(tick));
    }
    std::ranges::sort(line, {}, [](Node* node) { return checksum("s01" + name_of(*node)); });
    for (Node* node : line) {
      node->options.share_compaction = true;
      node->options.rollup_seals = 8;
      start(*node);
    }
  }

  static NodeName name_of(Node& node) { return node.machine.environment().transport.self(); }
  static void start(Node& node) {
    node.power_cycle();
    node.exchange->attach(*node.store, {"a", "b", "c"});
  }
  // As after an outage: nothing is merged until all the files are there.
  void catch_up(std::span<Node* const> nodes) {
    for (Node* node : nodes) node->store->history().context().compaction_held = true;
    for (Node* node : nodes) node->offer(chain.sealed);
    for (Node* node : nodes) node->store->history().context().compaction_held = false;
  }
  void rebuild(Node& node, Node& from) {
    node.stop();
    node.machine.disk.restore({});
    start(node);
    node.store->history().context().compaction_held = true;
    ASSERT_EQ(node.pull(name_of(from)), ok());
  }

  static std::vector<std::string> rollups_in(const fake::Disk& disk, const std::string& folder) {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : disk.image()) {
      if (path.starts_with(folder + "/rollups/")) paths.push_back(path);
    }
    return paths;
  }
  static void expect_rolled_up(const Node& node) {
    Counter counter;
    EXPECT_EQ(fold_rows(*node.store->snapshot(), {{0}}, counter), ok());
    EXPECT_EQ(counter.raw + counter.summed, kSeals * kRowsPerSeal);
    EXPECT_GT(counter.summed, 63 * kRowsPerSeal);
  }
  void expect_settled(const Node& node) const {
    expect_rolled_up(node);
    EXPECT_THAT(node.span_files(), SizeIs(1 + 3));
    EXPECT_THAT(rollups_in(node.machine.disk, "data"), SizeIs(1));
    EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
  }

  // Counts the reads of the files that have come so far, which only a maker needs.
  static std::shared_ptr<size_t> count_reads_of_seals(Node& node) {
    const auto count = std::make_shared<size_t>();
    std::map<std::string, uint64_t> blocks;
    const std::vector<std::string> paths = node.span_files();
    for (const SpanPtr& span : node.store->spans_after(Position{})) {
      blocks[paths.at(blocks.size())] = must(SpanReader(span).next_block())->offset;
    }
    node.machine.disk.faults.read_fails = [=](const std::string& path, auto offset) {
      *count += blocks.contains(path) && offset == blocks.at(path) ? 1 : 0;
      return false;
    };
    return count;
  }

  World world;
  Chain chain{1};
  Node a{world, "a"};
  Node b{world, "b"};
  Node c{world, "c"};
  std::array<Node*, 3> line{&a, &b, &c};
};

TEST_F(SharedWorkTest, OnlyTheFirstInLineReadsTheRowsThatItMergesAndSumsUp) {
  catch_up(line);
  const std::array reads{count_reads_of_seals(*line[0]), count_reads_of_seals(*line[1]),
                         count_reads_of_seals(*line[2])};
  world.scheduler.run_for(30s);
  EXPECT_GE(*reads[0], 64);
  EXPECT_EQ(*reads[1] + *reads[2], 0);
  for (Node* node : line) {
    start(*node);
    expect_settled(*node);
  }
}

TEST_F(SharedWorkTest, OnlyACopyThatASecondNodeHasDecodedCountsAsProofread) {
  catch_up(line);
  world.scheduler.run_for(30s);
  std::vector<bool> proofread;
  for (const Node* node : line) {
    const auto& entries = node->store->history().newest().era().entries();
    proofread.push_back(entries.begin()->second.stored.file->is_proofread);
  }
  EXPECT_THAT(proofread, ElementsAre(false, true, true));
}

TEST_F(SharedWorkTest, TheSecondTakesOverFromAFirstThatIsGone) {
  line[0]->stop();
  catch_up(std::span(line).subspan(1));
  const auto reads_of_third = count_reads_of_seals(*line[2]);
  world.scheduler.run_for(30s);
  EXPECT_EQ(*reads_of_third, 0);
  expect_settled(*line[1]);
  expect_settled(*line[2]);
}

TEST_F(SharedWorkTest, TheLastMakesItsOwnIfItsPeersAreGone) {
  line[0]->stop();
  line[1]->stop();
  catch_up(std::span(line).last(1));
  world.scheduler.run_for(30s);
  expect_settled(*line[2]);
}

TEST_F(SharedWorkTest, TheLastMakesItsOwnIfItsPeersNeverDo) {
  catch_up(std::span(line).last(1));
  world.scheduler.run_for(9min);
  EXPECT_THAT(rollups_in(line[2]->machine.disk, "data"), IsEmpty());
  world.scheduler.run_for(2min);
  expect_settled(*line[2]);
}

TEST_F(SharedWorkTest, ARebuiltNodeHasItsRollupsAtOnceWhereverItStands) {
  catch_up(line);
  world.scheduler.run_for(30s);
  for (size_t place = 0; place < line.size(); ++place) {
    rebuild(*line[place], *line[(place + 1) % line.size()]);
    world.scheduler.run_for(1500ms);
    expect_settled(*line[place]);
  }
}

TEST_F(SharedWorkTest, ADamagedRollupIsNotTakenAndItsOwnerGetsASoundOne) {
  catch_up(line);
  world.scheduler.run_for(30s);
  const std::string sound = a.machine.disk.image().at(rollups_in(a.machine.disk, "data").at(0));
  for (int round = 0; round < 20; ++round) {
    fake::Disk& disk = line[1]->machine.disk;
    disk.flip_bit(rollups_in(disk, "data").at(0), chain.random() % (8 * sound.size()));
    rebuild(*line[2], *line[0]);
    world.scheduler.run_for(10s);
    line[1]->start();  // only a start reads a trailer
    line[1]->exchange->attach(*line[1]->store, {"a", "b", "c"});
    world.scheduler.run_for(10s);
    for (const Node* node : line) {
      const fake::Disk& own = node->machine.disk;
      ASSERT_THAT(rollups_in(own, "data"), SizeIs(1));
      ASSERT_EQ(own.image().at(rollups_in(own, "data").at(0)), sound);
    }
  }
}

TEST_F(SharedWorkTest, PowerCutsAtAnyMomentLoseNothing) {
  for (int round = 0; round < 20; ++round) {
    for (Node* node : line) {
      node->stop();
      node->machine.disk.restore({});
      start(*node);
    }
    catch_up(line);
    for (int cut = 0; cut < 6; ++cut) {
      world.scheduler.run_for(1ms * (chain.random() % 2500));
      Node& node = *line[chain.random() % line.size()];
      start(node);
      ASSERT_EQ(node.table(), chain.table_at(chain.last().position));
    }
    world.scheduler.run_for(2min);
    for (const Node* node : line) expect_settled(*node);
  }
}

TEST_F(SharedWorkTest, ARestoredNodeHasTheRollupsOfItsBackup) {
  fake::Disk volume{world.scheduler};
  for (Node* node : line) node->offer(part(chain.sealed, 0, 20));
  world.scheduler.run_for(30s);
  ASSERT_EQ(write_backup(a.office(), volume).status(), ok());
  EXPECT_THAT(rollups_in(volume, "backup"), SizeIs(2));
  catch_up(line);
  world.scheduler.run_for(30s);
  ASSERT_EQ(write_backup(b.office(), volume).status(), ok());
  EXPECT_THAT(rollups_in(volume, "backup"), SizeIs(1));
  EXPECT_EQ(must(write_backup(c.office(), volume)).bytes_copied, 0);

  for (Node* node : line) node->stop();
  a.machine.disk.restore(volume.image());
  EXPECT_THAT(must(restore_backup(a.machine.disk, "backup", "data")).damaged, IsEmpty());
  a.options.rollup_seals = 0;
  start(a);
  expect_settled(a);
}

TEST_F(SharedWorkTest, ADamagedRollupStopsNoBackup) {
  catch_up(line);
  world.scheduler.run_for(30s);
  fake::Disk volume{world.scheduler};
  a.machine.disk.flip_bit(rollups_in(a.machine.disk, "data").at(0), 100);
  ASSERT_EQ(write_backup(a.office(), volume).status(), ok());
  EXPECT_THAT(rollups_in(volume, "backup"), IsEmpty());
  world.scheduler.run_for(10s);
  ASSERT_EQ(write_backup(a.office(), volume).status(), ok());
  EXPECT_THAT(rollups_in(volume, "backup"), SizeIs(1));
}

}  // namespace
}  // namespace weir::test_store
