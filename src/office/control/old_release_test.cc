#include "office/control/old_release.h"

#include "office/test_world.h"

namespace weir::office {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

// s01 is forked, and on o1, o2 and o3. All nodes but o4 have release 0.4.0.
class RulingInAnUpgrade : public testing::Test {
 protected:
  RulingInAnUpgrade() {
    for (const char* node : {"o1", "o2", "o3"}) {
      reports[node] = {.sequence = 1, .formats = {.known = kFirstFormatLevel}};
      ReplicaReport& replica = reports[node].replicas["s01"] = {.state = ReplicaState::open};
      replica.chain.successor = {.rival = Descent()};
    }
    reports["o4"] = {.sequence = 1, .formats = {.known = kFormatsOf041}};
  }

  std::string refusal_for(const NodeName& leader, const std::string& accepted = "") const {
    Roster roster(0s);
    for (const auto& [node, report] : reports) roster.record(node, report);
    const OfficeCommand command{"new-lineage", {{"source", "s01"}, {"accept", accepted}}};
    return message_of(check_beside_old_release(command, leader, directory, roster));
  }

  const Directory directory =
      seed_directory({World::peer("o1"), World::peer("o2"), World::peer("o3"), World::peer("o4")},
                     {{"s01", {}, {"o1", "o2", "o3"}}});
  std::map<NodeName, NodeReport> reports;
};

TEST_F(RulingInAnUpgrade, NeedsOneReplicaThatLooksForAThirdHistory) {
  EXPECT_THAT(refusal_for("o4"), HasSubstr("Upgrade one"));
  EXPECT_EQ(refusal_for("o4", "old-gap,third-history"), "");
  reports["o2"].formats.known = kFormatsOf041;
  EXPECT_EQ(refusal_for("o4"), "");
  EXPECT_EQ(refusal_for("o1"), "");
}

TEST_F(RulingInAnUpgrade, NamesAThirdHistoryThatItsLeaderWouldNot) {
  reports["o2"].formats.known = kFormatsOf041;
  reports["o2"].replicas["s01"].chain.successor->left_out = {{125}, {241}};
  EXPECT_THAT(refusal_for("o1"), EndsWith("--accept third-history"));
  EXPECT_EQ(refusal_for("o1", "third-history"), "");
}

}  // namespace
}  // namespace weir::office
