#include "store/cold/cold_store.h"

namespace weir::storage {
namespace {

// An index page has about 9 kB, and a block 6. A run is fetched as 32, 128 and 640 kB, 3 and 8 MB.
constexpr uint64_t kChunkBytes = 16 << 10;
constexpr uint64_t kChunksMin = 2;
constexpr uint64_t kChunksMax = 512;
constexpr uint64_t kGrowth = 4;
constexpr size_t kChunkOverheadBytes = 200;
constexpr long kWaitingMax = 8 * ColdStore::kReaders;

}  // namespace

Status ColdStore::read_into(const ObjectInfo& object, uint64_t cached_as, uint64_t offset,
                            char* out, size_t size) {
  const uint64_t end = offset + size;
  if (end > object.size_bytes) return corrupt("it ends too soon");
  while (offset < end) {
    const uint64_t index = offset / kChunkBytes;
    Chunk chunk = cache_.find({cached_as, index});
    if (!chunk) {
      WEIR_ASSIGN(chunk, fetch(object, cached_as, index, (end - 1) / kChunkBytes));
    }
    const size_t copied = chunk->copy(out, end - offset, offset % kChunkBytes);
    out += copied;
    offset += copied;
  }
  return ok();
}

// Gives the first of those chunks, and leaves the others in the cache.
auto ColdStore::fetch(const ObjectInfo& object, uint64_t cached_as, uint64_t first, uint64_t last)
    -> Result<Chunk> {
  WEIR_TRY(outage());
  uint64_t run = 0;
  while (run < std::min(first, kChunksMax / kGrowth) && cache_.find({cached_as, first - run - 1}))
    ++run;
  const uint64_t count =
      std::clamp(std::max(last + 1 - first, kGrowth * run), kChunksMin, kChunksMax);
  const uint64_t offset = first * kChunkBytes;
  std::string bytes(std::min(count * kChunkBytes, object.size_bytes - offset), '\0');
  ++request_count_;
  WEIR_TRY(objects_->read_into(object.key, offset, bytes.data(), bytes.size()));
  fetched_bytes_ += bytes.size();
  Chunk wanted;
  for (uint64_t index = 0; index * kChunkBytes < bytes.size(); ++index) {
    const auto chunk = std::make_shared<const std::string>(bytes, index * kChunkBytes, kChunkBytes);
    cache_.keep({cached_as, first + index}, chunk, chunk->size() + kChunkOverheadBytes);
    if (index == 0) wanted = chunk;
  }
  return wanted;
}

void ColdStore::read_ahead(Task read) {
  if (runtime_ == nullptr || waiting_.use_count() > kWaitingMax || !outage().ok()) return;
  runtime_->on_lane(fmt::format("cold-read{}", turn_++ % kReaders),
                    [read = std::move(read), waiting = waiting_]() mutable { read(); });
}

void ColdStore::set_outage(Status outage) {
  const std::lock_guard lock(mutex_);
  outage_ = std::move(outage);
}

Status ColdStore::outage() const {
  const std::lock_guard lock(mutex_);
  return outage_;
}

}  // namespace weir::storage
