#include "node/alarm_watch.h"

#include <gmock/gmock.h>

#include "fake/machine.h"

namespace weir {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const auto kFiring = HasSubstr(R"("state":"firing")");
const auto kResolved = HasSubstr(R"("state":"resolved")");

struct Webhook : testing::Test {
  Webhook() { start(); }

  void start() {
    machine.kill();
    watch.emplace(machine, machine.disk, "/alarms", "o1", [this](const std::string& notice) {
      if (reachable) notices.push_back(notice);
      noted_by_then = read_file(machine.disk, "/alarms").value_or("");
      return reachable ? ok() : unavailable("down");
    });
    watch->add([this] { return current; },
               [this](const std::string&, const Alarm&) { return is_seen; });
  }

  fake::Scheduler scheduler{1};
  fake::Network network{scheduler};
  fake::Machine machine{network, "o1"};
  bool reachable = true;
  bool is_seen = true;
  std::vector<std::string> notices;
  std::string noted_by_then;
  const AlarmWatch::Alarms silent{{"s01", {"silent", "Silent for 10 s.", "Check the diode."}}};
  AlarmWatch::Alarms current = silent;
  std::optional<AlarmWatch> watch;
};

TEST_F(Webhook, HearsStartAndEndOnceAndInOrderDespiteAnOutage) {
  reachable = false;
  scheduler.run_for(3s);
  current[0].second.message = "Silent for 13 s.";
  scheduler.run_for(3s);
  current.clear();
  scheduler.run_for(3s);
  reachable = true;
  scheduler.run_for(10s);
  EXPECT_THAT(notices, ElementsAre(kFiring, kResolved));
}

TEST_F(Webhook, HearsOnceOfTheEndOfAnAlarmThatARestartMends) {
  scheduler.run_for(3s);
  current.clear();
  for (int restarts = 0; restarts < 2; ++restarts) {
    start();
    scheduler.run_for(1min);
    EXPECT_THAT(notices, ElementsAre(kFiring, kResolved));
  }
}

TEST_F(Webhook, HearsOfNoAlarmThatARestartWouldForget) {
  for (int64_t number = 0; number < 20; ++number) {
    current[0].first = fmt::format("s{}", number);
    current.push_back(current[0]);
    ASSERT_TRUE(scheduler.run_until([&] { return std::ssize(notices) > number; }, 3s));
    EXPECT_THAT(noted_by_then, HasSubstr(current[0].first));
  }
}

TEST_F(Webhook, HearsOfAnEndThatItMissedBeforeARestart) {
  scheduler.run_for(3s);
  reachable = false;
  current.clear();
  scheduler.run_for(3s);
  start();
  reachable = true;
  scheduler.run_for(1min);
  EXPECT_THAT(notices, ElementsAre(kFiring, kResolved));
}

TEST_F(Webhook, HearsNoEndOfAnAlarmThatTakesAWhileToShowAfterARestart) {
  scheduler.run_for(3s);
  current.clear();
  start();
  scheduler.run_for(15s);
  current = silent;
  scheduler.run_for(1min);
  EXPECT_THAT(notices, ElementsAre(kFiring, kFiring));
}

TEST_F(Webhook, HearsNoEndWhileTheSubjectIsOutOfSight) {
  scheduler.run_for(3s);
  current.clear();
  is_seen = false;
  scheduler.run_for(1h);
  is_seen = true;
  scheduler.run_for(15s);
  EXPECT_THAT(notices, ElementsAre(kFiring));
  scheduler.run_for(20s);
  EXPECT_THAT(notices, ElementsAre(kFiring, kResolved));
}

}  // namespace
}  // namespace weir
