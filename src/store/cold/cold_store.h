// A node's way into its cold store: a cache, and the threads that read ahead. Any thread may call.
#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <thread>

#include "base/lru_cache.h"
#include "base/object_store.h"
#include "base/runtime.h"

namespace weir::storage {

// While it lasts, this thread's reads fetch nothing ahead beyond that offset.
class ColdReach {
 public:
  explicit ColdReach(uint64_t until);
  ColdReach(const ColdReach&) = delete;
  ~ColdReach();

 private:
  uint64_t outer_;
};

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
  // more beyond its end, the longer their run is. What another thread is fetching is waited for.
  Status read_into(const ObjectInfo& object, uint64_t cached_as, uint64_t offset, char* out,
                   size_t size);
  // Runs `read` soon and beside others, for the sake of the cache. Drops it if many are waiting.
  void read_ahead(Task read);

  // While there is one, reads that miss the cache fail at once, and hold up no thread.
  void set_outage(Status outage);
  Status outage() const;

  void note_failure() { ++failure_count_; }
  uint64_t failure_count() const { return failure_count_; }
  uint64_t request_count() const { return request_count_; }
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  using Chunk = std::shared_ptr<const std::string>;

  // Of the chunks from `first` up to `end`.
  struct Fetch {
    uint64_t cached_as = 0;
    uint64_t first = 0;
    uint64_t end = 0;
    std::thread::id thread = std::this_thread::get_id();
  };

  bool is_under_way(uint64_t cached_as, uint64_t index) const;
  uint64_t end_of_fetch(uint64_t cached_as, uint64_t first, uint64_t last);
  Result<Chunk> fetch(const ObjectInfo& object, uint64_t cached_as, uint64_t first, uint64_t last);

  std::shared_ptr<ObjectStore> objects_;
  Runtime* runtime_;
  LruCache<std::pair<uint64_t, uint64_t>, const std::string> cache_;
  mutable std::mutex mutex_;
  Status outage_;
  std::list<Fetch> fetches_;  // under way
  std::condition_variable fetched_;
  std::shared_ptr<const bool> waiting_ = std::make_shared<bool>();  // each read ahead has a copy
  std::atomic<uint64_t> turn_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> fetched_bytes_ = 0;
};

}  // namespace weir::storage
