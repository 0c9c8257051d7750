#include "node/alarm_watch.h"

#include <gmock/gmock.h>

#include "fake/machine.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(AlarmWatch, WebhookHearsStartAndEndOnceAndInOrderDespiteAnOutage) {
  fake::Scheduler scheduler(1);
  fake::Network network(scheduler);
  fake::Machine machine(network, "o1");
  bool reachable = false;
  std::vector<std::string> notices;
  AlarmWatch watch(machine, "o1", [&](const std::string& notice) {
    if (reachable) notices.push_back(notice);
    return reachable ? ok() : unavailable("down");
  });
  AlarmWatch::Alarms current{{"s01", {"silent", "Silent for 10 s.", "Check the diode."}}};
  watch.add([&] { return current; });

  scheduler.run_for(3s);
  current[0].second.message = "Silent for 13 s.";
  scheduler.run_for(3s);
  current.clear();
  scheduler.run_for(3s);
  reachable = true;
  scheduler.run_for(10s);

  EXPECT_THAT(notices,
              ElementsAre(HasSubstr(R"("state":"firing")"), HasSubstr(R"("state":"resolved")")));
}

}  // namespace
}  // namespace weir
