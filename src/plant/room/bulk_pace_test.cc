#include "plant/room/bulk_pace.h"

#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

constexpr double kLinkBytesPerS = 250'000;

class Bulk : public Substation {
 protected:
  Bulk() { budget = {.loss = 0, .link_mbit = kLinkBytesPerS * 8e-6}; }

  SharedBytes noise(int rows, int64_t from_ns) {
    std::string lines;
    for (int row = 0; row < rows; ++row) {
      lines += fmt::format("m v={}i {}\n", scheduler.random() >> 1, from_ns + row);
    }
    return encode_entry(leader().plant->parse(lines, {})->batch);
  }

  // Sends its next request as soon as the last is answered.
  void back_fill_through(Node& node, int rows) {
    node.plant->write_bulk(noise(rows, sent_rows), rows, 3s,
                           [this, &node, rows](const Status& saved) {
                             (saved.ok() ? old_rows[&node] : refused_rows) += rows;
                             scheduler.at(scheduler.now() + 1ms,
                                          [this, &node, rows] { back_fill_through(node, rows); });
                           });
    sent_rows += rows;
  }

  // Gives the share of the link that the history has grown by.
  double run_beside_live_data(int live_rows_per_s) {
    const auto stored = [this] {
      const StoreStats stats = store_of(leader()).stats();
      return static_cast<double>(stats.file_bytes + stats.live_bytes);
    };
    const double before = stored();
    for (int step = 0; step < 300; ++step) {
      Plant& plant = *leader().plant;
      plant.write(noise(live_rows_per_s / 10, plant.wall_ns()),
                  [](const Status& saved) { EXPECT_EQ(saved, ok()); });
      scheduler.run_for(100ms);
      unsent_max = std::max(unsent_max, plant.sender().stats().unsent_bytes);
    }
    return (stored() - before) / (30 * kLinkBytesPerS);
  }

  int64_t sent_rows = 0;
  std::map<Node*, int64_t> old_rows;
  int64_t refused_rows = 0;
  uint64_t unsent_max = 0;
};

TEST_F(Bulk, ThreeWritersShareTheLinkAndLeaveNoQueueAheadOfLiveData) {
  scheduler.run_for(2s);
  for (Node& node : nodes) back_fill_through(node, 2000);
  const double share = run_beside_live_data(100);
  const double wanted = *BulkPace::rate_for(budget, {.link = 1});
  EXPECT_GT(share, 0.85 * wanted);
  EXPECT_LT(share, 1.15 * wanted);
  EXPECT_LT(unsent_max, 2 * kLinkBytesPerS);
  for (Node& node : nodes) EXPECT_GT(old_rows[&node], 0) << node.machine.self();
}

TEST_F(Bulk, OneWriterThatWaitsIsNeverRefused) {
  scheduler.run_for(2s);
  back_fill_through(follower(), 5000);
  run_beside_live_data(100);
  EXPECT_EQ(refused_rows, 0);
}

TEST_F(Bulk, OldSamplesTrickleInThoughLiveOnesFillTheLink) {
  scheduler.run_for(2s);
  back_fill_through(leader(), 100);
  run_beside_live_data(30'000);
  EXPECT_GT(old_rows[&leader()], 10'000);
  // At 8 bytes a row: a tenth of the rate for 30 s, and the 1.5 s that may be owed at first.
  EXPECT_LT(old_rows[&leader()], 120'000);
}

TEST_F(Bulk, AStalledDiodeHoldsUpNoWriter) {
  for (Node& node : nodes) node.diode_stalled = true;
  scheduler.run_for(30s);
  back_fill_through(follower(), 2000);
  scheduler.run_for(2s);
  EXPECT_GT(sent_rows * 8, 4 * kLinkBytesPerS);
}

TEST(BulkRate, IsThatOfTheLinkOrTheWanWhicheverIsNarrower) {
  const Budget lossless{.loss = 0};
  EXPECT_EQ(BulkPace::rate_for(lossless, {}), std::nullopt);
  EXPECT_EQ(BulkPace::rate_for(lossless, {.link = 1000, .wan = 100}), 85);
  EXPECT_EQ(BulkPace::rate_for(lossless, {.link = 100, .wan = 1000}), 85);
  EXPECT_EQ(BulkPace::rate_for(lossless, {.wan = 100}), 85);
}

TEST(BulkRate, LeavesRoomForRepeatsUnlessACollectorCouldThenNeverCatchUp) {
  EXPECT_EQ(BulkPace::rate_for({}, {.link = 100, .usual = 1}), 20);
  EXPECT_EQ(BulkPace::rate_for({}, {.link = 100, .usual = 40}), 60);
  EXPECT_EQ(BulkPace::rate_for({}, {.link = 100, .usual = 80}), 85);
}

}  // namespace
}  // namespace weir::test_substation
