#include "store/disk/manifest.h"

#include "base/test_golden.h"
#include "store/lineage/history.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

const std::string kPath = "data/era-0/manifest";

class Manifest : public testing::Test {
 protected:
  static StoreOptions options() {
    StoreOptions options = office_options();
    options.compact = false;
    options.scrub_period = {};
    options.unlisted_files_max = 4;
    return options;
  }

  void fill() {
    chain.add_random(150);
    chain.add_seals(1);
    node.offer(chain.sealed);
    world.scheduler.run_for(3s);
  }

  size_t files_opened_by_a_start() {
    std::set<std::string> opened;
    node.machine.disk.faults.read_fails = [&](const std::string& path, auto /*offset*/) {
      if (path.ends_with(".span")) opened.insert(path);
      return false;
    };
    node.power_cycle();
    node.machine.disk.faults.read_fails = nullptr;
    return opened.size();
  }

  Table all() const { return chain.table_at(chain.last().position); }

  World world;
  Chain chain{1};
  Node node{world, "a", options()};
};

TEST_F(Manifest, AStartOpensOnlyTheNewestFiles) {
  fill();
  chain.add_seals(3);
  node.offer(chain.sealed);
  world.scheduler.run_for(3s);
  EXPECT_EQ(files_opened_by_a_start(), 3);
  EXPECT_EQ(node.table(), all());
  EXPECT_EQ(node.store->epochs(), chain.epochs);
  fill();
  EXPECT_EQ(files_opened_by_a_start(), 0);
  EXPECT_EQ(node.table(), all());
}

TEST_F(Manifest, ADamagedOneIsWrittenAnew) {
  fill();
  node.machine.disk.flip_bit(kPath, 999);
  EXPECT_EQ(files_opened_by_a_start(), chain.sealed.size());
  EXPECT_EQ(node.table(), all());
  world.scheduler.run_for(3s);
  EXPECT_EQ(files_opened_by_a_start(), 0);
}

TEST_F(Manifest, AListedFileThatIsGoneIsAGap) {
  fill();
  ASSERT_EQ(node.machine.disk.remove(node.span_files()[5]), ok());
  node.start();
  EXPECT_EQ(node.store->applied().position, end_of(chain.sealed[4]));
  EXPECT_EQ(node.offer(chain.sealed[5]), Verdict::apply);
  EXPECT_EQ(files_opened_by_a_start(), 1);
  EXPECT_EQ(node.table(), all());
}

TEST_F(Manifest, AListedFileWithOtherBytesGivesNoRowsAndIsRepaired) {
  fill();
  Node peer(world, "b", options());
  peer.offer(chain.sealed);
  node.stop();
  ASSERT_EQ(publish_file(node.machine.disk, node.span_files().back(), **chain.sealed[6]->bytes()),
            ok());
  node.start();
  const auto read = [&] {
    const SnapshotPtr snapshot = node.store->snapshot();
    return read_table(*snapshot, everything(*snapshot));
  };
  EXPECT_TRUE(absl::IsDataLoss(read().status()));
  world.scheduler.run_for(30s);
  EXPECT_EQ(must(read()), all());
}

TEST_F(Manifest, PastASkippedGapNamesOutlastTheFileThatFirstGaveThem) {
  chain.add_seals(30);
  node.offer(chain.sealed[0]);
  ASSERT_EQ(node.start_lineage({end_of(chain.sealed[0]), chain.lineage(), end_of(chain.sealed[1])}),
            ok());
  node.offer(part(chain.sealed, 2, 30));
  world.scheduler.run_for(3s);
  const Table before = node.table();
  EXPECT_EQ(files_opened_by_a_start(), 1);
  EXPECT_EQ(node.table(), before);
  storage::SpanIngester& ingester = node.store->history().newest();
  ASSERT_EQ(world.wait<Status>([&](const auto& done) {
    ingester.expire(storage::end_of(chain.sealed[9]->header()), false, done);
  }),
            ok());
  const Table rest = node.table();
  EXPECT_EQ(rest.size(), 80);
  node.power_cycle();
  EXPECT_EQ(node.table(), rest);
}

TEST(ManifestFormat, TheFirstVersionReadsAsItWasWritten) {
  const std::string bytes = golden("store-manifest-1.bin");
  const std::vector<storage::ListedFile> files = must(storage::decode_manifest(bytes));
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0].name.text(), "000000000000-000000000009-1-0.span");
  EXPECT_EQ(files[0].outline.size_bytes, 700);
  EXPECT_EQ(files[0].outline.chapters.at(0).extent, (Extent{600, 40, 5}));
  EXPECT_EQ(files[0].names.at(0).name.key, "m");
  EXPECT_EQ(storage::encode_manifest(files), bytes);
}

}  // namespace
}  // namespace weir::test_store
