#include "office/test_gateway.h"

namespace weir::office {
namespace {

TEST_F(ThroughAGateway, FilesOfASourceThatARestoredOfficeHasForgottenAreKept) {
  const auto enrol = [&] {
    return world_.run("enrol", {{"source", "s09"}, {"key", World::key_of("s09")}}).ok();
  };
  std::vector<fake::Disk::Image> backup;
  stop_office_for(0s);
  std::ranges::transform(nodes_, std::back_inserter(backup),
                         [&](const NodeName& node) { return world_.machine(node).disk.image(); });
  start_office();
  gateway_.take_files_of("s09");
  ASSERT_TRUE(world_.eventually(enrol));
  world_.start_plant("s09");
  world_.run_for(5s);
  ASSERT_TRUE(world_.catches_up("s09"));

  stop_office_for(1s);
  for (size_t at = 0; at < nodes_.size(); ++at) world_.machine(nodes_[at]).disk.restore(backup[at]);
  start_office();
  world_.forget_reads();
  world_.run_for(5s);
  gateway_.crash();
  gateway_.start();
  world_.run_for(4 * kSmallBudget.outage);
  EXPECT_THAT(gateway_.alarm_codes(), testing::Contains("files_not_enrolled"));
  ASSERT_TRUE(enrol());
  EXPECT_TRUE(world_.catches_up("s09"));
  EXPECT_THAT(gateway_.alarm_codes(), testing::IsEmpty());
}

}  // namespace
}  // namespace weir::office
