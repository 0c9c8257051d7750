// Removes a store's oldest files once retention keeps none of their series. On the loop.
#pragma once

#include "store/lineage/history.h"

namespace weir::storage {

class Expiry {
 public:
  explicit Expiry(History& history) : history_(history), context_(history.context()) {}
  Expiry(const Expiry&) = delete;

  // Begins to remove whatever is due.
  void expire();
  // As PlantStore::pin_after and PlantStore::evict_oldest.
  void pin_after(Position position) { pinned_after_ = position; }
  void evict_oldest(size_t count);
  // Expiry writes the ledger before it frees anything, so room for that is set aside beforehand.
  void keep_reserve(const DiskSpace& disk);

  bool is_busy() const { return busy_; }

 private:
  void raise_floor(SpanIngester& ingester, const Mark& floor, bool early);

  History& history_;
  StoreContext& context_;
  std::optional<Position> pinned_after_;
  bool busy_ = false;
  uint64_t reserved_bytes_ = 0;
};

}  // namespace weir::storage
