#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "office/control/retire_command.h"
#include "office/control/rulings.h"

namespace weir::office {
namespace {

using testing::HasSubstr;

constexpr int64_t kHourNs = 3'600'000'000'000;

// A ruling has taken the chain's time back from the third hour to the first. One replica's disk is
// full, so it has not come to that break.
class StuckBeforeABreak : public testing::Test {
 protected:
  StuckBeforeABreak() {
    Admission run{.last = {.position = Position{9}, .wall_ns = 2 * kHourNs}};
    run.facts.admitted.emplace();
    current.holdings.era = 1;
    current.chain.complete_through_ns = kHourNs;
    current.left_out.emplace_back();
    current.admissible = {run};
    stuck.chain.complete_through_ns = 3 * kHourNs;
    stuck.pool_is_full = true;
    current.hears_nothing = stuck.hears_nothing = true;
  }

  ReplicaReport current;
  ReplicaReport stuck;
  SourceRecord source;
};

TEST_F(StuckBeforeABreak, ItsTimeHidesNoRiskOfAnAdmission) {
  const OfficeCommand admit{.arguments = {{"source", "s01"}, {"accept", "mixed-histories"}}};
  const Result<std::string> done = rule_admission(admit, {&current, &stuck}, 0, source);
  EXPECT_THAT(std::string(done.status().message()), HasSubstr("unheard-writes"));
}

TEST_F(StuckBeforeABreak, ItsTimeIsNotAuditedAsDelivered) {
  const Result<std::string> done = retire_source("s01", "closed", true, {&current, &stuck}, source);
  EXPECT_THAT(done.value(), HasSubstr("delivered through " + format_wall(kHourNs)));
}

}  // namespace
}  // namespace weir::office
