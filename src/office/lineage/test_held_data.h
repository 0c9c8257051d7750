// For tests: a chain that is halted with data behind its gap, of a plant that is then lost.
#pragma once

#include "office/lineage/test_pool.h"
#include "store/test_node.h"

namespace weir::office {

class LostPlant : public testing::Test {
 protected:
  explicit LostPlant(World::Options options) : world(without_a_tail(std::move(options))) {
    world.run_for(3s);
  }

  static World::Options without_a_tail(World::Options options) {
    options.budget = kWithoutATail;
    return options;
  }

  void halt_at_a_gap() {
    world.link().loss = 1;
    world.run_for(40s);
    world.link().loss = 0;
    EXPECT_TRUE(world.reaches(ChainState::halted));
    after_gap = world.plant().store().applied().position;
    world.run_for(3s);
  }

  void lose_the_plant() {
    world.plant().idle = true;
    world.run_for(3s);
    saved = test_store::table_of(world.plant().store().snapshot());
    world.plant().stop();
    world.run_for(1s);
    world.empty_caches();
  }

  void leave_the_end_to_o1_and_crash_it() {
    const size_t heard = world.plant().history().size() - 1;
    world.link().loss = 1;
    world.run_for(1s);
    lose_the_plant();
    world.network.isolate("o1");
    Replica& replica = *world.office("o1").replica("s01");
    const PlantStore& plant = world.plant().store();
    replica.histories().forks().learn(
        {head_of(Descent{plant.lineage(), plant.epochs(), plant.applied()})});
    for (const SpanPtr& span : std::span(world.plant().history()).subspan(heard))
      replica.store().offer(*span->bytes(), [](const auto&) {});
    world.run_for(6s);
    world.crash("o1");
    world.network.faults.cut.clear();
  }

  void rebuild_the_plant() {
    world.link().loss = 0;
    world.link().divert = {};
    world.start_plant("s01").idle = true;  // or it would write the old samples again
    EXPECT_TRUE(world.reaches(ChainState::forked));
    world.run_for(4s);
  }

  bool comes_to_show_what_was_saved() {
    return world.eventually([&] {
      const Result<PinnedSource> pinned = world.read();
      if (!pinned.ok()) return false;
      const test_store::Table shown = test_store::table_of(pinned->snapshot);
      return std::ranges::all_of(saved, [&](const auto& row) {
        return row.second.position <= after_gap || shown.contains(row.first);
      });
    });
  }

  void expect_that_a_ruling_shows_what_was_held() {
    rebuild_the_plant();
    ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
    EXPECT_TRUE(comes_to_show_what_was_saved());
  }

  World world;
  Position after_gap;
  test_store::Table saved;
};

}  // namespace weir::office
