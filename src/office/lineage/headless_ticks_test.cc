// A lost plant's last ticks are in the pool, and no head leads to them.
#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

class HeadlessTicks : public LostPlant {
 protected:
  HeadlessTicks() : LostPlant({.nodes = 1}) {
    lose_the_plant();
    shared = world.plant().history();
    world.link().loss = 1;
  }

  // Of a copy of the lost plant, which the office does not hear.
  std::vector<SpanPtr> next_ticks() {
    TestPlant& copy = world.start_plant("s01", shared, TestPlant::Start::with_memory);
    world.run_for(300ms);
    copy.stop();
    return {copy.history().begin() + std::ssize(shared), copy.history().end()};
  }

  Replica& replica() { return *world.office("o1").replica("s01"); }

  Boundary applied_with(const std::vector<SpanPtr>& pooled) {
    for (const SpanPtr& tick : pooled)
      replica().histories().pool().keep_live(*tick->bytes(), nullptr);
    world.run_for(25s);
    return replica().store().applied();
  }

  std::vector<SpanPtr> shared;
};

TEST_F(HeadlessTicks, AreAppliedOnceThePlantIsSilent) {
  const std::vector<SpanPtr> ticks = next_ticks();
  EXPECT_EQ(applied_with(ticks), ticks.back()->header().last);
}

TEST_F(HeadlessTicks, AreAppliedAfterARestartOnceAGapOfThePlantWasGivenUp) {
  world.start_plant("s01", shared, TestPlant::Start::with_memory);
  halt_at_a_gap();
  lose_the_plant();
  shared = world.plant().history();
  world.link().loss = 1;
  world.restart("o1");
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
  const std::vector<SpanPtr> ticks = next_ticks();
  EXPECT_EQ(applied_with(ticks), ticks.back()->header().last);
}

TEST_F(HeadlessTicks, WaitBesideOthersOfTheSamePositions) {
  EXPECT_EQ(applied_with({next_ticks().at(0), next_ticks().at(0)}), shared.back()->header().last);
}

TEST_F(HeadlessTicks, WaitOnceTheStoreHasRefusedASpan) {
  const std::vector<SpanPtr> ticks = next_ticks();
  replica().histories().note_refused_span({.range = range_of(shared.back()->header())}, {});
  EXPECT_EQ(applied_with(ticks), shared.back()->header().last);
}

}  // namespace
}  // namespace weir::office
