#include "office/control/board_directory.h"

#include <gtest/gtest.h>

#include "base/test_golden.h"
#include "office/cluster/directory_file.h"

namespace weir::office {
namespace {

// It begins with a directory that an earlier release wrote, in the middle of a move.
class BoardDirectoryTest : public testing::Test {
 protected:
  BoardDirectoryTest() { EXPECT_TRUE(follower_.follow(board_).value()); }

  const Directory& directory() const { return follower_.get(); }
  const board::Chain& chain() const { return *board_.chains.find("s01"); }
  void show(const board::Point& point) {
    board::Chain shown = chain();
    shown.point = point;
    shown.standing = board::Standing::shown;
    board_.chains.set(0, shown);
  }
  Status commit(Patch patch) {
    patch.based_on = directory().version;
    WEIR_ASSIGN(const board::Edit edit, edit_of(std::move(patch), directory(), board_, 1000));
    WEIR_TRY(apply(edit, board_));
    EXPECT_TRUE(follower_.follow(board_).value());
    EXPECT_EQ(directory().version, board_.directory->version);
    return ok();
  }
  Status add_break(const BreakRecord& record) {
    SourceRecord source = directory().sources.at("s01");
    source.breaks.push_back(record);
    return commit({.sources = {{"s01", source}}});
  }

  Directory old_ =
      load_directory(posix_file_system(), golden_path("office-directory-3.bin"), {}).value();
  board::Board board_ = *board_of(seed_of(old_));
  BoardDirectory follower_;
};

TEST_F(BoardDirectoryTest, AMoveEndsOnlyOnceTwoThatStayAreWholeAndHaveThePoint) {
  SourceRecord source = directory().sources.at("s01");
  source.placement = {.replicas = {"o1", "o2", "o3"}, .move = Move{"o4", "o3"}};
  ASSERT_EQ(commit({.sources = {{"s01", source}}}), ok());
  const board::Point point{Position{90}, 7};
  show(point);
  source.placement = after_move(source.placement, *source.placement.move);
  board::Tally tally;
  const auto may_end_after = [&](const NodeName& node, bool is_whole, const board::Point& tip) {
    tally.record(node, "s01", {.ruling = chain().ruling, .is_whole = is_whole, .points = {tip}});
    return check_moves({.sources = {{"s01", source}}}, directory(), board_, tally).ok();
  };
  EXPECT_FALSE(may_end_after("o3", true, point));
  EXPECT_FALSE(may_end_after("o1", true, point));
  EXPECT_FALSE(may_end_after("o2", true, {Position{80}, 6}));
  EXPECT_FALSE(may_end_after("o4", false, point));
  EXPECT_TRUE(may_end_after("o4", true, point));
}

TEST_F(BoardDirectoryTest, AnOldDirectoryIsCarriedWholeAndItsChainsAreInherited) {
  EXPECT_EQ(encode_entry(directory()), encode_entry(old_));
  EXPECT_EQ(chain().standing, board::Standing::inherited);
  EXPECT_EQ(chain().replicas, old_.sources.at("s01").placement.holders());
  EXPECT_TRUE(board_.keepers().has("o1"));
  EXPECT_FALSE(follower_.follow(board_).value());
}

TEST_F(BoardDirectoryTest, MembersAndReplicasChangeWithTheDirectory) {
  NodeRecord added;
  added.zone = "rack-b";
  ASSERT_EQ(
      commit({.nodes = {{"o9", added}}, .sources = {{"s02", {.placement = {.replicas = {"o9"}}}}}}),
      ok());
  EXPECT_EQ(board_.roster->members.at("o9").zone, "rack-b");
  EXPECT_EQ(*board_.chains.find("s02"), (board::Chain{.name = "s02", .replicas = {"o9"}}));
  added.draining = true;
  ASSERT_EQ(commit({.nodes = {{"o9", added}}}), ok());
  EXPECT_TRUE(board_.roster->members.at("o9").is_leaving);
}

TEST_F(BoardDirectoryTest, ANodeThatHasMissedManyChangesFindsTheSameDirectory) {
  BoardDirectory late;
  ASSERT_TRUE(late.follow(board_).ok());
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(commit({.event = AuditEvent{.detail = std::string(100, 'x')}}), ok());
  }
  EXPECT_LT(board_.directory->entries.size(), 150);
  ASSERT_TRUE(late.follow(board_).value());
  EXPECT_EQ(encode_entry(late.get()), encode_entry(directory()));
  EXPECT_EQ(directory().audit.size(), old_.audit.size() + 200);
}

TEST_F(BoardDirectoryTest, ABreakMayNotCutOffWhatHasBeenShown) {
  show({Position{50}, 7, 1, 900});
  const uint64_t ruling = chain().ruling;
  EXPECT_TRUE(
      absl::IsUnavailable(add_break({.facts = {.reason = "gap"}, .ended_at = Position{49}})));
  ASSERT_EQ(add_break({.facts = {.reason = "gap"}, .ended_at = Position{50}}), ok());
  EXPECT_EQ(chain().ruling, ruling + 1);
  EXPECT_EQ(chain().point, (board::Point{Position{50}, 7, 1, 900}));
}

TEST_F(BoardDirectoryTest, AnotherHistoryMustEarnTheTimeThatWasShown) {
  show({Position{50}, 7, 1, 900});
  ASSERT_EQ(
      add_break({.facts = {.reason = "restored"}, .ended_at = Position{60}, .followed = Descent{}}),
      ok());
  EXPECT_EQ(chain().point, (board::Point{Position{50}, 7, 1}));
  EXPECT_EQ(directory().sources.at("s01").breaks.back().given_ns, 900);
}

TEST_F(BoardDirectoryTest, AcceptingTheClocksSetsOnlyTheTimeAside) {
  show({Position{50}, 7, 1, 900});
  SourceRecord source = directory().sources.at("s01");
  ++source.clocks.count;
  ASSERT_EQ(commit({.sources = {{"s01", source}}}), ok());
  EXPECT_EQ(chain().point, (board::Point{Position{50}, 7, 1}));
}

TEST_F(BoardDirectoryTest, AStalePatchAndAnUnreadableEntryChangeNothing) {
  EXPECT_TRUE(absl::IsUnavailable(edit_of({.based_on = 1}, directory(), board_, 0).status()));
  ASSERT_EQ(apply(board::Edit{share(encode_entry(Patch{.based_on = 1}))}, board_), ok());
  EXPECT_FALSE(follower_.follow(board_).ok());
  EXPECT_EQ(directory().version, old_.version);
}

}  // namespace
}  // namespace weir::office
