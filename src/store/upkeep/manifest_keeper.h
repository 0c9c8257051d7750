// Keeps each era's manifest close enough to its files for a quick start. On the loop.
#pragma once

#include "store/lineage/history.h"
#include "store/upkeep/work_slot.h"

namespace weir::storage {

class ManifestKeeper {
 public:
  explicit ManifestKeeper(History& history) : history_(history), context_(history.context()) {}
  ManifestKeeper(const ManifestKeeper&) = delete;

  // Begins to write one, if that is due.
  void advance();

 private:
  History& history_;
  StoreContext& context_;
  WorkSlot slot_;
  Lifetime lifetime_;
};

}  // namespace weir::storage
