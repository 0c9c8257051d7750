#include <gmock/gmock.h>

#include "base/formats.h"
#include "store/cold/claims.h"
#include "store/cold/cold_store.h"
#include "store/cold/object_name.h"
#include "store/test_node.h"
#include "store/upkeep/cold_keeper.h"

namespace weir::test_store {
namespace {

TEST(ColdForecast, MakesOnlyItsOwnSeriesNeedTheStore) {
  raise_formats_in_force(kFormatsOf041);
  World world;
  fake::Disk share{world.scheduler};
  ASSERT_EQ(share.make_folder("cold"), ok());
  const std::shared_ptr<ObjectStore> objects = folder_objects(share, "cold", "a");
  ASSERT_EQ(objects->put_text(storage::office_note("first", storage::kConfirmedWord), ""), ok());
  Node node{world, "a"};
  node.options.hot = 30s;
  const auto restart = [&] {
    node.options.cold = std::make_shared<storage::ColdStore>(objects);
    node.power_cycle();
  };
  Chain chain{1};
  const auto read_recent = [&](std::vector<SeriesId> series) {
    restart();
    const SnapshotPtr snapshot = node.store->snapshot();
    Selection recent = everything(*snapshot);
    recent.from_ns = chain.now_ns() - 2 * kSecondNs;
    recent.series = std::move(series);
    return read_table(*snapshot, recent);
  };
  chain.add({.writes = {{"a", chain.now_ns()}, {"forecast", chain.now_ns() + 86400 * kSecondNs}}});
  chain.add_seals(40);
  restart();
  node.store->cold_keeper().set_leave({"first", Position{UINT64_MAX}, true, true});
  node.offer(chain.sealed);
  world.scheduler.run_for(10s);
  EXPECT_THAT(must(read_recent({0, 1})), testing::SizeIs(3));

  share.faults.read_fails = [](const std::string&, auto /*offset*/) { return true; };
  EXPECT_THAT(must(read_recent({0})), testing::SizeIs(2));
  EXPECT_TRUE(absl::IsUnavailable(read_recent({0, 1}).status()));
}

}  // namespace
}  // namespace weir::test_store
