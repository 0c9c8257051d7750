#include "office/lineage/history_recall.h"

#include "store/test_node.h"

namespace weir::office {
namespace {

using test_store::end_of;

// The store holds the seals 2, and 7 and 8. The plant that it hears has others there.
class HistoryRecallTest : public testing::Test {
 protected:
  HistoryRecallTest() {
    chain.add_seals(9);
    for (const size_t seal : {0, 2, 7, 8}) node.offer(chain.sealed[seal]);
    heard = {chain.lineage(), chain.epochs, {.position = {900}}};
  }

  HistoryRecall open_blank() { return {node.office(), false, 0}; }
  Range seals(size_t first, size_t last) const {
    return {end_of(chain.sealed[first - 1]), end_of(chain.sealed[last])};
  }

  test_store::World world;
  test_store::Node node{world, "a"};
  test_store::Chain chain{1};
  Descent heard;
};

TEST_F(HistoryRecallTest, ASpanThatCameSinceTheOpeningIsNotTakenForTheHistoryThatRefused) {
  HistoryRecall recall = open_blank();
  ASSERT_EQ(recall.from_held_spans(heard), std::nullopt);
  node.offer(chain.sealed[5]);
  EXPECT_EQ(recall.from_refusal(seals(6, 7), heard).value().head.position, end_of(chain.sealed[8]));
}

TEST_F(HistoryRecallTest, PeersThatRecalledItFromDifferentRunsAgree) {
  const auto peer_that_refused = [&](Range range) {
    return ReplicaReport{.fork = Fork{}, .own = open_blank().from_refusal(range, heard).value()};
  };
  const ReplicaReport early = peer_that_refused(seals(2, 2));
  const ReplicaReport late = peer_that_refused(seals(7, 7));
  ASSERT_NE(early.own, late.own);
  EXPECT_EQ(open_blank().from_peers({&early, &late}, 0), late.own);
  EXPECT_TRUE(early.own.contradicts(heard));
  EXPECT_TRUE(late.own.contradicts(heard));
}

}  // namespace
}  // namespace weir::office
