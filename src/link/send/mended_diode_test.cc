// A slow diode mends, and then loses the files with a plant's last writes. At the slow rate, the
// plant's earlier writes would fill the link.
#include <gtest/gtest.h>

#include "link/test_link.h"

namespace weir::test_link {
namespace {

constexpr Budget kBudget{.loss = 0.1,
                         .burst = 2,
                         .outage = 120s,
                         .catch_up = 5s,
                         .link_mbit = 1.3,
                         .files_per_hour = 18'000};

Duration wait_for_the_last_write(double bytes_per_s) {
  Link link(1, kBudget, bytes_per_s);
  link.faults = {.queue_mb = 0.01};
  link.plant.start_sender();
  link.scheduler.run_for(3400ms);
  link.faults.mbit = 0.1;
  link.scheduler.run_for(9s);
  link.faults.mbit = 0;
  link.scheduler.run_for(1s);
  EXPECT_LT(link.time_to_current(1min), 1s);
  link.suffer(DiodeMode::blackhole, 2 * kBudget.tick());
  link.plant.bytes_per_s = 0;
  return link.time_to_current(1min, 0s);
}

TEST(MendedDiode, AWriteWhoseFileIsLostShowsWithinTenSeconds) {
  for (const double bytes_per_s : {6'000, 12'000, 20'000, 30'000})
    EXPECT_LE(to_seconds(wait_for_the_last_write(bytes_per_s)), 10) << bytes_per_s;
}

}  // namespace
}  // namespace weir::test_link
