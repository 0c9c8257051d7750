// For tests: a source with a lineage break, on replicas that may number its series differently.
#pragma once

#include "query/test_replica.h"

namespace weir::test_query {

inline constexpr int64_t kTagMask = 0xfff;

// The low bits of each value tell its series and lineage.
inline Chain chain_of(uint64_t seed, const std::vector<std::string>& keys, int64_t row_count) {
  Chain chain(seed);
  test_store::Tick tick;
  for (const std::string& key : keys) {
    const int64_t tag = static_cast<int64_t>(1000 * seed) + key[0];
    for (int64_t row = 0; row < row_count; ++row) {
      tick.writes.push_back(whole(key, uneven_time_ns(row), (noise_of(row) & ~kTagMask) | tag));
    }
  }
  chain.add(std::move(tick));
  return chain;
}

// The rebuilt plant names its series in another order, and rewrites the first half of "c".
struct BrokenSource {
  BrokenSource() { rebuilt.add({.writes = {whole("later", 0, 0)}}); }

  // With `new_first`, as a replica that came back empty and heard the diode before its peers.
  SnapshotPtr store_with(size_t new_ticks, bool new_first = false) {
    test_store::Node& node = nodes.emplace_back(world, fmt::format("n{}", nodes.size()));
    if (!new_first) node.offer(old.live);
    EXPECT_EQ(node.start_lineage({old.last().position, rebuilt.lineage()}), ok());
    node.offer(test_store::part(rebuilt.live, 0, new_ticks));
    if (new_first) {
      EXPECT_EQ(node.pull("n0"), ok());
    }
    return node.store->snapshot();
  }

  Chain old = chain_of(1, {"a", "b", "c"}, kRowsPerSeries);
  Chain rebuilt = chain_of(2, {"d", "c"}, kRowsPerSeries / 2);
  test_store::World world;
  std::deque<test_store::Node> nodes;
};

}  // namespace weir::test_query
