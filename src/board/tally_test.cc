#include "board/tally.h"

#include <gtest/gtest.h>

namespace weir::board {
namespace {

// `history` is added to the hash.
Point point(uint64_t position, uint64_t history = 0, std::optional<int64_t> through_ns = {}) {
  return {Position{position}, 100 * position + history, 0, through_ns};
}

class TallyTest : public testing::Test {
 protected:
  TallyTest() { set({.name = "s", .replicas = {"a", "b", "c"}, .point = point(10)}); }

  const Chain& chain() const { return chains_[0]; }
  void set(Chain chain) { chains_.set(0, std::move(chain)); }
  template <class Change>
  void edit(Change change) {
    Chain next = chain();
    change(next);
    set(next);
    tally_.reconsider("s");
    tally_.advance(chains_);
  }
  // Gives the position of the point afterward.
  uint64_t hear(const NodeName& node, std::vector<Point> points, bool is_whole = true) {
    tally_.record(node, "s", {0, is_whole, std::move(points), chain().point.position});
    tally_.advance(chains_);
    return chain().point.position.value;
  }

  Chains chains_;
  Tally tally_;
};

TEST_F(TallyTest, APointAdvancesToTheFurthestThatTwoHave) {
  EXPECT_EQ(hear("a", {point(10), point(11), point(12), point(13)}), 10);
  EXPECT_EQ(hear("b", {point(10), point(11), point(12)}), 12);
  EXPECT_EQ(hear("c", {point(12), point(13), point(14)}), 13);
}

TEST_F(TallyTest, TwoHistoriesAtOnePositionDoNotAgree) {
  hear("a", {point(10), point(11)});
  EXPECT_EQ(hear("b", {point(10), point(11, 1)}), 10);
}

TEST_F(TallyTest, ALongerRivalDoesNotReplaceWhatWasShown) {
  hear("a", {point(10, 1), point(20, 1)});
  EXPECT_EQ(hear("b", {point(10, 1), point(20, 1)}), 10);
}

TEST_F(TallyTest, OnlyPlacedReplicasUnderThePresentRulingCount) {
  hear("a", {point(10), point(11)});
  EXPECT_EQ(hear("d", {point(10), point(11)}), 10);
  edit([](Chain& chain) { chain.ruling = 1; });
  EXPECT_EQ(hear("b", {point(10), point(11)}), 10);
}

TEST_F(TallyTest, ALoneSurvivorAdvancesWithATailButTwoTailsDoNot) {
  hear("b", {point(10), point(11), point(12)}, false);
  EXPECT_EQ(hear("c", {point(10), point(11), point(12)}, false), 10);
  EXPECT_EQ(hear("a", {point(10), point(11)}), 11);
}

TEST_F(TallyTest, TheOnlyReplicaAdvancesAlone) {
  edit([](Chain& chain) { chain.replicas = {"a"}; });
  EXPECT_EQ(hear("a", {point(10), point(11)}), 11);
}

TEST_F(TallyTest, ReplicasThatNameNoCommonPointAreAsked) {
  hear("a", {point(10), point(90)});
  hear("b", {point(10), point(40)});
  EXPECT_EQ(chain().asked, std::vector{Position{40}});
  EXPECT_TRUE((Report{0, true, {point(10), point(90)}}.omits(Position{40})));
  // The question stands while the one that is behind moves on.
  hear("b", {point(10), point(40), point(50)});
  EXPECT_EQ(chain().asked, std::vector{Position{40}});
  tally_.record("a", "s",
                {0, true, {point(10), point(90)}, Position{10}, {{Position{40}, point(40).hash}}});
  tally_.advance(chains_);
  EXPECT_EQ(chain().point, point(40));
}

TEST_F(TallyTest, TimeGoesOnWithoutRowsAndNeverBack) {
  hear("a", {point(10, 0, 500)});
  EXPECT_EQ(chain().point.through_ns, 500);
  hear("b", {point(10, 0, 400), point(11, 0, 900)});
  EXPECT_EQ(chain().point.through_ns, 500);
  hear("a", {point(10), point(11)});
  EXPECT_EQ(chain().point.through_ns, 900);
}

TEST_F(TallyTest, ATimeFromAnEarlierPositionDoesNotCount) {
  hear("a", {point(10), point(12, 0, 500)});
  ASSERT_EQ(hear("b", {point(10), point(12, 0, 500)}), 12);
  hear("c", {point(10, 0, 900), point(12)});
  EXPECT_EQ(chain().point.through_ns, 500);
}

TEST_F(TallyTest, AGapThatHasExpiredIsPassedOnlyOnceThePointHasToo) {
  hear("a", {point(30)});
  EXPECT_EQ(hear("b", {point(30)}), 10);
  for (const char* node : {"a", "b"})
    tally_.record(node, "s", {0, true, {point(30)}, Position{10}, {}, Position{20}});
  tally_.advance(chains_);
  EXPECT_EQ(chain().point.position, Position{30});
}

TEST_F(TallyTest, ReplicasThatAllReturnEmptyHaveLostTheChainUntilItsSpansReturn) {
  hear("a", {});
  hear("b", {});
  EXPECT_EQ(chain().standing, Standing::shown);
  hear("c", {point(10), point(11)}, false);
  EXPECT_EQ(chain().standing, Standing::lost);
  tally_.forget("c");
  EXPECT_EQ(hear("a", {point(5)}), 10);
  EXPECT_EQ(chain().standing, Standing::lost);
  hear("a", {point(10)});
  EXPECT_EQ(chain().standing, Standing::shown);
}

TEST_F(TallyTest, ReportsFromBeforeThePointShowNoLoss) {
  for (const char* node : {"a", "b", "c"})
    tally_.record(node, "s", {0, true, {point(9)}, Position{9}});
  tally_.advance(chains_);
  EXPECT_EQ(chain().standing, Standing::shown);
}

TEST_F(TallyTest, AMoveCountsOnlyWholeCopiesOfThePoint) {
  edit([](Chain& chain) { chain.replicas.emplace_back("d"); });
  for (const char* node : {"a", "b"}) hear(node, {point(10)});
  hear("c", {point(9)});
  hear("d", {point(10)}, false);
  EXPECT_EQ(tally_.whole_copies(chain(), "a"), 1);
  hear("c", {point(10)});
  hear("d", {point(10)});
  EXPECT_EQ(tally_.whole_copies(chain(), "a"), 3);
}

class Inherited : public TallyTest {
 protected:
  Inherited() { set({.name = "s", .replicas = {"a", "b", "c"}, .standing = Standing::inherited}); }
};

TEST_F(Inherited, TheFirstPointTakesInAllThatAnyReplicaCameWith) {
  hear("a", {point(5)});
  hear("b", {point(5)});
  EXPECT_EQ(tally_.whole_copies(chain()), 0);
  hear("c", {point(5), point(9, 0, 700)});
  EXPECT_EQ(chain().standing, Standing::inherited);
  hear("c", {point(5), point(9), point(12)});
  EXPECT_EQ(hear("a", {point(5), point(9)}), 9);
  EXPECT_EQ(chain().standing, Standing::shown);
  EXPECT_EQ(chain().point.through_ns, 700);
}

TEST_F(Inherited, TheTimeOfAReplicaThatIsBehindDoesNotCount) {
  hear("a", {point(5, 0, 900)});
  hear("b", {point(5), point(9, 0, 500)});
  ASSERT_EQ(hear("c", {point(5), point(9, 0, 500)}), 9);
  EXPECT_EQ(chain().point.through_ns, 500);
}

TEST_F(Inherited, AReplicaOfAnotherHistoryMayHaveBeenShown) {
  hear("a", {point(5, 1)});
  hear("b", {point(5), point(9)});
  hear("c", {point(5), point(9)});
  EXPECT_EQ(chain().standing, Standing::inherited);
}

TEST_F(Inherited, AReplicaThatIsStuckFarBehindIsAskedAbout) {
  hear("a", {point(2)});
  hear("b", {point(9)});
  hear("c", {point(9)});
  EXPECT_EQ(chain().asked, std::vector{Position{2}});
  EXPECT_EQ(hear("b", {point(2), point(9)}), 9);
}

TEST_F(Inherited, AChainWithNoRowsIsShownAsEmpty) {
  for (const char* node : {"a", "b", "c"}) hear(node, {});
  EXPECT_EQ(chain().standing, Standing::shown);
}

}  // namespace
}  // namespace weir::board
