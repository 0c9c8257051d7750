// A gateway passes on spans without the manifests that they came with. A ruling shows those of the
// old history, and names the risk if it cannot tell whose they are.
#include "office/lineage/test_held_data.h"

namespace weir::office {
namespace {

class HeadlessSpans : public LostPlant {
 protected:
  HeadlessSpans() : LostPlant({.nodes = 3}), backup(world.plant().history()) {
    world.run_for(1s);
    world.link().loss = 1;
    world.run_for(100ms);
  }

  // Gives the old plant's ticks from `after` on.
  std::vector<SpanPtr> restore_the_plant(Position after) {
    after_gap = after;
    world.run_for(1s);
    lose_the_plant();
    const PlantStore& old = world.plant().store();
    sender = {old.epochs().back().id, old.applied().landmark()};
    std::vector<SpanPtr> ticks = world.plant().history();
    std::erase_if(ticks,
                  [&](const SpanPtr& tick) { return tick->header().last.position <= after; });
    world.link().loss = 0;
    world.start_plant("s01", backup);
    EXPECT_TRUE(world.eventually(
        [&] { return world.plant().store().applied().position > sender.head.position; }));
    world.plant().idle = true;
    EXPECT_TRUE(world.reaches(ChainState::forked));
    world.run_for(4s);
    return ticks;
  }

  std::vector<SpanPtr> restore_the_plant_after_a_gap() {
    world.run_for(3s);
    return restore_the_plant(world.plant().store().applied().position);
  }

  Replica& replica() { return *world.office("o1").replica("s01"); }

  // As after a restart, which forgets who sent them.
  void put_in_the_pool(const std::vector<SpanPtr>& ticks) {
    for (const SpanPtr& tick : ticks) replica().histories().pool().keep_live(*tick->bytes(), {});
    world.run_for(5s);
  }

  void expect_the_old_history_through(Position last) {
    world.resend_what_alarms_ask_for();
    ASSERT_TRUE(world.catches_up());
    EXPECT_EQ(world.any().directory().sources.at("s01").breaks.back().facts.old_last, last);
  }

  SpanOrigin sender;
  std::vector<SpanPtr> backup;
};

TEST_F(HeadlessSpans, ThoseThatContinueTheOldHistoryByTheirHashesAreShown) {
  put_in_the_pool(restore_the_plant(replica().store().applied().position));
  ASSERT_EQ(rule(world, "new-lineage"), ok());
  expect_the_old_history_through(sender.head.position);
}

TEST_F(HeadlessSpans, SoAreThoseWhoseSenderWasInAnEpochThatOnlyTheOldHistoryHad) {
  for (const SpanPtr& tick : restore_the_plant_after_a_gap()) {
    const SpanHeader& header = tick->header();
    const SpanId span{range_of(header), header.kind, header.last.hash};
    replica().inlet().take_live({span, sender}, *tick->bytes());
  }
  world.run_for(5s);
  ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
  expect_the_old_history_through(sender.head.position);
}

TEST_F(HeadlessSpans, ThoseWhoseSenderWasInAnEpochThatOnlyTheRivalHadAreNoRisk) {
  lose_the_plant();
  const Position old_end = world.plant().store().applied().position;
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().position() > old_end + 10; }));
  const SpanPtr tick = world.plant().history().back();
  const SpanHeader& header = tick->header();
  world.run_for(2min);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::forked));
  const SpanOrigin origin{world.plant().store().epochs().back().id, header.last.landmark()};
  replica().inlet().take_live({{range_of(header), header.kind, header.last.hash}, origin},
                              *tick->bytes());
  world.run_for(5s);
  EXPECT_EQ(rule(world, "new-lineage"), ok());
}

TEST_F(HeadlessSpans, NorAreThoseThatGoOnFromARebuiltPlantsBoundary) {
  lose_the_plant();
  const Position old_end = replica().store().applied().position;
  world.start_plant("s01");
  ASSERT_TRUE(world.eventually([&] { return world.plant().store().position() > old_end + 20; }));
  world.plant().stop();
  const PlantStore& plant = world.plant().store();
  std::vector<SpanPtr> ticks = world.plant().history();
  std::erase_if(ticks, [&](const SpanPtr& tick) {
    return !Range{old_end - 4, old_end + 4}.covers(range_of(tick->header()));
  });
  SignedHead head = head_of(Descent{plant.lineage(), plant.epochs(), plant.applied()});
  head.landmarks.insert(ticks.front()->header().after.landmark());
  replica().histories().forks().learn({head});
  put_in_the_pool(ticks);
  EXPECT_EQ(replica().histories().forks().successor().value().left_out, std::nullopt);
}

TEST_F(HeadlessSpans, AnyOthersBeyondTheOldHistorysEndAreARisk) {
  put_in_the_pool(restore_the_plant_after_a_gap());
  EXPECT_THAT(message_of(rule(world, "new-lineage")), testing::EndsWith("--accept third-history"));
}

TEST_F(HeadlessSpans, ThoseBeforeABoundaryThatBothHistoriesHaveAreFollowed) {
  world.run_for(3s);
  const SpanPtr tick = world.plant().history().back();
  world.run_for(3s);
  lose_the_plant();
  const PlantStore& plant = world.plant().store();
  const Landmark shared = plant.applied().landmark();
  for (const uint64_t epoch : {7, 8}) {
    Descent history{plant.lineage(), plant.epochs(), {shared.position + 50, epoch}};
    history.epochs.push_back({shared.position + 11, epoch, {shared.position + 10, epoch}});
    SignedHead head = head_of(history);
    head.landmarks.insert(shared);
    replica().histories().forks().learn({head});
  }
  put_in_the_pool({tick});
  const Landmarks followed = replica().histories().forks().paths().followed;
  EXPECT_TRUE(followed.contains(tick->header().last.landmark()));
}

TEST_F(HeadlessSpans, ThoseInAGapOfTheOldHistoryThatTheRivalHasNotReachedAreShown) {
  world.run_for(30s);
  const auto first = std::ssize(world.plant().history());
  world.run_for(1s);
  const std::vector<SpanPtr> ticks(world.plant().history().begin() + first,
                                   world.plant().history().end());
  world.run_for(3s);
  lose_the_plant();
  const PlantStore& old = world.plant().store();
  replica().histories().forks().learn(
      {head_of(Descent{old.lineage(), old.epochs(), old.applied()})});
  world.link().loss = 0;
  world.start_plant("s01", backup);
  ASSERT_TRUE(world.reaches(ChainState::forked));
  put_in_the_pool(ticks);
  ASSERT_EQ(rule(world, "new-lineage", "old-gap"), ok());
  expect_the_old_history_through(ticks.back()->header().last.position);
}

// Or the ruling that gave up that gap would take the rival's earlier heads for a third history's.
TEST_F(HeadlessSpans, AHeadInAGapThatWasGivenUpIsKnownByItsElectionToHaveParted) {
  world.run_for(2min);
  world.link().loss = 0;
  ASSERT_TRUE(world.reaches(ChainState::halted));
  ASSERT_TRUE(world.eventually([&] { return rule(world, "new-lineage", "needless-loss").ok(); }));
  ASSERT_TRUE(world.catches_up());
  // Two replicas are enough for a read, and this one may be the third.
  const Position written = world.plant().store().applied().position;
  ASSERT_TRUE(world.eventually([&] { return replica().store().applied().position >= written; }));
  const Position parted = replica().store().breaks().at(0).old_last + 10;
  const PlantStore& plant = world.plant().store();
  Descent rival{plant.lineage(), plant.epochs(), {parted + 10, 1}};
  rival.epochs.push_back({parted + 1, 7, {parted, 2}});
  replica().histories().forks().learn({head_of(rival)});
  world.run_for(2s);
  const Head* head = replica().histories().forks().heads().with(rival.head.landmark());
  EXPECT_TRUE(head != nullptr && head->is_off);
}

}  // namespace
}  // namespace weir::office
