// Marks from an office at which the same retention patterns have had the meaning of release 0.4.0.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "base/wire.h"
#include "store/read/erased_rows.h"
#include "store/test_node.h"

namespace weir::test_store {
namespace {

TEST(FormerMeaning, ItsMarksAreRefusedOnlyForTheSeriesThatItErasedSooner) {
  const RetentionSetting setting{.rules = {{"[ÅÄ]*", 5s}}};
  StoreOptions options = office_options();
  options.retention_rules = setting.rules;
  World world;
  Node node(world, "a", options);
  Chain chain(1);
  chain.add({.writes = {{"meter", 1}, {"Örebro", 1}, {"Åre", 1}}, .closes_seal = true});
  chain.add_seals(20);
  node.offer(chain.sealed);
  world.scheduler.run_for(5s);
  const SnapshotPtr snapshot = node.store->snapshot();
  storage::ErasureStamp stamp = snapshot->parts().stamp;
  ++stamp.hash;
  const auto passes = [&](const std::vector<uint32_t>& rule_sets, SeriesId series) {
    const MarkedErasure marked{.erasure = stamp.pack(), .rule_sets = rule_sets};
    return must(snapshot->for_query(marked))->parts().guard->check({{series}}).ok();
  };
  const std::vector<uint32_t> upgraded{static_cast<uint32_t>(checksum(wire::encode(setting)))};
  EXPECT_TRUE(passes(upgraded, 0));
  EXPECT_FALSE(passes(upgraded, 1));
  EXPECT_FALSE(passes(upgraded, 2));
  EXPECT_TRUE(passes(snapshot->rule_sets(), 1));
}

}  // namespace
}  // namespace weir::test_store
