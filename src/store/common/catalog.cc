#include "store/common/catalog.h"

#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "base/hash.h"

namespace weir {
namespace {

// Followed in memory by the db, the key and the field.
struct Record {
  SeriesId id;
  uint32_t db_size : 31;
  uint32_t repeats_key : 1;  // the db and key are those of the id before
  uint32_t key_size;
  uint32_t field_size;

  SeriesView view() const {
    const char* text = reinterpret_cast<const char*>(this + 1);
    return {{text, db_size}, {text + db_size, key_size}, {text + db_size + key_size, field_size}};
  }
};

// Open addressing, at most half full. A slot's tag is written before its record is published.
struct Table {
  struct Slot {
    std::atomic<const Record*> record = nullptr;
    uint64_t hash = 0;
  };

  explicit Table(size_t size) : slots(size) {}
  size_t wrap(uint64_t index) const { return index & (slots.size() - 1); }

  void insert(uint64_t hash, const Record* record) {
    size_t index = wrap(hash);
    while (slots[index].record.load(std::memory_order_relaxed)) index = wrap(index + 1);
    slots[index].hash = hash;
    slots[index].record.store(record, std::memory_order_release);
  }

  std::vector<Slot> slots;
};

constexpr size_t kArenaBytes = 64 << 10;
constexpr size_t kTableSlotsMin = 64;

}  // namespace

struct Catalog::State {
  // Shelf n holds the ids from 2^n - 1 on, so no pointer ever moves under a reader.
  const Record*& place_of(SeriesId id) {
    const uint64_t number = uint64_t{id} + 1;
    return shelves[std::bit_width(number) - 1][number - std::bit_floor(number)];
  }

  const Record* keep(SeriesId id, const SeriesView& name) {
    const size_t text_size = bytes_of(name);
    const size_t units = 1 + (text_size + sizeof(Record) - 1) / sizeof(Record);
    if (arenas.empty() || arena_used + units > arenas.back().size()) {
      arenas.emplace_back(std::max(units, kArenaBytes / sizeof(Record)));
      arena_used = 0;
    }
    Record* record = &arenas.back()[arena_used];
    arena_used += units;
    const SeriesView before = id > 0 ? place_of(id - 1)->view() : SeriesView();
    const bool repeats_key = id > 0 && before.db == name.db && before.key == name.key;
    *record = {id, static_cast<uint32_t>(name.db.size()), repeats_key,
               static_cast<uint32_t>(name.key.size()), static_cast<uint32_t>(name.field.size())};
    char* text = reinterpret_cast<char*>(record + 1);
    for (const std::string_view part : {name.db, name.key, name.field}) {
      text += part.copy(text, part.size());
    }
    return record;
  }

  // Readers may still be in an outgrown table, so all are kept: at most twice the newest.
  void grow_table() {
    const Table& old = *tables.back();
    auto larger = std::make_unique<Table>(old.slots.size() * 2);
    for (const Table::Slot& slot : old.slots) {
      if (const Record* record = slot.record.load()) larger->insert(slot.hash, record);
    }
    table.store(larger.get(), std::memory_order_release);
    tables.push_back(std::move(larger));
  }

  std::atomic<const Table*> table;
  std::array<std::vector<const Record*>, 33> shelves;
  std::vector<std::unique_ptr<Table>> tables;
  std::vector<std::vector<Record>> arenas;
  size_t arena_used = 0;
};

Catalog::Catalog() : state_(std::make_unique<State>()) {
  state_->tables.push_back(std::make_unique<Table>(kTableSlotsMin));
  state_->table = state_->tables.back().get();
}

Catalog::~Catalog() = default;

SeriesView Catalog::name(SeriesId id) const {
  WEIR_CHECK(id < size());
  return state_->place_of(id)->view();
}

bool Catalog::has_name(SeriesId id, const SeriesView& name) const {
  return id < size() && state_->place_of(id)->view() == name;
}

bool Catalog::is_next_field(SeriesId id, std::string_view field) const {
  if (id >= size()) return false;
  const Record& record = *state_->place_of(id);
  return record.repeats_key != 0 && record.view().field == field;
}

uint64_t Catalog::hash_key(std::string_view db, std::string_view key) {
  return checksum(key, db.empty() ? 0 : checksum(db));
}

std::optional<SeriesId> Catalog::find(const SeriesView& name, uint64_t key_hash) const {
  const uint64_t hash = checksum(name.field, key_hash);
  const Table& table = *state_->table.load(std::memory_order_acquire);
  for (size_t index = table.wrap(hash);; index = table.wrap(index + 1)) {
    const Table::Slot& slot = table.slots[index];
    const Record* record = slot.record.load(std::memory_order_acquire);
    if (!record) return std::nullopt;
    if (slot.hash == hash && record->view() == name) return record->id;
  }
}

SeriesId Catalog::add(const SeriesView& name) {
  const uint64_t key_hash = hash_key(name.db, name.key);
  if (const std::optional<SeriesId> known = find(name, key_hash)) return *known;

  const SeriesId id = size();
  const uint64_t count = uint64_t{id} + 1;
  if (std::has_single_bit(count)) state_->shelves[std::bit_width(count) - 1].resize(count);
  if (count * 2 > state_->tables.back()->slots.size()) state_->grow_table();
  const Record* record = state_->keep(id, name);
  state_->place_of(id) = record;
  name_bytes_.fetch_add(bytes_of(name), std::memory_order_relaxed);
  // First the size, so that `name` accepts every id that `find` can return.
  size_.store(id + 1, std::memory_order_release);
  state_->tables.back()->insert(checksum(name.field, key_hash), record);
  return id;
}

}  // namespace weir
