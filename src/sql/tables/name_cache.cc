#include "sql/tables/name_cache.h"

namespace weir {

std::shared_ptr<NameTable> NameCache::find(const std::string& source) {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(tables_, source, &Entry::first);
  return found == tables_.end() ? nullptr : found->second;
}

Result<std::shared_ptr<NameTable>> NameCache::add(const std::string& source, Names names) {
  const bool whole = !names.matches;
  std::shared_ptr<NameTable> table = whole && names.first > 0 ? find(source) : nullptr;
  if (!table) table = std::make_shared<NameTable>(source, names.catalog_id);
  if (whole && names.first != table->size()) return corrupt("{}: series names are missing", source);
  const Status extended = table->extend(std::move(names));
  if (whole) {
    const std::scoped_lock lock(mutex_);
    tables_.remove_if([&](const Entry& entry) { return entry.first == source; });
    if (extended.ok()) tables_.emplace_front(source, table);
  }
  WEIR_TRY(extended);
  return table;
}

void NameCache::trim() {
  const std::scoped_lock lock(mutex_);
  size_t bytes = 0;
  tables_.remove_if(
      [&](const Entry& entry) { return (bytes += entry.second->memory_bytes()) > bytes_max_; });
}

}  // namespace weir
