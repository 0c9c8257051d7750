// A back-fill takes only the room that live data will not need.
#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

constexpr int kLiveRowsPerStep = 500;  // ten steps a second make about 40 kB

// The parameter is the link's Mbit/s.
class BackFill : public Substation, public testing::WithParamInterface<double> {
 protected:
  BackFill() { budget = {.outage = 30s, .catch_up = 4s, .link_mbit = GetParam()}; }

  SharedBytes noise(int rows, int64_t from_ns, int bits = 63) {
    std::string lines;
    for (int row = 0; row < rows; ++row) {
      lines += fmt::format("m v={}i {}\n", scheduler.random() >> (64 - bits), from_ns + row);
    }
    return encode_entry(leader().plant->parse(lines, {})->batch);
  }

  // Live data, and a back-fill of `old_rows` each step if it is let in.
  void run(Duration length, int old_rows, bool is_paused = false) {
    for (const Duration end = scheduler.now() + length; scheduler.now() < end;) {
      Plant& plant = *leader().plant;
      plant.write(noise(is_paused ? 1 : kLiveRowsPerStep, plant.wall_ns()),
                  [this](const Status& outcome) { refused_live += outcome.ok() ? 0 : 1; });
      if (has_unset_clock) plant.write(noise(1, 0), [](const Status&) {});
      const SharedBytes old = noise(old_rows + 1, back_filled, old_bits);
      if (old_rows > 0 && plant.admit_back_fill(old->size()).ok()) {
        plant.write(old, [](const Status&) {});
        back_filled += old_rows;
      }
      scheduler.run_for(100ms);
    }
  }

  void expect_no_live_write_refused() {
    for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 8'000'000;
    run(20s, 0);
    run(15s, 8 * kLiveRowsPerStep);
    EXPECT_GT(back_filled, 100'000);
    run(100s, 0);
    EXPECT_EQ(refused_live, 0);
  }

  bool has_unset_clock = false;  // one meter
  int old_bits = 63;
  int refused_live = 0;
  int64_t back_filled = 0;
};

TEST_P(BackFill, HoldsUpNoLiveWrite) { expect_no_live_write_refused(); }

TEST_P(BackFill, NorIfEachFileHasAnOldSample) {
  has_unset_clock = true;
  expect_no_live_write_refused();
}

TEST_P(BackFill, NorAfterAPauseInLiveData) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 8'000'000;
  run(20s, 0);
  scheduler.run_for(12s);
  run(15s, 8 * kLiveRowsPerStep);
  run(100s, 0);
  EXPECT_GT(back_filled, 50'000);
  EXPECT_EQ(refused_live, 0);
}

TEST_P(BackFill, NorIfItRunsDuringThePause) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 8'000'000;
  run(40s, 0);
  run(15s, 8 * kLiveRowsPerStep, true);
  run(130s, 0);
  EXPECT_GT(back_filled, 50'000);
  EXPECT_EQ(refused_live, 0);
}

TEST_P(BackFill, NorIfBothBeginTogether) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 8'000'000;
  ASSERT_EQ(write(leader(), "heartbeat", leader().plant->wall_ns(), 1), ok());
  scheduler.run_for(3s);
  run(120s, 8 * kLiveRowsPerStep);
  EXPECT_GT(back_filled, 50'000);
  EXPECT_EQ(refused_live, 0);
}

TEST_P(BackFill, NorIfItPacksFarBetterThanLiveData) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 8'000'000;
  old_bits = 8;
  run(30s, 30 * kLiveRowsPerStep);
  run(100s, 0);
  EXPECT_GT(back_filled, 50'000);
  EXPECT_EQ(refused_live, 0);
}

class BackFillAfterATrial : public BackFill {
 protected:
  BackFillAfterATrial() { budget = {}; }
};

TEST_P(BackFillAfterATrial, IsNotHeldForLiveDataThatHasStopped) {
  for (Node& node : nodes) node.machine.disk.faults.capacity_bytes = 50'000'000;
  run(20s, 0);
  scheduler.run_for(2min + 1s);  // its last seal closes, and no other begins
  for (int minutes = 0; minutes < 3; ++minutes) {
    const SharedBytes old = noise(10, minutes);
    ASSERT_EQ(leader().plant->admit_back_fill(old->size()), ok());
    leader().plant->write(old, [](const Status&) {});
    scheduler.run_for(1min);
  }
}

INSTANTIATE_TEST_SUITE_P(Links, BackFillAfterATrial, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(Links, BackFill, testing::Values(2.5, 5, 100));

}  // namespace
}  // namespace weir::test_substation
