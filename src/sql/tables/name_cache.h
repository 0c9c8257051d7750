// The whole name tables that a worker keeps from one statement to the next.
#pragma once

#include <list>

#include "sql/tables/name_table.h"

namespace weir {

// Thread-safe, as long as nothing reads a source's table while `add` extends it.
class NameCache {
 public:
  explicit NameCache(size_t bytes_max) : bytes_max_(bytes_max) {}

  // Roughly how many names it can keep, with their tags.
  size_t names_max() const { return bytes_max_ / 256; }
  // Null if it has none.
  std::shared_ptr<NameTable> find(const std::string& source);
  // The source's whole table, brought up to date; or, for matches, a table that is not kept.
  Result<std::shared_ptr<NameTable>> add(const std::string& source, Names names);
  void drop(const std::string& source);
  // Between statements: drops the tables that were used longest ago, down to the limit.
  void trim();

 private:
  using Entry = std::pair<std::string, std::shared_ptr<NameTable>>;

  const size_t bytes_max_;
  std::mutex mutex_;
  std::list<Entry> tables_;  // the last used first
  std::map<std::string, std::list<Entry>::iterator> by_source_;
};

}  // namespace weir
