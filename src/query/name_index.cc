#include "query/name_index.h"

#include <algorithm>

namespace weir {
namespace {

// Checking this many names takes some tens of microseconds.
constexpr size_t kCandidatesMax = 4 * NameMatch::kSeriesMax;

uint32_t hash_of(std::string_view text) { return std::hash<std::string_view>()(text); }

bool allows(const NameMatch::Texts& texts, std::string_view text) {
  return !texts || std::ranges::find(*texts, text) != texts->end();
}

}  // namespace

void NameIndex::Lists::add(std::string_view text) {
  const SeriesId id = size();
  previous_.push_back(std::exchange(last_.try_emplace(hash_of(text), id).first->second, id));
}

bool NameIndex::Lists::gather(std::string_view text, std::vector<SeriesId>& series) const {
  const auto last = last_.find(hash_of(text));
  if (last == last_.end()) return true;
  for (SeriesId id = last->second; series.size() < kCandidatesMax; id = previous_[id]) {
    series.push_back(id);
    if (previous_[id] == id) return true;
  }
  return false;
}

std::optional<std::vector<SeriesId>> NameIndex::find(const Snapshot& snapshot,
                                                     const NameMatch& match) {
  if (!match.keys && !match.dbs) return {};
  const Catalog& catalog = snapshot.catalog();
  const SeriesId count = snapshot.series_count();
  std::vector<SeriesId> series;
  {
    const std::scoped_lock lock(mutex_);
    if (indexed_.lock().get() != &catalog) {
      indexed_ = snapshot.shared_catalog();
      by_key_ = by_db_ = {};
    }
    Lists& lists = match.keys ? by_key_ : by_db_;
    while (lists.size() < count) {
      const SeriesView name = catalog.name(lists.size());
      lists.add(match.keys ? name.key : name.db);
    }
    for (const std::string& text : match.keys ? *match.keys : *match.dbs) {
      if (!lists.gather(text, series)) return {};
    }
  }
  std::erase_if(series, [&](SeriesId id) {
    if (id >= count) return true;
    const SeriesView name = catalog.name(id);
    return !allows(match.dbs, name.db) || !allows(match.fields, name.field) ||
           !allows(match.keys, name.key);
  });
  std::ranges::sort(series);
  series.erase(std::ranges::unique(series).begin(), series.end());
  if (series.size() > NameMatch::kSeriesMax) return {};
  return series;
}

}  // namespace weir
