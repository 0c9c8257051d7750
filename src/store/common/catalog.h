// The names of a chain's series, by id and by name.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string_view>

#include "span/model.h"

namespace weir {

// Points into its catalog, and stays valid for as long as that does.
struct SeriesView {
  std::string_view db;
  std::string_view key;
  std::string_view field;

  static SeriesView of(const SeriesName& name) { return {name.db, name.key, name.field}; }
  SeriesName copy() const { return {std::string(db), std::string(key), std::string(field)}; }
  bool operator==(const SeriesView&) const = default;
};

inline uint64_t bytes_of(const SeriesView& name) {
  return name.db.size() + name.key.size() + name.field.size();
}

// Only grows. One thread at a time may `add`, while any number read without locks.
class Catalog {
 public:
  Catalog();
  Catalog(const Catalog&) = delete;
  ~Catalog();

  // The ids are those below this.
  SeriesId size() const { return size_.load(std::memory_order_acquire); }
  // The sum of `bytes_of` over all names.
  uint64_t name_bytes() const { return name_bytes_.load(std::memory_order_relaxed); }
  // Names lie in memory in order of id, so guessing the next id and comparing beats `find`.
  SeriesView name(SeriesId id) const;

  // Both are false for an id that is not in use. The second also asks that the db and key be those
  // of the id before, as for the fields of one line, which it knows without comparing them.
  bool has_name(SeriesId id, const SeriesView& name) const;
  bool is_next_field(SeriesId id, std::string_view field) const;

  std::optional<SeriesId> find(const SeriesView& name) const {
    return find(name, hash_key(name.db, name.key));
  }
  // The fields of one line share the hash of its key.
  static uint64_t hash_key(std::string_view db, std::string_view key);
  std::optional<SeriesId> find(const SeriesView& name, uint64_t key_hash) const;

  // The name's id: the next unused one if the name is new.
  SeriesId add(const SeriesView& name);

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::atomic<SeriesId> size_ = 0;
  std::atomic<uint64_t> name_bytes_ = 0;
};

}  // namespace weir
