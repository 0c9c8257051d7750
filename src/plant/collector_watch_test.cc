#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Collectors : public Substation {
 protected:
  Collectors() { budget = {.files_per_hour = 3600}; }

  void report(bool is_up, int dropped, Duration age = {}) {
    scheduler.run_for(1s);
    Plant& plant = *follower().plant;
    const std::string lines = fmt::format(
        "weir_collector,collector=north waiting_bytes=5i,dropped={0}i {1}\n"
        "weir_collector,collector=north,device=rtu up={2} {1}\n",
        dropped, plant.wall_ns() - age.count(), is_up);
    const SharedBytes entry = encode_entry(plant.parse(lines, {})->batch);
    ASSERT_EQ(outcome_of<Status>([&](auto done) { plant.write(entry, std::move(done)); }), ok());
    scheduler.run_for(3s);
  }
  std::vector<std::string> alarms() {
    std::vector<std::string> said;
    for (const Alarm& alarm : leader().plant->health().alarms) said.push_back(alarm.message);
    return said;
  }
};

TEST_F(Collectors, ALostDeviceAndDroppedDataAreToldOfWhileTheyLast) {
  report(true, 0);
  EXPECT_THAT(alarms(), IsEmpty());
  report(false, 3);
  EXPECT_THAT(alarms(), ElementsAre("no data from rtu at north", "data was dropped by north"));
  report(true, 0);
  report(false, 3, 1h);
  EXPECT_THAT(alarms(), IsEmpty());
}

TEST_F(Collectors, OneThatAPowerCutHasKilledIsMissed) {
  report(true, 0);
  for (Node& node : nodes) stop(node);
  for (Node& node : nodes) start(node);
  scheduler.run_for(55s);
  EXPECT_THAT(alarms(), IsEmpty());
  scheduler.run_for(10s);
  EXPECT_THAT(alarms(), ElementsAre("no word from north"));
  report(true, 0);
  EXPECT_THAT(alarms(), IsEmpty());
}

}  // namespace
}  // namespace weir::test_substation
