#include "office/lineage/seam_bounds.h"

#include "office/lineage/succession.h"
#include "store/test_node.h"

namespace weir::office {
namespace {

using test_store::end_of;

// The store has six seals. A rival is at position 900.
class SeamBoundsTest : public testing::Test {
 protected:
  SeamBoundsTest() { chain.add_seals(6); }

  // Its own election comes two entries after that seal.
  Manifest restored_to(size_t seal) const {
    const Landmark follows = chain.sealed[seal]->header().last.landmark();
    return {.lineage = chain.lineage(),
            .epochs = {chain.epochs[0], {follows.position + 3, 5, follows}},
            .head = {.position = {900}}};
  }

  SeamBounds bounds_of(const Manifest& rival, const std::vector<Epoch>& old = {}) const {
    const Parting parting =
        node.store->snapshot()->parting_from(rival.lineage, landmarks_in(rival)).value();
    LineageBreak facts;
    place_seam(node.office(), rival, parting, old, facts);
    return facts.seam.value();
  }

  test_store::World world;
  test_store::Node node{world, "a"};
  test_store::Chain chain{1};
};

TEST_F(SeamBoundsTest, EndBeforeTheRivalsOwnElectionOrElseAtTheRuling) {
  node.offer(chain.sealed);
  Manifest rival = restored_to(2);
  EXPECT_EQ(bounds_of(rival), SeamBounds{end_of(chain.sealed[2]) + 2});
  rival.epochs.pop_back();
  EXPECT_EQ(bounds_of(rival), SeamBounds{{900}});
}

TEST_F(SeamBoundsTest, ARebuiltPlantHasNoSeam) {
  node.offer(chain.sealed);
  const Manifest rebuilt{.lineage = 2, .epochs = {{{1}, 2}}, .head = {.position = {900}}};
  EXPECT_EQ(bounds_of(rebuilt), SeamBounds{});
}

TEST_F(SeamBoundsTest, AnElectionInARangeThatWasGivenUpMayBeTheOldHistorys) {
  node.offer(chain.sealed[0]);
  ASSERT_EQ(node.start_lineage({node.store->position(), chain.lineage(), end_of(chain.sealed[2])}),
            ok());
  node.offer(test_store::part(chain.sealed, 3, 6));
  EXPECT_EQ(bounds_of(restored_to(1)), SeamBounds{{900}});
  EXPECT_EQ(bounds_of(restored_to(3)), SeamBounds{end_of(chain.sealed[3]) + 2});
  // Unless that history's head lists its elections.
  EXPECT_EQ(bounds_of(restored_to(1), restored_to(1).epochs), SeamBounds{{900}});
  EXPECT_EQ(bounds_of(restored_to(1), {chain.epochs[0]}), SeamBounds{end_of(chain.sealed[1]) + 2});
}

TEST_F(SeamBoundsTest, AHistoryThatWasEndedMayHaveRunUntilItsLastStart) {
  node.offer(chain.sealed);
  ASSERT_EQ(node.start_lineage({.old_last = node.store->position(),
                                .lineage = chain.lineage(),
                                .shared_through = end_of(chain.sealed[1])}),
            ok());
  Manifest returned = restored_to(4);
  EXPECT_EQ(bounds_of(returned), SeamBounds{end_of(chain.sealed[4]) + 2});
  returned.epochs.push_back({{801}, 7, {{800}, 1}});
  returned.landmarks = {{{810}, 1}};
  EXPECT_EQ(bounds_of(returned), (SeamBounds{{810}, true}));
  returned.epochs.resize(1);
  returned.landmarks = {chain.sealed[4]->header().last.landmark()};
  EXPECT_EQ(bounds_of(returned), (SeamBounds{{900}, true}));
  EXPECT_EQ(bounds_of(restored_to(1)), SeamBounds{end_of(chain.sealed[1]) + 2});
}

}  // namespace
}  // namespace weir::office
