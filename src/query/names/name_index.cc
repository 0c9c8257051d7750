#include "query/names/name_index.h"

#include <algorithm>
#include <functional>

#include "query/names/key_parts.h"

namespace weir {
namespace {

// Beyond this many candidates for each match that is allowed, the matches are probably too many.
constexpr size_t kCandidatesPerMatch = 4;

uint32_t hash_of(std::string_view text) { return std::hash<std::string_view>()(text); }

bool lists(const std::vector<std::string>& texts, std::string_view text) {
  return std::ranges::find(texts, text) != texts.end();
}

// A measurement or a tag's value that has escapes is not part of its key.
bool fits(const NameMatch::Clue& clue, const SeriesView& name) {
  const auto has = [&](const std::string& text) {
    return name.key.find(text) != name.key.npos || name.field.find(text) != name.field.npos;
  };
  const auto has_all = [&](const auto& texts) { return std::ranges::all_of(texts, has); };
  return std::ranges::any_of(clue, has_all) || name.key.find('\\') != name.key.npos;
}

bool matches(const NameMatch& match, const SeriesView& name) {
  const auto allows = [](const NameMatch::Texts& texts, std::string_view text) {
    return !texts || lists(*texts, text);
  };
  const auto has_part = [&](const NameMatch::KeyPart& part) {
    bool found = false;
    visit_parts(name.key, [&](std::string_view part_name, std::string_view value) {
      found = found || (part_name == part.tag && lists(part.values, value));
    });
    return found;
  };
  return allows(match.dbs, name.db) && allows(match.fields, name.field) &&
         allows(match.keys, name.key) && name.key.starts_with(match.key_prefix) &&
         std::ranges::all_of(match.clues, [&](const auto& clue) { return fits(clue, name); }) &&
         std::ranges::all_of(match.key_parts, has_part);
}

std::optional<std::vector<SeriesId>> read_all_names(const Snapshot& snapshot,
                                                    const NameMatch& match, size_t count_max) {
  std::vector<SeriesId> series;
  for (SeriesId id = 0; id < snapshot.series_count(); ++id) {
    if (matches(match, snapshot.catalog().name(id))) series.push_back(id);
    if (series.size() > count_max) return {};
  }
  return series;
}

}  // namespace

void NameIndex::Lists::add(std::string_view text) {
  const SeriesId id = size();
  previous_.push_back(std::exchange(last_.try_emplace(hash_of(text), id).first->second, id));
}

bool NameIndex::Lists::gather(std::string_view text, size_t count_max,
                              std::vector<SeriesId>& series) const {
  const auto last = last_.find(hash_of(text));
  if (last == last_.end()) return true;
  for (SeriesId id = last->second; series.size() < count_max; id = previous_[id]) {
    series.push_back(id);
    if (previous_[id] == id) return true;
  }
  return false;
}

std::optional<std::vector<SeriesId>> NameIndex::candidates(const Snapshot& snapshot,
                                                           const NameMatch& match,
                                                           size_t count_max) {
  const Catalog& catalog = snapshot.catalog();
  const std::scoped_lock lock(mutex_);
  if (indexed_.lock().get() != &catalog) {
    indexed_ = snapshot.shared_catalog();
    by_key_ = by_field_ = by_db_ = {};
    by_tag_ = {};
  }
  if (!match.keys && !match.key_parts.empty()) {
    while (by_tag_.size() < snapshot.series_count()) {
      by_tag_.add_series();
      visit_parts(catalog.name(by_tag_.size() - 1).key,
                  std::bind_front(&TagSignatures::add_tag, &by_tag_));
    }
    return by_tag_.find(match.key_parts, count_max);
  }
  const auto look_up = [&](Lists& index, std::string_view SeriesView::* part,
                           const NameMatch::Texts& texts) -> std::optional<std::vector<SeriesId>> {
    if (!texts) return {};
    while (index.size() < snapshot.series_count()) index.add(catalog.name(index.size()).*part);
    std::vector<SeriesId> series;
    for (const std::string& text : *texts) {
      if (!index.gather(text, count_max, series)) return {};
    }
    std::ranges::sort(series);
    series.erase(std::ranges::unique(series).begin(), series.end());
    return series;
  };
  if (match.keys) return look_up(by_key_, &SeriesView::key, match.keys);
  if (auto series = look_up(by_field_, &SeriesView::field, match.fields)) return series;
  return look_up(by_db_, &SeriesView::db, match.dbs);
}

std::optional<std::vector<SeriesId>> NameIndex::find(const Snapshot& snapshot,
                                                     const NameMatch& match, size_t count_max) {
  if (!match.is_indexed()) {
    // Reading all names is worth it only if the worker would otherwise get very many.
    if (!match.has_hints() || count_max <= NameMatch::kSeriesMax) return {};
    return read_all_names(snapshot, match, count_max);
  }
  std::optional<std::vector<SeriesId>> series =
      candidates(snapshot, match, kCandidatesPerMatch * count_max);
  if (!series) return {};
  std::erase_if(*series, [&](SeriesId id) {
    return id >= snapshot.series_count() || !matches(match, snapshot.catalog().name(id));
  });
  if (series->size() > count_max) return {};
  return series;
}

}  // namespace weir
