#include "store/test_node.h"

namespace weir::test_store {
namespace {

TEST(FullStore, DropsFileAfterFileThoughWritersTakeAllThatIsFreed) {
  World world;
  Node node(world, "a", plant_options());
  Chain chain(1);
  chain.add_seals(10);
  for (const SpanPtr& span : chain.live) node.plant().append(span);
  world.scheduler.run_for(5s);
  for (size_t file = 0; file < 5; ++file) {
    node.machine.disk.faults.capacity_bytes = node.machine.disk.used_bytes();
    node.plant().evict_oldest();
    world.scheduler.run_for(5s);
    ASSERT_EQ(node.store->floor().position, chain.sealed[file]->header().last.position);
  }
}

TEST(BadSector, InAnOfficesFileIsMendedFromAPeerAndTheFileKeptUntilThen) {
  World world;
  Node node(world, "a");
  Node peer(world, "b");
  Chain chain(1);
  chain.add_seals(4);
  for (Node* each : {&node, &peer}) each->offer(chain.sealed);
  peer.stop();
  const std::string bad = node.span_files().at(1);
  node.machine.disk.faults.reads_fail_as_bad_sectors = true;
  node.machine.disk.faults.read_fails = [&](const std::string& path, auto) { return path == bad; };
  ASSERT_EQ(node.try_start(), ok());
  world.scheduler.run_for(10s);
  EXPECT_TRUE(node.alarmed("span_damaged"));
  EXPECT_EQ(node.span_files().at(1), bad);

  peer.start();
  EXPECT_EQ(node.pull("b"), ok());
  EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
}

TEST(BadSector, ThatPassesCutsNoJournal) {
  World world;
  Node node(world, "a");
  Chain chain(1);
  chain.add({.writes = {{"meter", 1}}});
  node.offer(chain.live);
  node.machine.disk.faults.reads_fail_as_bad_sectors = true;
  node.machine.disk.faults.read_fails = [](const std::string& path, auto /*offset*/) {
    return path.ends_with(".log");
  };
  EXPECT_NE(node.try_start(), ok());
  node.machine.disk.faults = {};
  node.start();
  EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
}

}  // namespace
}  // namespace weir::test_store
