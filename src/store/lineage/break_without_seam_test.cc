// Breaks without a seam, as releases up to 0.3.0 stored them, go on giving the answers that they
// gave.
#include "store/test_node.h"

namespace weir::test_store {
namespace {

Tick write(uint64_t value) { return {.writes = {{"valve", 1, ValueType::integer, value}}}; }

class BreakWithoutASeam : public testing::Test {
 protected:
  BreakWithoutASeam() {
    old.add_seals(1);
    parted = old.last().position;
    copy = old;
    copy.random.seed(7);
  }

  // Both histories are read, from live spans and from files.
  uint64_t value_after(LineageBreak facts) {
    for (Chain* chain : {&old, &copy}) chain->add({.closes_seal = true});
    facts.old_last = old.last().position;
    facts.lineage = old.lineage();
    facts.log_time = copy.last().log_time;
    for (Node* node : {&a, &b}) {
      node->offer(node == &a ? old.live : old.sealed);
      EXPECT_EQ(node->start_lineage(facts), ok());
      node->offer(node == &a ? copy.live : copy.sealed);
    }
    EXPECT_EQ(a.table(), b.table());
    return a.table().at({"valve", 1}).bits;
  }

  // The old history writes 5 and then 6. A copy that was not heard for long writes 5 as well.
  uint64_t value_if_the_copy_writes_after(int seconds) {
    for (Chain* chain : {&old, &copy}) {
      if (chain == &old) old.add(write(5));
      if (chain == &old) old.add(write(6));
      for (int second = 0; second < 40; ++second) {
        chain->add(chain == &copy && second == seconds ? write(5) : Tick{});
      }
    }
    return value_after({.doubted_through = copy.last().position});
  }

  World world;
  Chain old{1};
  Chain copy{1};
  Position parted;
  Node a{world, "a"};
  Node b{world, "b"};
};

TEST_F(BreakWithoutASeam, ARepeatOfWhatWasGivenUpUndoesNoLaterCorrection) {
  old.add(write(5));
  old.add({.writes = {{"deleted", 1}, {"untouched", 1}}, .closes_seal = true});
  copy = old;
  const Position resumed = old.last().position;
  old.add(write(6));
  old.add({.erasure = Erasure{{"deleted"}, 1, 1}, .closes_seal = true});
  copy.add_seals(1);

  a.offer(old.sealed.front());
  ASSERT_EQ(a.start_lineage({.old_last = parted, .lineage = old.lineage(), .new_after = resumed}),
            ok());
  a.offer(old.sealed.back());
  ASSERT_EQ(a.start_lineage({.old_last = old.last().position,
                             .lineage = old.lineage(),
                             .new_after = parted,
                             .shared_through = parted,
                             .doubted_through = copy.last().position,
                             .log_time = copy.last().log_time}),
            ok());
  a.offer(copy.sealed);
  const Table table = a.table();
  EXPECT_EQ(table.at({"valve", 1}).bits, 6);
  EXPECT_FALSE(table.contains({"deleted", 1}));
  EXPECT_TRUE(table.contains({"untouched", 1}));
}

TEST_F(BreakWithoutASeam, AnEqualValueLongAfterThePartingIsNew) {
  EXPECT_EQ(value_if_the_copy_writes_after(15), 5);
}

TEST_F(BreakWithoutASeam, ARequestThatWasUnderWayAtThePartingUndoesNoCorrection) {
  EXPECT_EQ(value_if_the_copy_writes_after(2), 6);
}

// The old history is a clone that held its election first. The original saved a 7 before its own.
TEST_F(BreakWithoutASeam, AWriteBetweenTwoCloseElectionsLoses) {
  old.add({.opens_epoch = true});
  old.add(write(6));
  copy.add(write(7));
  const Position elected = copy.last().position;
  copy.add({.opens_epoch = true});
  const uint64_t value = value_after(
      {.shared_through = parted, .doubted_through = elected, .election = {0, parted + 1}});
  EXPECT_EQ(value, 6);
}

// A paused leader took a 7 that nobody acknowledged, and the plant is restored from its disk. The
// elections are far apart, so the break names neither.
TEST_F(BreakWithoutASeam, AWriteBetweenTwoDistantElectionsWins) {
  old.add({.opens_epoch = true});
  old.add(write(6));
  copy.add(write(7));
  for (int second = 0; second < 8; ++second) copy.add({});
  copy.add({.opens_epoch = true});
  const uint64_t value = value_after({.shared_through = parted, .doubted_through = parted});
  EXPECT_EQ(value, 7);
}

}  // namespace
}  // namespace weir::test_store
