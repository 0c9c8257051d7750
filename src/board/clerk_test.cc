// Short stories of the rules by which a board is settled.
#include "board/clerk.h"

#include <gtest/gtest.h>

#include "board/edit.h"

namespace weir::board {
namespace {

// The keepers a, b and c, which are open, and the spare nodes d and e.
class ClerkTest : public testing::Test {
 protected:
  ClerkTest() {
    Board first;
    first.id = {{1, 1}, 1};
    Roster roster{.keepers = {{"a", "b", "c"}}, .office = 1};
    for (const char* name : {"a", "b", "c", "d", "e"}) roster.members[name].boot = 1;
    first.roster = std::make_shared<const Roster>(roster);
    first_ = std::make_shared<const Board>(first);
    for (const auto& [name, member] : roster.members) {
      keepers_.emplace(name, Keeper(name, 1, {first.id.term, first_, false}))
          .first->second.learn(first_);
    }
  }

  Keeper& keeper(char name) { return keepers_.at(NodeName(1, name)); }
  void sync(char name) { keeper(name).synced(keeper(name).kept()); }
  void restart_on_first_disk(char name) {
    keeper(name) =
        Keeper(NodeName(1, name), keeper(name).boot() + 1, {first_->id.term, first_, false});
  }

  void gather_votes(Clerk& clerk, std::string_view names) {
    for (const char name : names) {
      keeper(name).promise(clerk.term());
      if (clerk.step() == Clerk::Step::proposing) keeper(name).accept(clerk.board());
      sync(name);
      clerk.hear(NodeName(1, name), keeper(name).vote(), keeper(name).on_disk().board);
    }
  }
  // Whether that ends the step.
  bool call_roll(Clerk& clerk, std::string_view names) {
    if (clerk.may_call_roll()) clerk.call_roll();
    for (const char name : names)
      clerk.hear_present(NodeName(1, name), clerk.roll(), keeper(name).vote());
    return clerk.step() == Clerk::Step::ready;
  }
  bool carry(Clerk& clerk, std::string_view names) {
    gather_votes(clerk, names);
    return call_roll(clerk, names);
  }
  void propose(Clerk& clerk, const std::optional<Keepers>& keepers = std::nullopt) {
    Board draft = *clerk.board();
    Roster roster = *draft.roster;
    for (auto& [name, member] : roster.members) member.boot = keepers_.at(name).boot();
    if (keepers) roster.keepers = *keepers;
    draft.roster = std::make_shared<const Roster>(roster);
    clerk.propose(draft);
  }

  BoardPtr first_;
  std::map<NodeName, Keeper> keepers_;
};

TEST_F(ClerkTest, ANewClerkGoesOnFromTheHighestBoardThatItHearsOf) {
  Clerk old({2, 1}, first_);
  ASSERT_TRUE(carry(old, "ab"));
  propose(old);
  ASSERT_TRUE(carry(old, "ab"));
  Clerk next({3, 1}, first_);
  ASSERT_TRUE(carry(next, "cb"));
  EXPECT_EQ(next.board()->id, old.board()->id);
}

TEST_F(ClerkTest, AVoteFromBeforeARestartDoesNotCount) {
  Clerk slow({3, 1}, first_);
  gather_votes(slow, "a");
  restart_on_first_disk('a');
  // The forgotten promise lets a lower term open a, and settle a board that c does not have.
  Clerk rival({2, 1}, first_);
  ASSERT_TRUE(carry(rival, "abc"));
  propose(rival);
  ASSERT_TRUE(carry(rival, "abc"));
  keeper('a').learn(rival.board());
  propose(rival);
  ASSERT_TRUE(carry(rival, "ab"));

  gather_votes(slow, "c");
  EXPECT_FALSE(call_roll(slow, "c"));
  EXPECT_FALSE(call_roll(slow, "a"));
  ASSERT_TRUE(carry(slow, "ac"));
  EXPECT_EQ(slow.board()->id, rival.board()->id);
}

TEST_F(ClerkTest, AVoteThatComesAfterTheRollCallBeganNeedsAnother) {
  Clerk clerk({2, 1}, first_);
  gather_votes(clerk, "ab");
  ASSERT_FALSE(call_roll(clerk, "a"));
  gather_votes(clerk, "c");
  clerk.hear_present("c", clerk.roll(), keeper('c').vote());
  EXPECT_EQ(clerk.step(), Clerk::Step::claiming);
  EXPECT_TRUE(call_roll(clerk, "ac"));
}

TEST_F(ClerkTest, AJointBoardNeedsBothSets) {
  for (const auto& [first, rest] : {std::pair("cde", "a"), std::pair("ab", "de")}) {
    Clerk clerk({keeper('a').kept().promise.count + 1, 1}, first_);
    ASSERT_TRUE(carry(clerk, "abcde"));
    propose(clerk);
    ASSERT_TRUE(carry(clerk, "abcde"));
    propose(clerk, Keepers{{"c", "d", "e"}, {"a", "b", "c"}});
    EXPECT_FALSE(carry(clerk, first));
    gather_votes(clerk, rest);
    EXPECT_TRUE(call_roll(clerk, "abcde"));
  }
}

TEST_F(ClerkTest, AKeeperTellsOnlyWhatIsOnItsDisk) {
  Clerk clerk({2, 1}, first_);
  keeper('a').promise(clerk.term());
  EXPECT_EQ(keeper('a').vote().promise, first_->id.term);
  ASSERT_TRUE(carry(clerk, "ab"));
  propose(clerk);
  keeper('a').accept(clerk.board());
  EXPECT_EQ(keeper('a').vote().board, first_->id);
}

TEST_F(ClerkTest, ANodeOpensOnlyOnceItsDiskHasTheBoardThatNamesIt) {
  restart_on_first_disk('c');
  Clerk clerk({2, 1}, first_);
  ASSERT_TRUE(carry(clerk, "ab"));
  propose(clerk);
  ASSERT_TRUE(carry(clerk, "ab"));
  keeper('c').learn(clerk.board());
  EXPECT_FALSE(keeper('c').is_open());
  sync('c');
  EXPECT_EQ(keeper('c').shown(), clerk.board()->id);
}

}  // namespace
}  // namespace weir::board
