#include "office/cluster/report.h"

#include <gtest/gtest.h>

namespace weir::office {
namespace {

// Each replica says whether the two plants ran side by side.
bool ran_side_by_side(const std::vector<bool>& verdicts) {
  std::vector<ReplicaReport> reports(verdicts.size());
  std::vector<const ReplicaReport*> all;
  for (ReplicaReport& report : reports) {
    report.state = ReplicaState::open;
    report.chain.successor = {.facts = {.seam = SeamBounds{.is_exact = verdicts[all.size()]}},
                              .rival = Descent()};
    all.push_back(&report);
  }
  return successor_among(all).value().facts.seam.value().is_exact;
}

TEST(SuccessorAmong, OneReplicasClockNeitherFeignsAnOverlapNorHidesOne) {
  EXPECT_FALSE(ran_side_by_side({true, false, false}));
  EXPECT_TRUE(ran_side_by_side({false, true, true}));
  EXPECT_TRUE(ran_side_by_side({true, true, false}));
}

}  // namespace
}  // namespace weir::office
