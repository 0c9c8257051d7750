#include "store/read/block_positions.h"

#include <algorithm>
#include <list>

namespace weir::storage {
namespace {

// The largest files have 200,000 blocks, which take 7 MB here.
constexpr size_t kFilesMax = 16;

}  // namespace

std::shared_ptr<BlockPositions> BlockPositions::of(const SpanPtr& span) {
  static std::mutex mutex;
  static std::list<std::pair<SpanPtr::weak_type, std::shared_ptr<BlockPositions>>> kept;
  const std::scoped_lock lock(mutex);
  std::erase_if(kept, [](const auto& file) { return file.first.expired(); });
  const auto known = std::ranges::find_if(kept, [&](const auto& file) {
    return !file.first.owner_before(span) && !span.owner_before(file.first);
  });
  if (known != kept.end()) {
    kept.splice(kept.begin(), kept, known);
  } else {
    if (kept.size() == kFilesMax) kept.pop_back();
    kept.emplace_front(span, std::make_shared<BlockPositions>());
  }
  return kept.front().second;
}

void BlockPositions::note(uint64_t block, std::span<const Position> of_all_its_rows) {
  const auto [first, last] = std::ranges::minmax(of_all_its_rows);
  const std::scoped_lock lock(mutex_);
  first_and_last_.try_emplace(block, first, last);
}

bool BlockPositions::may_hold(uint64_t block, Range wanted) const {
  const std::scoped_lock lock(mutex_);
  const auto known = first_and_last_.find(block);
  return known == first_and_last_.end() ||
         (known->second.first <= wanted.last && known->second.second > wanted.after);
}

}  // namespace weir::storage
