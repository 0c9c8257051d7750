#include "store/test_node.h"

namespace weir::test_store {
namespace {

TEST(Age, WhatANewPlantWroteBeforeTheRulingDoesNotAgeTheOldRows) {
  World world;
  StoreOptions options = office_options();
  options.retention = 20s;
  Node node(world, "a", options);
  Chain old(1);
  old.add({.writes = {{"old", 1}}, .closes_seal = true});
  node.offer(old.sealed);

  Chain successor(2);
  successor.add_seals(30);
  ASSERT_EQ(node.start_lineage({.old_last = old.last().position,
                                .lineage = successor.lineage(),
                                .log_time = successor.last().log_time}),
            ok());
  successor.add_seals(2);
  node.offer(successor.sealed);
  world.scheduler.run_for(5s);
  EXPECT_TRUE(node.table().contains({"old", 1}));

  successor.add_seals(15);
  node.offer(successor.sealed);
  world.scheduler.run_for(5s);
  EXPECT_FALSE(node.table().contains({"old", 1}));
}

}  // namespace
}  // namespace weir::test_store
