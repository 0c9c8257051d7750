#include <gmock/gmock.h>

#include "store/cold/claims.h"
#include "store/cold/cold_file.h"
#include "store/cold/object_name.h"
#include "store/test_node.h"
#include "store/upkeep/cold_keeper.h"

namespace weir::test_store {
namespace {

// Series 0 has only recent rows. The forecasts are in the first file, and have the odd ids.
class ColdForecast : public testing::Test {
 protected:
  void let_go_cold(size_t forecast_count) {
    ASSERT_EQ(share.make_folder("cold"), ok());
    ASSERT_EQ(objects->put_text(storage::office_note("first", storage::kConfirmedWord), ""), ok());
    node.options.hot = 30s;
    Tick first{.writes = {{"a", chain.now_ns()}}};
    for (size_t number = 0; number < forecast_count; ++number) {
      first.writes.push_back({fmt::format("ahead{}", number), chain.now_ns() + 86400 * kSecondNs});
      first.writes.push_back({fmt::format("past{}", number), chain.now_ns()});
    }
    chain.add(std::move(first));
    chain.add_seals(40);
    restart();
    node.offer(chain.sealed);
    world.scheduler.run_for(10s);
    EXPECT_THAT(must(read_recent({0, 1})), testing::SizeIs(3));
  }

  void restart() {
    node.options.cold = std::make_shared<storage::ColdStore>(objects);
    node.power_cycle();
    node.store->cold_keeper().set_leave({"first", Position{UINT64_MAX}, true, true});
  }

  Result<Table> read_recent(std::vector<SeriesId> series) {
    restart();
    const SnapshotPtr snapshot = node.store->snapshot();
    Selection recent = everything(*snapshot);
    recent.from_ns = chain.now_ns() - 2 * kSecondNs;
    recent.series = std::move(series);
    return read_table(*snapshot, recent);
  }

  void set_store_down(bool is_down) {
    share.faults.read_fails = [is_down](const std::string&, auto /*offset*/) { return is_down; };
  }

  void expect_only_forecasts_to_need_the_store() {
    set_store_down(true);
    EXPECT_THAT(must(read_recent({0})), testing::SizeIs(2));
    EXPECT_TRUE(absl::IsUnavailable(read_recent({0, 1}).status()));
  }

  World world;
  fake::Disk share{world.scheduler};
  const std::shared_ptr<ObjectStore> objects = folder_objects(share, "cold", "a");
  Node node{world, "a"};
  Chain chain{1};
};

TEST_F(ColdForecast, MakesOnlyItsOwnSeriesNeedTheStore) {
  let_go_cold(1);
  expect_only_forecasts_to_need_the_store();
}

TEST_F(ColdForecast, SoDoThousands) {
  let_go_cold(5000);
  expect_only_forecasts_to_need_the_store();
  EXPECT_THAT(must(read_recent({2, 9998, 10000})), testing::IsEmpty());
  EXPECT_TRUE(absl::IsUnavailable(read_recent({9999}).status()));
}

TEST_F(ColdForecast, TheScrubListsItsSeriesInAStubOfRelease040) {
  let_go_cold(1);
  const std::string path = node.store->cold_keeper().stubs().front().first.file->path();
  storage::Stub stub = must(storage::Stub::decode(must(read_file(node.machine.disk, path))));
  stub.times.reset();
  ASSERT_EQ(publish_file(node.machine.disk, path, stub.encode()), ok());
  set_store_down(true);
  ASSERT_TRUE(absl::IsUnavailable(read_recent({0}).status()));

  set_store_down(false);
  node.options.scrub_period = 10s;
  restart();
  world.scheduler.run_for(30s);
  expect_only_forecasts_to_need_the_store();
}

TEST_F(ColdForecast, AStubOfRelease041SparesTheStoreEvenBeforeItHasAMap) {
  let_go_cold(1);
  const std::string path = node.store->cold_keeper().stubs().front().first.file->path();
  storage::Stub stub = must(storage::Stub::decode(must(read_file(node.machine.disk, path))));
  stub.times.reset();
  stub.ahead = {stub.outline.layout.header.last.wall_ns + 5 * kSecondNs, {1}};
  ASSERT_EQ(publish_file(node.machine.disk, path, stub.encode()), ok());
  expect_only_forecasts_to_need_the_store();
}

}  // namespace
}  // namespace weir::test_store
