// When each block of a file was written. The index does not say, so a reader of changes notes it
// for the next one, who can then pass over the blocks outside its step.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "span/span.h"
#include "store/common/range.h"

namespace weir::storage {

// Thread-safe. Positions are the span's own, and a block goes by its offset.
class BlockPositions {
 public:
  // Those of the last few files are kept.
  static std::shared_ptr<BlockPositions> of(const SpanPtr& span);

  void note(uint64_t block, std::span<const Position> of_all_its_rows);
  bool may_hold(uint64_t block, Range wanted) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::pair<Position, Position>> first_and_last_;
};

}  // namespace weir::storage
