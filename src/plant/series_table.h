// From a series' name, as a client spells it, to its id.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>

#include <optional>
#include <string>
#include <string_view>

#include "span/model.h"

namespace weir {

struct SeriesNameView {
  std::string_view db;     // at most 255 bytes
  std::string_view key;    // at most 65,535 bytes
  std::string_view field;  // unescaped; at most 65,535 bytes

  size_t bytes() const { return db.size() + key.size() + field.size(); }
  bool operator==(const SeriesNameView&) const = default;
};

// Thread-safe. The state machine adds series as it applies the log, so an id found here is
// committed and good on every node. Parsers add aliases: spellings with the tags in another order.
class SeriesTable {
 public:
  // Holds a shared lock, which the loop may be waiting for: keep one for a few hundred lines.
  class Reader {
   public:
    explicit Reader(const SeriesTable& table) : table_(table), lock_(&table.mutex_) {}

    std::optional<SeriesId> find(const SeriesNameView& name);
    SeriesId series_count() const { return table_.series_count_; }
    uint64_t name_bytes() const { return table_.name_bytes_; }

   private:
    const SeriesTable& table_;
    absl::ReaderMutexLock lock_;
    uint32_t guess_ = 0;
  };

  SeriesTable();

  // The id of `name`, whose key is canonical. An unknown name gets the next one.
  SeriesId add(const SeriesNameView& name);
  // Does nothing once aliases fill 64 MiB: further spellings are then sorted on each line.
  void add_alias(const SeriesNameView& spelling, SeriesId id);

  SeriesId series_count() const { return Reader(*this).series_count(); }

 private:
  struct Record {
    SeriesId id;
    SeriesNameView name;
    uint32_t end;
  };
  // The set holds offsets into `records_`, and is searched by name.
  struct ByName {
    using is_transparent = void;
    size_t operator()(const SeriesNameView& name) const;
    size_t operator()(uint32_t offset) const { return (*this)(table->record_at(offset).name); }
    bool operator()(uint32_t a, uint32_t b) const { return a == b; }
    bool operator()(uint32_t offset, const SeriesNameView& name) const {
      return table->record_at(offset).name == name;
    }
    const SeriesTable* table;
  };

  Record record_at(uint32_t offset) const;
  void append(const SeriesNameView& name, SeriesId id);

  mutable absl::Mutex mutex_;
  std::string records_;  // in the order first seen
  absl::flat_hash_set<uint32_t, ByName, ByName> offsets_;
  SeriesId series_count_ = 0;
  uint64_t name_bytes_ = 0;
  uint64_t alias_bytes_ = 0;
};

}  // namespace weir
