// For tests: a snapshot's conflicts in words, such as "valve at 1: 6 over 7".
#pragma once

#include "store/lineage/conflicts.h"
#include "store/test_chain.h"

namespace weir::test_store {

using Conflicts = std::set<std::string>;

inline std::string conflict_text(std::string_view key, int64_t time_ns,
                                 std::optional<uint64_t> shown, std::optional<uint64_t> lost) {
  const auto text = [](std::optional<uint64_t> bits) {
    return bits ? std::to_string(*bits) : "a delete";
  };
  return fmt::format("{} at {}: {} over {}", key, time_ns, text(shown), text(lost));
}

// Those of the breaks from the shown position `first` on.
inline Conflicts conflicts_of(const SnapshotPtr& snapshot, Position first = {}) {
  Conflicts all;
  const auto bits_of = [](const storage::Sample& sample) {
    return sample.found ? std::optional(sample.bits) : std::nullopt;
  };
  const auto add = [&](const Conflict& conflict) {
    if (conflict.lineage_break < first) return ok();
    all.insert(conflict_text(snapshot->catalog().name(conflict.series).key, conflict.time_ns,
                             bits_of(conflict.shown), bits_of(conflict.lost)));
    return ok();
  };
  EXPECT_EQ(for_each_conflict(*snapshot, everything(*snapshot), {}, add), ok());
  return all;
}

// The snapshot's numbers, with each that `conflicts` lists as lost in the place of the shown one.
inline Table table_with_lost_writes(const SnapshotPtr& snapshot) {
  Table table = table_of(snapshot);
  const auto put_back = [&](const Conflict& conflict) {
    const std::string key(snapshot->catalog().name(conflict.series).key);
    if (conflict.lost.found) table[{key, conflict.time_ns}].bits = conflict.lost.bits;
    return ok();
  };
  EXPECT_EQ(for_each_conflict(*snapshot, everything(*snapshot), {}, put_back), ok());
  return table;
}

}  // namespace weir::test_store
