#include "store/plant_store.h"

#include "store/upkeep/upkeep.h"

namespace weir {

using namespace storage;

Result<std::unique_ptr<PlantStore>> PlantStore::open(Environment environment,
                                                     const StoreOptions& options) {
  std::unique_ptr<PlantStore> store(new PlantStore);
  WEIR_TRY(store->recover(environment, options));
  store->stranded_ = std::make_unique<StrandedFiles>(store->history());
  WEIR_TRY(store->stranded_->recover());
  return store;
}

Catalog& PlantStore::catalog() { return *history().context().catalog; }

void PlantStore::append(const SpanPtr& span) { history().newest().append(span); }

void PlantStore::approve_seals_with(SealApprover approve) {
  upkeep().merger().approve_seals_with(std::move(approve));
}

void PlantStore::discard_file(Position last) {
  const auto found = history().newest().era().entries().find(last);
  if (found == history().newest().era().entries().end() || !found->second.stored.file) return;
  const Stored stored = found->second.stored;
  history().newest().condemn(stored);
}

void PlantStore::pin_after(Position position) { upkeep().expiry().pin_after(position); }

void PlantStore::evict_oldest(size_t count) { upkeep().expiry().evict_oldest(count); }

int64_t PlantStore::evicted_through_ns() const {
  return history().newest().era().dropped_through_ns();
}

}  // namespace weir
