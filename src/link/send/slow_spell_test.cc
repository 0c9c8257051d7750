// The sender does not take a stall or a slow spell for the diode's lasting rate.
#include <gtest/gtest.h>

#include "link/test_link.h"

namespace weir::test_link {
namespace {

TEST(Sender, TwoStallsOfAQuietPlantAreNotTakenForASlowDiode) {
  Link link(27, {.outage = 20min, .catch_up = 50s, .link_mbit = 2}, 0);
  link.faults.drop = 0;
  link.plant.start_sender();
  for (int stall = 0; stall < 2; ++stall) {
    link.scheduler.run_for(5s);
    link.suffer(DiodeMode::stall, 8s);
  }
  link.scheduler.run_for(1s);
  link.plant.bytes_per_s = 50'000;
  link.suffer(DiodeMode::blackhole, 150ms);
  link.plant.bytes_per_s = 0;
  link.suffer(DiodeMode::blackhole, 150ms);
  link.scheduler.run_for(2s);
  EXPECT_EQ(link.office.store->applied().position, link.plant.store->applied().position);
}

TEST(Sender, TheRateIsBackWithinSecondsOfAStall) {
  for (const double files_per_hour : {18'000, 50'000}) {
    Link link(29, {.outage = 20s, .catch_up = 5s, .link_mbit = 4, .files_per_hour = files_per_hour},
              0);
    link.plant.start_sender();
    for (int round = 0; round < 60; ++round) {
      link.plant.bytes_per_s = round % 3 == 0 ? 2000 : 0;
      link.scheduler.run_for(40s);
      for (int stall = 0; stall <= round % 4; ++stall) {
        link.scheduler.run_for(link.scheduler.between(10ms, 1s));
        link.suffer(DiodeMode::stall, link.scheduler.between(1s, 15s));
      }
      link.scheduler.run_for(4s);
      EXPECT_GT(link.office.newest.budget.link_bytes_per_s, 100'000) << round;
      link.scheduler.run_for(6s);
      EXPECT_GT(link.office.newest.budget.link_bytes_per_s, 425'000) << round;
    }
  }
}

TEST(Sender, LateHeartbeatsOfAnIdlePlantDoNotLowerItsRate) {
  for (const double files_per_s : {0.3, 0.5, 0.8}) {
    Link link(31, {.outage = 20s, .catch_up = 5s, .link_mbit = 4, .files_per_hour = 18'000}, 0);
    link.plant.start_sender();
    link.scheduler.run_for(1min);
    link.faults.files_per_s = files_per_s;
    link.scheduler.run_for(20s);
    link.faults.files_per_s = 0;
    link.plant.bytes_per_s = 2000;
    link.scheduler.run_for(4s);
    EXPECT_GT(link.office.newest.budget.link_bytes_per_s, 100'000) << files_per_s;
  }
}

}  // namespace
}  // namespace weir::test_link
