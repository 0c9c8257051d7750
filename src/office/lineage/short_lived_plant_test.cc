// A plant is lost soon after its restore, or before that of the office.
#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

class ShortLivedPlant : public LostPlant {
 protected:
  ShortLivedPlant() : LostPlant({.nodes = 3}) {}
};

// It was restored from the middle of a seal, and has not closed that.
TEST_F(ShortLivedPlant, NeedNotSendAgainWhatTheOfficeHasOfThatSeal) {
  const uint64_t seals = world.plant().store().seal_count();
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().seal_count() > seals; }));
  world.run_for(400ms);
  const std::vector<SpanPtr> backup = world.plant().history();
  ASSERT_FALSE(backup.back()->header().closes_seal());
  world.run_for(3s);
  lose_the_plant();
  world.link().loss = 1;
  world.run_for(3s);
  const TestPlant& restored = world.start_plant("s01", backup);
  world.run_for(400ms);
  world.plant().stop();
  const PlantStore& store = restored.store();
  ASSERT_EQ(store.seal_count(), seals + 1);
  Manifest last = head_of(Descent{store.lineage(), store.epochs(), store.applied()}).manifest;
  last.standing = Standing::leading;
  for (const NodeName& node : world.up()) {
    Histories& histories = world.office(node).replica("s01")->histories();
    histories.forks().judge(last, false);
    for (const SpanPtr& tick : std::span(restored.history()).subspan(backup.size()))
      histories.pool().keep_live(*tick->bytes(), nullptr);
  }
  world.run_for(17s);
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  EXPECT_TRUE(world.catches_up());
}

TEST_F(ShortLivedPlant, AHeadThatAGatewayTellsAgainDoesNotMakeItsChainLive) {
  lose_the_plant();
  const Manifest last = read_head_unverified(*world.link().sent.back()).manifest;
  for (const NodeName& node : world.up()) world.crash(node);
  for (const NodeName node : {"o1", "o2", "o3"}) world.start(node);
  ASSERT_TRUE(world.eventually([&] { return world.read().ok(); }));
  for (const NodeName& node : world.up()) {
    HeardFile file{.source = "s01", .manifest = last, .waited = true};
    ++file.manifest.counter;
    file.passage.is_retold = true;
    world.office(node).replica("s01")->take(file);
  }
  world.run_for(2s);
  EXPECT_EQ(world.chain().report.state, ChainState::silent);
}

}  // namespace
}  // namespace weir::office
