// The spans that a replica has but has not applied, joined by their hashes. Each names the boundary
// that it follows, so they form a tree, whichever histories they are of.
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <set>

#include "store/common/descent.h"
#include "store/pool/pool_folder.h"

namespace weir::office {

struct TreeSpan {
  Landmark after;
  Landmark last;
  // Where it is: in this file of the pool, or else in memory or among the store's held spans.
  std::optional<storage::PoolName> file;
  storage::Stored stored;
  bool is_held = false;
  // These three only if `last` ends a file of the pool.
  Duration log_time{};
  int64_t wall_ns = 0;
  uint64_t lineage = 0;

  Range range() const { return {after.position, last.position}; }
  bool is_sealed() const { return stored.file || (file && file->kind == SpanKind::sealed); }
  // As far as the span itself tells. Empty for one in the middle of a file.
  std::optional<Descent> descent() const;
  // All of them, in order. Blocks on the disk.
  Result<std::vector<Boundary>> boundaries(const storage::PoolFolder& pool) const;
};

using Landmarks = absl::btree_set<Landmark>;

class SpanTree {
 public:
  void add(TreeSpan span);
  // By their last boundary.
  const std::multimap<Landmark, TreeSpan>& spans() const { return spans_; }
  bool is_held(const Landmark& last) const;
  // Whether no span goes on from here.
  bool ends_a_run(const Landmark& last) const { return !starts_.contains(last); }

  // Hashes run, so a history that has a span's last boundary has its first too. This adds all that
  // follows from that. The history then has the spans that end at one of the result.
  Landmarks proved_by(Landmarks landmarks) const;
  // The last boundaries of the spans that go on from any of `starts` by their hashes.
  Landmarks continuing(const Landmarks& starts) const;
  // What the spans that end at one of `proved` cover, in order and joined.
  std::vector<Range> ranges_of(const Landmarks& proved) const;

 private:
  std::multimap<Landmark, TreeSpan> spans_;
  Landmarks starts_;
};

// Sorts them, and joins those that touch.
std::vector<Range> joined(std::vector<Range> ranges);

}  // namespace weir::office
