#include "store/cold/cold_store.h"

#include <absl/cleanup/cleanup.h>

namespace weir::storage {
namespace {

// An index page has about 9 kB, and a block 6. A run is fetched as 32, 128 and 640 kB, 3 and 8 MB.
constexpr uint64_t kChunkBytes = 16 << 10;
constexpr uint64_t kChunksMin = 2;
constexpr uint64_t kChunksMax = 512;
constexpr uint64_t kGrowth = 4;
constexpr size_t kChunkOverheadBytes = 200;
constexpr long kWaitingMax = 8 * ColdStore::kReaders;

thread_local uint64_t reach = UINT64_MAX;

}  // namespace

ColdReach::ColdReach(uint64_t until) : outer_(std::exchange(reach, until)) {}
ColdReach::~ColdReach() { reach = outer_; }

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

// These two need the mutex.
bool ColdStore::is_under_way(uint64_t cached_as, uint64_t index) const {
  return std::ranges::any_of(fetches_, [=](const Fetch& one) {
    return one.cached_as == cached_as && one.first <= index && index < one.end &&
           one.thread != std::this_thread::get_id();
  });
}

uint64_t ColdStore::end_of_fetch(uint64_t cached_as, uint64_t first, uint64_t last) {
  uint64_t run = 0;
  while (run < std::min(first, kChunksMax / kGrowth) && cache_.find({cached_as, first - run - 1}))
    ++run;
  const uint64_t ahead = std::min(first + kGrowth * run, reach / kChunkBytes + 1);
  const uint64_t limit =
      std::clamp(std::max(last + 1, ahead), first + kChunksMin, first + kChunksMax);
  uint64_t end = first + 1;
  while (end < limit && !cache_.find({cached_as, end}) && !is_under_way(cached_as, end)) ++end;
  return end;
}

// Gives the first of those chunks, and leaves any others that it fetches in the cache.
auto ColdStore::fetch(const ObjectInfo& object, uint64_t cached_as, uint64_t first, uint64_t last)
    -> Result<Chunk> {
  std::unique_lock lock(mutex_);
  // After one such fetch has failed, each waiting thread tries for itself, and not in turn.
  if (is_under_way(cached_as, first)) {
    const uint64_t failures = failure_count_;
    fetched_.wait(lock,
                  [&] { return !is_under_way(cached_as, first) || failure_count_ != failures; });
  }
  if (Chunk chunk = cache_.find({cached_as, first})) return chunk;
  WEIR_TRY(outage_);
  const auto own =
      fetches_.insert(fetches_.end(), {cached_as, first, end_of_fetch(cached_as, first, last)});
  const uint64_t count = own->end - first;
  lock.unlock();
  bool has_come = false;
  const absl::Cleanup tell_the_waiting = [&] {
    lock.lock();
    fetches_.erase(own);
    if (!has_come) ++failure_count_;
    fetched_.notify_all();
  };
  const uint64_t offset = first * kChunkBytes;
  std::string bytes(std::min(count * kChunkBytes, object.size_bytes - offset), '\0');
  ++request_count_;
  WEIR_TRY(objects_->read_into(object.key, offset, bytes.data(), bytes.size()));
  fetched_bytes_ += bytes.size();
  has_come = true;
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
