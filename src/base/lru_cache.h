// A thread-safe map of bounded cost, which forgets what was used longest ago.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <memory>
#include <mutex>

namespace weir {

// Whoever has found a value keeps it alive, also once the cache has let go of it.
template <class Key, class Value>
class LruCache {
 public:
  explicit LruCache(size_t cost_max) : cost_max_(cost_max) {}

  std::shared_ptr<Value> find(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto place = places_.find(key);
    if (place == places_.end()) return nullptr;
    by_use_.splice(by_use_.begin(), by_use_, place->second);
    return place->second->value;
  }

  // Does nothing if the key has a value.
  void keep(const Key& key, std::shared_ptr<Value> value, size_t cost) {
    const std::lock_guard lock(mutex_);
    if (places_.contains(key)) return;
    places_[key] = by_use_.insert(by_use_.begin(), {key, std::move(value), cost});
    cost_ += cost;
    while (cost_ > cost_max_) drop(std::prev(by_use_.end()));
  }

  void forget(const Key& key) {
    const std::lock_guard lock(mutex_);
    if (const auto place = places_.find(key); place != places_.end()) drop(place->second);
  }

 private:
  struct Entry {
    Key key;
    std::shared_ptr<Value> value;
    size_t cost = 0;
  };
  using Place = std::list<Entry>::iterator;

  void drop(Place place) {
    cost_ -= place->cost;
    places_.erase(place->key);
    by_use_.erase(place);
  }

  std::mutex mutex_;
  size_t cost_max_;
  size_t cost_ = 0;
  std::list<Entry> by_use_;  // the latest first
  absl::flat_hash_map<Key, Place> places_;
};

}  // namespace weir
