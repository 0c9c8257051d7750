#include "plant/series_finder.h"

namespace weir {
namespace {

constexpr SeriesId kSpellingsMax = 1 << 20;
constexpr uint64_t kSpellingBytesMax = uint64_t{64} << 20;

bool names_it(const Catalog& catalog, SeriesId id, const SeriesView& name) {
  return id < catalog.size() && catalog.name(id) == name;
}

}  // namespace

// Untouched pages cost nothing, and an array that never moves can be read without a lock.
Spellings::Spellings() : ids_(std::make_unique_for_overwrite<SeriesId[]>(kSpellingsMax)) {}

void Spellings::add(const SeriesView& spelling, SeriesId id) {
  const std::lock_guard lock(adding_);
  if (names_.size() == kSpellingsMax || names_.name_bytes() >= kSpellingBytesMax) return;
  if (names_.find(spelling)) return;
  ids_[names_.size()] = id;
  names_.add(spelling);
}

SeriesId SeriesFinder::find(const SeriesView& name) {
  if (names_it(catalog_, next_series_, name)) return next_series_++;
  if (names_it(spellings_.names(), next_spelling_, name)) {
    return spellings_.series_of(next_spelling_++);
  }
  const uint64_t key_hash = Catalog::hash_key(name.db, name.key);
  if (const std::optional<SeriesId> id = catalog_.find(name, key_hash)) {
    next_series_ = *id + 1;
    return *id;
  }
  const std::optional<SeriesId> spelling = spellings_.names().find(name, key_hash);
  if (!spelling) return kUnknown;
  next_spelling_ = *spelling + 1;
  return spellings_.series_of(*spelling);
}

}  // namespace weir
