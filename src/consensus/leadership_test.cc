#include "consensus/leadership.h"

#include <gtest/gtest.h>

namespace weir::raft {
namespace {

// "a" has just won term 3, with an entry of term 1 that no other node has yet.
class LeadershipTest : public ::testing::Test {
 protected:
  LeadershipTest() { advance(); }

  void advance() {
    leadership.advance({now});
    log.begin_write();
    log.finish_write();
    leadership.advance({now});
  }
  void acknowledge(const NodeName& from, uint64_t position) {
    leadership.on(from, Ack{Position{position}, Position{position}, true});
    advance();
  }
  void propose(uint64_t serial) {
    leadership.on("a", Forward{{7, serial}, false, share("x")});
    advance();
  }

  Duration now{};
  Group group{"a", {"a", "b", "c"}};
  EntryLog log{{}, {EntryHead{.point = {Position{1}, Term{1}}}}};
  Outbox outbox;
  Leadership leadership{group, {1s, 2s, 1000}, {Term{3}, 99}, log, outbox};
};

TEST_F(LeadershipTest, CommitsAnEarlierTermOnlyThroughAnEntryOfItsOwn) {
  acknowledge("b", 1);
  EXPECT_EQ(log.committed(), Position{0});
  acknowledge("b", 2);
  EXPECT_EQ(log.committed(), Position{2});
}

TEST_F(LeadershipTest, StopsCountingAFollowerThatCameBackWithLess) {
  leadership.on("b", Ack{Position{2}, Position{2}, true});
  acknowledge("b", 0);
  EXPECT_EQ(log.committed(), Position{0});
}

TEST_F(LeadershipTest, HoldsWritesWhileItVotesASilentNodeOutStepByStep) {
  leadership.tick(true, {});
  leadership.tick(true, {});
  acknowledge("b", 2);
  propose(1);
  EXPECT_EQ(log.last().position, Position{3});
  EXPECT_EQ(log.last().membership, (Membership{Stage::pair, 2}));
  acknowledge("b", 3);
  EXPECT_EQ(log.point(Position{4}).membership, (Membership{Stage::sealed, 2}));
  acknowledge("b", 4);
  acknowledge("b", 4);
  EXPECT_EQ(log.last().position, Position{5});
}

TEST_F(LeadershipTest, WritersThatTookTurnsComeToShareOneCommit) {
  acknowledge("b", 2);
  propose(1);
  propose(2);
  EXPECT_EQ(log.last().position, Position{3});
  now += 1ms;
  acknowledge("b", 3);
  EXPECT_EQ(leadership.lingers_until(), now + 1ms);
  propose(3);  // the first writer's next
  acknowledge("b", 4);
  EXPECT_EQ(log.last().position, Position{5});

  now += 1s;
  acknowledge("b", 5);
  propose(4);
  acknowledge("b", 4);
  EXPECT_EQ(log.last().position, Position{5});
  now += 2ms;  // the other writer has stopped
  advance();
  EXPECT_EQ(log.last().position, Position{6});
  now += 1ms;
  acknowledge("b", 6);
  propose(5);  // and one that is alone never waits
  EXPECT_EQ(log.last().position, Position{7});
}

TEST_F(LeadershipTest, NeitherCountsNorSendsUncommittedEntriesToAVotedOutNode) {
  leadership.tick(true, {});
  leadership.tick(true, {});
  acknowledge("b", 2);
  outbox.clear();
  acknowledge("c", 2);
  EXPECT_TRUE(std::ranges::none_of(outbox, [](const Outgoing& outgoing) {
    return outgoing.to == "c" && std::holds_alternative<Append>(outgoing.message.body);
  }));
  acknowledge("c", 3);
  EXPECT_EQ(log.committed(), Position{2});
}

}  // namespace
}  // namespace weir::raft
