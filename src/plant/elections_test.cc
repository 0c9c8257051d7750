// What a long history of elections costs a small link.
#include "link/send/describe.h"
#include "plant/test_substation.h"

namespace weir::test_substation {
namespace {

class ManyElections : public Substation {
 protected:
  ManyElections() { budget = {.outage = 2min, .catch_up = 20s, .link_mbit = 2}; }

  void elect(int times) {
    for (; times > 0; --times) {
      scheduler.run_for(300ms);
      ASSERT_EQ(write(leader(), "m", 1, times), ok());
      ASSERT_EQ(leader().plant->replica().log().hand_over(), ok());
      scheduler.run_for(100ms);
    }
  }
  // Of an idle plant's files.
  double share_of_link() {
    scheduler.run_for(budget.outage / 2);
    const uint64_t before = leader().plant->sender().stats().bytes;
    const uint64_t files_before = leader().plant->sender().stats().files;
    scheduler.run_for(10s);
    const SenderStats stats = leader().plant->sender().stats();
    EXPECT_GT(stats.files, files_before + 100);
    return static_cast<double>(stats.bytes - before) / 10 / budget.link_bytes_per_s();
  }
};

TEST_F(ManyElections, TakeLittleOfASmallLink) {
  elect(300);
  const double while_recent = share_of_link();
  fmt::print("{:.3f} of the link while they are recent\n", while_recent);
  EXPECT_LT(while_recent, 0.25);
  const Store& store = store_of(leader());
  EXPECT_EQ(describe(store, 18'000, 1h).epochs.size(), 52);
  EXPECT_EQ(describe(store, 18'000, 1s).epochs.size(), 16);
  EXPECT_EQ(describe(store, 18'000, 1s).epochs.back(), store.epochs().back());
  EXPECT_EQ(describe(store, 9e6, 1s).epochs.size(), kEpochsListed);
}

}  // namespace
}  // namespace weir::test_substation
