#include "plant/api/series_finder.h"

namespace weir {
namespace {

constexpr SeriesId kSpellingsMax = 1 << 20;
constexpr uint64_t kSpellingBytesMax = uint64_t{64} << 20;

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
  if (catalog_.has_name(next_series_, name)) return found_series(next_series_);
  const Catalog& spelled = spellings_.names();
  if (spelled.has_name(next_spelling_, name)) return found_spelling(next_spelling_);
  const uint64_t key_hash = Catalog::hash_key(name.db, name.key);
  if (const std::optional<SeriesId> id = catalog_.find(name, key_hash)) return found_series(*id);
  const std::optional<SeriesId> spelling = spelled.find(name, key_hash);
  return spelling ? found_spelling(*spelling) : kUnknown;
}

}  // namespace weir
