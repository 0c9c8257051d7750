#include "office/lineage/risks.h"

#include <gmock/gmock.h>

namespace weir::office {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::vector<Risk> kTwo =
    risks_of({.parting_unseen = true, .old_gaps = Range{{4}, {8}}}, "s01");

TEST(Risks, ARefusalShowsEveryOneThatApplies) {
  EXPECT_THAT(message_of(accept(kTwo, "").status()),
              AllOf(HasSubstr("positions 5 to 8"), HasSubstr("may undo later corrections"),
                    HasSubstr("--accept unseen-parting,old-gap")));
}

TEST(Risks, AcceptingOneWaivesNoOther) {
  EXPECT_THAT(message_of(accept(kTwo, "old-gap,needless-loss").status()),
              HasSubstr("may undo later corrections"));
  EXPECT_FALSE(accept(risks_of({.plant_has_gap = true}, "s01"), "old-gap").ok());
}

TEST(Risks, OnlyThoseThatWereTakenGoOnRecord) {
  EXPECT_EQ(accept(kTwo, "unseen-parting,needless-loss,old-gap").value(), "unseen-parting,old-gap");
  EXPECT_EQ(accept({}, "old-gap").value(), "");
}

}  // namespace
}  // namespace weir::office
