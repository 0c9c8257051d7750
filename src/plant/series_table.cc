#include "plant/series_table.h"

#include <absl/hash/hash.h>

#include "base/bytes.h"

namespace weir {
namespace {

constexpr uint64_t kAliasBytesMax = uint64_t{64} << 20;

struct RecordHead {
  SeriesId id;
  uint16_t db_size;
  uint16_t key_size;
  uint16_t field_size;
};

}  // namespace

SeriesTable::SeriesTable() : offsets_(0, ByName{this}, ByName{this}) {}

size_t SeriesTable::ByName::operator()(const SeriesNameView& name) const {
  return absl::HashOf(name.db, name.key, name.field);
}

SeriesTable::Record SeriesTable::record_at(uint32_t offset) const {
  RecordHead head;
  std::memcpy(&head, records_.data() + offset, sizeof head);
  const char* db = records_.data() + offset + sizeof head;
  const char* key = db + head.db_size;
  const char* field = key + head.key_size;
  return {head.id,
          {{db, head.db_size}, {key, head.key_size}, {field, head.field_size}},
          static_cast<uint32_t>(field + head.field_size - records_.data())};
}

// Collectors repeat their order, so the record after the last one found usually needs no hashing.
std::optional<SeriesId> SeriesTable::Reader::find(const SeriesNameView& name) {
  if (guess_ < table_.records_.size()) {
    if (const Record guessed = table_.record_at(guess_); guessed.name == name) {
      guess_ = guessed.end;
      return guessed.id;
    }
  }
  const auto found = table_.offsets_.find(name);
  if (found == table_.offsets_.end()) return std::nullopt;
  const Record record = table_.record_at(*found);
  guess_ = record.end;
  return record.id;
}

SeriesId SeriesTable::add(const SeriesNameView& name) {
  const absl::MutexLock lock(&mutex_);
  if (const auto found = offsets_.find(name); found != offsets_.end()) return record_at(*found).id;
  append(name, series_count_);
  name_bytes_ += name.bytes();
  return series_count_++;
}

void SeriesTable::add_alias(const SeriesNameView& spelling, SeriesId id) {
  const absl::MutexLock lock(&mutex_);
  if (alias_bytes_ >= kAliasBytesMax || offsets_.contains(spelling)) return;
  append(spelling, id);
  alias_bytes_ += sizeof(RecordHead) + spelling.bytes();
}

void SeriesTable::append(const SeriesNameView& name, SeriesId id) {
  const size_t offset = records_.size();
  WEIR_CHECK(offset + sizeof(RecordHead) + name.bytes() < UINT32_MAX);
  ByteWriter out(records_);
  out.fixed(RecordHead{id, static_cast<uint16_t>(name.db.size()),
                       static_cast<uint16_t>(name.key.size()),
                       static_cast<uint16_t>(name.field.size())});
  out.raw(name.db);
  out.raw(name.key);
  out.raw(name.field);
  offsets_.insert(static_cast<uint32_t>(offset));
}

}  // namespace weir
