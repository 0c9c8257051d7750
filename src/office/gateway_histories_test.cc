// An office that is fed from a cache must end up like one that has heard all as it came, also when
// the plant has been restored or rebuilt.
#include "office/test_gateway.h"
#include "store/test_chain.h"

namespace weir::office {
namespace {

using testing::Contains;

class TwoHistoriesInACache : public ThroughAGatewayWithoutATail {
 protected:
  // The plant goes on for a while, and is then restored to now.
  void restore_plant(bool seals_its_end = true) {
    const std::vector<SpanPtr> image = world_.plant().history();
    world_.run_for(8s);
    if (!seals_its_end) {
      const Position sealed = world_.plant().store().sealed().position;
      world_.eventually([&] { return world_.plant().store().sealed().position > sealed; });
      world_.run_for(400ms);
    }
    world_.plant().idle = true;
    world_.run_for(seals_its_end ? 3s : 200ms);
    ASSERT_EQ(world_.plant().store().sealed() == world_.plant().store().applied(), seals_its_end);
    old_end_ = world_.plant().store().position();
    world_.plant().stop();
    world_.run_for(1s);
    world_.start_plant("s01", image);
    world_.run_for(12s);
  }
  void elect(int times) {
    for (int election = 0; election < times; ++election) {
      world_.plant().stop();
      world_.start_plant("s01", world_.plant().history());
      world_.run_for(300ms);
    }
  }
  void expect_a_ruling_to_keep_both() {
    ASSERT_TRUE(world_.reaches(ChainState::forked));
    world_.run_for(8s);
    ASSERT_EQ(world_.run("new-lineage", kRuling).status(), ok());
    ASSERT_TRUE(world_.catches_up());
    EXPECT_EQ(world_.office("o1").replica("s01")->store().lineages().front().last, old_end_);
  }
  void back_up_office() {
    stop_office_for(0s);
    for (const NodeName& node : nodes_) images_[node] = world_.machine(node).disk.image();
    start_office();
    world_.run_for(5s);
  }
  void restore_office() {
    stop_office_for(5s);
    for (const NodeName& node : nodes_) world_.machine(node).disk.restore(images_[node]);
    start_office();
    world_.forget_reads();
  }

  std::map<NodeName, fake::Disk::Image> images_;
  Position old_end_;
};

TEST_F(TwoHistoriesInACache, ARestoredOfficeRepeatsTwoRulingsInTheOrderThatItIsGiven) {
  back_up_office();
  for (int ruling = 0; ruling < 2; ++ruling) {
    restore_plant();
    ASSERT_TRUE(world_.eventually([&] { return world_.run("new-lineage", kRuling).ok(); }));
    ASSERT_TRUE(world_.catches_up());
  }
  world_.plant().idle = true;
  ASSERT_TRUE(world_.catches_up());
  const auto values = [&] {
    std::map<std::pair<std::string, int64_t>, uint64_t> found;
    for (const auto& [sample, write] : test_store::table_of(world_.read().value().snapshot))
      found[sample] = write.bits;
    return found;
  };
  const auto before = values();
  restore_office();
  ASSERT_TRUE(world_.reaches(ChainState::forked));
  world_.run_for(20s);

  constexpr std::string_view kAdvice = "add --follow ";
  const std::string refusal = message_of(world_.run("new-lineage", kRuling).status());
  ASSERT_THAT(refusal, testing::HasSubstr(kAdvice));
  const size_t name = refusal.find(kAdvice) + kAdvice.size();
  std::map<std::string, std::string> middle = kRuling;
  middle["follow"] = refusal.substr(name, refusal.find('.', name) - name);
  middle["accept"] = "third-history";  // the running plant's, until the next ruling
  ASSERT_EQ(world_.run("new-lineage", middle).status(), ok());
  world_.run_for(5s);
  ASSERT_TRUE(world_.reaches(ChainState::forked));
  ASSERT_TRUE(world_.eventually([&] { return world_.run("new-lineage", kRuling).ok(); }))
      << world_.run("new-lineage", kRuling).status();
  ASSERT_TRUE(world_.catches_up());
  EXPECT_EQ(values(), before);
  world_.run_for(15s);
  EXPECT_THAT(world_.alarm_codes(), testing::IsEmpty());
}

TEST_F(TwoHistoriesInACache, AnOfficeThatWasAwayTakesTheEarlierForTheOld) {
  gateway_.wan().is_cut = true;
  world_.run_for(4s);
  restore_plant();
  gateway_.crash();
  gateway_.start();
  world_.run_for(3s);
  gateway_.wan().is_cut = false;
  expect_a_ruling_to_keep_both();
}

TEST_F(TwoHistoriesInACache, ARestoredOfficeGetsTheOldHistorysUnsealedEnd) {
  back_up_office();
  restore_plant(false);
  expect_a_ruling_to_keep_both();
  world_.run_for(10s);
  gateway_.crash();
  gateway_.start();
  restore_office();
  expect_a_ruling_to_keep_both();
}

TEST_F(TwoHistoriesInACache, SoDoesOneThatIsRestoredAfterManyElections) {
  back_up_office();
  restore_plant();
  expect_a_ruling_to_keep_both();
  elect(36);
  ASSERT_TRUE(world_.catches_up());

  restore_office();
  expect_a_ruling_to_keep_both();
}

TEST_F(TwoHistoriesInACache, AGatewaysRestartDoesNotBringARuledForkBack) {
  restore_plant();
  expect_a_ruling_to_keep_both();
  gateway_.crash();
  gateway_.start();
  EXPECT_FALSE(world_.eventually([&] { return !world_.alarm_codes().empty(); }));
  EXPECT_EQ(waiting_bytes(), 0);
}

class ThroughAFullGateway : public ThroughAGateway {
 protected:
  ThroughAFullGateway() : ThroughAGateway({.cache_bytes_max = 300'000}) {}
};

TEST_F(ThroughAFullGateway, ARebuiltPlantsSpansAreNotTakenForThoseThatTheOfficeHad) {
  world_.plant().rows_per_tick = 4;
  world_.run_for(60s);
  gateway_.wan().is_cut = true;
  world_.plant().stop();
  world_.run_for(5s);
  world_.start_plant("s01").rows_per_tick = 200;
  world_.run_for(50s);
  EXPECT_GT(waiting_bytes(), 250'000);
  EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
}

TEST_F(ThroughAFullGateway, AnOfficeThatWasNeverReachedDoesNotCountAsHavingAll) {
  gateway_.add_office("second", {"http://p1"}, [](size_t, auto) { return false; });
  world_.run_for(50s);
  EXPECT_THAT(gateway_.alarm_codes(), Contains("cache_full"));
}

}  // namespace
}  // namespace weir::office
