#include "office/cluster/backlogs.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

// Chain "one" lands on a and is held by a, b, c. Chain "two" lands on d and is held by d, c, b.
class BacklogsTest : public testing::Test {
 protected:
  BacklogsTest() {
    directory_.sources["one"].placement.replicas = {"a", "b", "c"};
    directory_.sources["two"].placement.replicas = {"d", "c", "b"};
    for (const auto& [source, record] : directory_.sources) {
      reports_[record.placement.replicas.front()].landing.insert(source);
      for (const NodeName& node : record.placement.replicas) {
        directory_.nodes[node];
        reports_[node].replicas[source].state = ReplicaState::open;
      }
    }
  }

  void queue(const std::string& source, const NodeName& taker, uint64_t bytes) {
    reports_[source == "one" ? "a" : "d"].queued_bytes[source][taker] = bytes;
  }

  // Each as its chain and its node.
  std::string giving_way() {
    Roster roster(0s);
    for (const auto& [node, report] : reports_) roster.record(node, report);
    const Backlogs backlogs(directory_, roster);
    std::string found;
    for (const auto& [source, record] : directory_.sources) {
      for (const NodeName& node : record.placement.replicas) {
        if (backlogs.gives_way(source, node)) found += fmt::format("{}@{} ", source, node);
      }
    }
    return found;
  }

  Directory directory_;
  std::map<NodeName, NodeReport> reports_ = {
      {"a", {.boot = 1}}, {"b", {.boot = 1}}, {"c", {.boot = 1}}, {"d", {.boot = 1}}};
};

TEST_F(BacklogsTest, NobodyGivesWayWhileAMajorityKeepsUp) {
  EXPECT_EQ(giving_way(), "");
  queue("one", "b", 500);
  queue("two", "b", 400);
  EXPECT_EQ(giving_way(), "");
}

TEST_F(BacklogsTest, WhereAllAreSlowEachNodeServesTheChainThatItIsSecondFor) {
  queue("one", "b", 110);
  queue("one", "c", 100);
  queue("two", "b", 100);
  queue("two", "c", 110);
  EXPECT_EQ(giving_way(), "one@c two@b ");
}

TEST_F(BacklogsTest, AThirdCopyIsNeededOnceAPeerFails) {
  queue("one", "b", 100);
  queue("one", "c", 900);
  ASSERT_EQ(giving_way(), "one@c ");
  reports_["b"].replicas["one"].state = ReplicaState::gated;
  EXPECT_EQ(giving_way(), "");
}

TEST_F(BacklogsTest, ItDoesNotWaitForAPeerThatIsSlowWithEveryChain) {
  queue("one", "b", 100);
  queue("one", "c", 90);
  queue("two", "b", 100);
  EXPECT_EQ(giving_way(), "two@b ");
}

TEST_F(BacklogsTest, ANodeWithMoreDiodesBecomesTheThirdCopy) {
  queue("one", "b", 100);
  queue("one", "c", 100);
  ASSERT_EQ(giving_way(), "one@c ");
  reports_["b"].landing.insert("another");
  EXPECT_EQ(giving_way(), "one@b ");
}

TEST_F(BacklogsTest, ANodeWithLittleRoomSendsNoThirdCopyBeforeASecond) {
  queue("one", "b", 100);
  queue("one", "c", 90);
  queue("two", "b", 100);
  reports_["a"].room.was_short = true;
  EXPECT_EQ(giving_way(), "one@c two@b ");
}

TEST_F(BacklogsTest, TheReplicaOnTheLandingNodeNeverGivesWay) {
  queue("one", "a", 900);
  queue("one", "b", 100);
  EXPECT_EQ(giving_way(), "");
}

TEST(ThirdReplica, IsTheLastCountingRoundFromTheLandingNode) {
  const Placement placement{.replicas = {"a", "b", "c"}};
  EXPECT_EQ(third_replica(placement, "a"), "c");
  EXPECT_EQ(third_replica(placement, "b"), "a");
  EXPECT_EQ(third_replica(placement, "c"), "b");
  EXPECT_EQ(third_replica(placement, "x"), "c");
  EXPECT_EQ(third_replica(placement, std::nullopt), "c");
}

}  // namespace
}  // namespace weir::office
