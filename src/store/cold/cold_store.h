// A node's way into its cold store: a cache, and the threads that read ahead. Any thread may call.
#pragma once

#include <atomic>

#include "base/lru_cache.h"
#include "base/object_store.h"
#include "base/runtime.h"

namespace weir::storage {

class ColdStore {
 public:
  static constexpr size_t kCacheBytes = size_t{256} << 20;
  static constexpr size_t kReaders = 32;

  // Without a `runtime`, it does not read ahead.
  explicit ColdStore(std::shared_ptr<ObjectStore> objects, Runtime* runtime = nullptr,
                     size_t cache_bytes = kCacheBytes)
      : objects_(std::move(objects)), runtime_(runtime), cache_(cache_bytes) {}

  const std::shared_ptr<ObjectStore>& objects() const { return objects_; }

  // Blocks. `cached_as` stands for the object in the cache. A read that follows others fetches the
  // more beyond its end, the longer their run is.
  Status read_into(const ObjectInfo& object, uint64_t cached_as, uint64_t offset, char* out,
                   size_t size);
  // Runs `read` soon and beside others, for the sake of the cache. Drops it if many are waiting.
  void read_ahead(Task read);

  // While there is one, reads that miss the cache fail at once, and hold up no thread.
  void set_outage(Status outage);
  Status outage() const;

  uint64_t request_count() const { return request_count_; }
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  using Chunk = std::shared_ptr<const std::string>;

  Result<Chunk> fetch(const ObjectInfo& object, uint64_t cached_as, uint64_t first, uint64_t last);

  std::shared_ptr<ObjectStore> objects_;
  Runtime* runtime_;
  LruCache<std::pair<uint64_t, uint64_t>, const std::string> cache_;
  mutable std::mutex mutex_;
  Status outage_;
  std::shared_ptr<const bool> waiting_ = std::make_shared<bool>();  // each read ahead has a copy
  std::atomic<uint64_t> turn_ = 0;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> fetched_bytes_ = 0;
};

}  // namespace weir::storage
