#include "office/lineage/risks.h"

#include <gmock/gmock.h>

namespace weir::office {
namespace {

using testing::AllOf;
using testing::HasSubstr;

const std::vector<Risk> kTwo = risks_of({.may_be_own = true, .parting_unseen = true}, "s01");

TEST(Risks, ARefusalShowsEveryOneThatApplies) {
  EXPECT_THAT(message_of(accept(kTwo, "").status()),
              AllOf(HasSubstr("dismiss-fork"), HasSubstr("may undo later corrections"),
                    HasSubstr("--accept same-history,unseen-parting")));
}

TEST(Risks, AcceptingOneWaivesNoOther) {
  EXPECT_THAT(message_of(accept(kTwo, "same-history,needless-loss").status()),
              HasSubstr("may undo later corrections"));
  EXPECT_FALSE(accept(risks_of({.plant_has_gap = true}, "s01"), "same-history").ok());
}

TEST(Risks, OnlyThoseThatWereTakenGoOnRecord) {
  EXPECT_EQ(accept(kTwo, "unseen-parting,needless-loss,same-history").value(),
            "same-history,unseen-parting");
  EXPECT_EQ(accept({}, "same-history").value(), "");
}

}  // namespace
}  // namespace weir::office
