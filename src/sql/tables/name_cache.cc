#include "sql/tables/name_cache.h"

namespace weir {

std::shared_ptr<NameTable> NameCache::find(const std::string& source) {
  const std::scoped_lock lock(mutex_);
  const auto found = by_source_.find(source);
  return found == by_source_.end() ? nullptr : found->second->second;
}

Result<std::shared_ptr<NameTable>> NameCache::add(const std::string& source, Names names) {
  const bool whole = !names.matches;
  std::shared_ptr<NameTable> table = whole && names.first > 0 ? find(source) : nullptr;
  if (!table) table = std::make_shared<NameTable>(source, names.catalog_id);
  if (whole && names.first != table->size()) return corrupt("{}: series names are missing", source);
  const Status extended = table->extend(std::move(names));
  if (whole) drop(source);
  WEIR_TRY(extended);
  const std::scoped_lock lock(mutex_);
  if (whole) by_source_[source] = tables_.emplace(tables_.begin(), source, table);
  return table;
}

void NameCache::drop(const std::string& source) {
  const std::scoped_lock lock(mutex_);
  if (const auto old = by_source_.extract(source)) tables_.erase(old.mapped());
}

void NameCache::trim() {
  const std::scoped_lock lock(mutex_);
  size_t bytes = 0;
  tables_.remove_if([&](const Entry& entry) {
    bytes += entry.second->memory_bytes();
    if (bytes > bytes_max_) by_source_.erase(entry.first);
    return bytes > bytes_max_;
  });
}

}  // namespace weir
