#include "store/cold/time_map.h"

#include <gmock/gmock.h>

#include "store/cold/cold_file.h"
#include "store/cold/object_name.h"
#include "store/test_node.h"
#include "store/upkeep/cold_keeper.h"

namespace weir::test_store {
namespace {

constexpr int64_t kYearNs = int64_t{365} * 86400 * kSecondNs;

TEST(TimeMap, HasEveryRowWhateverTheClocks) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Chain chain(seed);
    const uint64_t series_count = std::array{3, 40, 3000}[seed % 3];
    const auto error_ns = [&](uint64_t series) -> int64_t {
      if (series % 7 < 4) return 0;
      if (series % 7 == 4) return static_cast<int64_t>(series % 40) * kYearNs - 20 * kYearNs;
      return static_cast<int64_t>(chain.random() % (2 * kYearNs)) - kYearNs;
    };
    for (int second = 0; second < 10; ++second) {
      Tick tick{.writes = {{"edge", second % 2 == 0 ? INT64_MIN : INT64_MAX}},
                .closes_seal = second == 9};
      for (int row = 0; row < 2000; ++row) {
        const uint64_t series = chain.random() % 4 == 0 ? seed % 7 : chain.random() % series_count;
        tick.writes.push_back({fmt::to_string(series), chain.now_ns() + error_ns(series) - row});
      }
      chain.add(std::move(tick));
    }
    const storage::TimeMap map = storage::TimeMap::of(chain.sealed[0]).value();
    EXPECT_LE(map.patches.size(), 17);
    const Rows rows = must(read_all_rows(chain.sealed[0]));
    for (size_t row = 0; row < rows.size(); row += 1 + chain.random() % 5) {
      ASSERT_TRUE(map.may_hold({&rows.series[row], 1}, rows.time_ns[row], rows.time_ns[row]));
    }
  }
}

// Series 0 has a right clock. Series 1 and 2 are off by the parameter, and by twice that.
class WrongClock : public testing::TestWithParam<int64_t> {
 protected:
  static constexpr int kSeals = 120;

  WrongClock() {
    EXPECT_EQ(share.make_folder("cold"), ok());
    EXPECT_EQ(objects->put_text(storage::office_note("first", storage::kConfirmedWord), ""), ok());
    for (int second = 0; second < 4 * kSeals; ++second) {
      const int64_t now_ns = chain.now_ns();
      chain.add({.writes = {{"sound", now_ns},
                            {"wrong", now_ns + GetParam()},
                            {"worse", now_ns + 2 * GetParam()}},
                 .closes_seal = second % 4 == 3});
    }
    node.options.hot = 8s;
    node.options.rollup_seals = 0;
    restart();
    node.offer(chain.sealed);
    world.scheduler.run_for(30s);
    EXPECT_GT(node.store->stats().cold_files, 100);
  }

  void restart() {
    node.options.cold = std::make_shared<storage::ColdStore>(objects);
    node.power_cycle();
    node.store->cold_keeper().set_leave({"first", Position{UINT64_MAX}, true, true});
  }
  uint64_t reads() const { return node.options.cold->request_count(); }

  void expect_few_reads() {
    for (const int64_t second : {10, 203, 400}) {
      const int64_t time_ns = kStartNs + second * kSecondNs;
      restart();
      EXPECT_THAT(must(read_table(*node.store->snapshot(), {{0}, time_ns, time_ns})),
                  testing::SizeIs(1));
      EXPECT_LE(reads(), 2);
      restart();
      EXPECT_THAT(must(node.store->snapshot()->newest({{0}, INT64_MIN, time_ns})).time_ns,
                  testing::ElementsAre(time_ns));
      EXPECT_LE(reads(), 2);
    }
    EXPECT_EQ(node.table(), chain.table_at(chain.last().position));
  }

  World world;
  fake::Disk share{world.scheduler};
  const std::shared_ptr<ObjectStore> objects = folder_objects(share, "cold", "a");
  Node node{world, "a"};
  Chain chain{1};
};

TEST_P(WrongClock, CostsAnotherSeriesNoFurtherReads) { expect_few_reads(); }

TEST_P(WrongClock, StillFindsItsOwnRowsInOneFile) {
  const int64_t time_ns = kStartNs + 203 * kSecondNs + GetParam();
  restart();
  EXPECT_THAT(must(read_table(*node.store->snapshot(), {{1}, time_ns, time_ns})),
              testing::SizeIs(1));
  EXPECT_LE(reads(), 2);
}

TEST_P(WrongClock, OlderStubsGetTheirMapsSoonAfterAStart) {
  for (const auto& [stored, is_lost] : node.store->cold_keeper().stubs()) {
    const std::string path = stored.file->path();
    storage::Stub stub = must(storage::Stub::decode(must(read_file(node.machine.disk, path))));
    stub.times.reset();
    ASSERT_EQ(publish_file(node.machine.disk, path, stub.encode()), ok());
  }
  restart();
  world.scheduler.run_for(5s);
  expect_few_reads();
}

INSTANTIATE_TEST_SUITE_P(BehindOrAhead, WrongClock,
                         testing::Values(-20 * kYearNs, -100 * kSecondNs, 100 * kSecondNs,
                                         9 * kYearNs));

}  // namespace
}  // namespace weir::test_store
