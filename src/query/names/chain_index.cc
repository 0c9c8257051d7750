#include "query/names/chain_index.h"

#include <algorithm>
#include <mutex>

#include "base/hash.h"
#include "query/names/key_parts.h"

namespace weir {
namespace {

enum Seed : uint8_t { of_db = 1, of_key, of_field, of_tag_name };

NameTerm term_of_part(std::string_view name, std::string_view value) {
  return checksum(value, checksum(name, of_tag_name));
}

// A series that matches has a term from each of these lists.
std::vector<std::vector<NameTerm>> conditions_of(const NameMatch& match) {
  std::vector<std::vector<NameTerm>> conditions;
  const auto add = [&](const NameMatch::Texts& texts, Seed seed) {
    if (!texts) return;
    std::vector<NameTerm>& terms = conditions.emplace_back();
    for (const std::string& text : *texts) terms.push_back(checksum(text, seed));
  };
  add(match.keys, of_key);
  add(match.fields, of_field);
  add(match.dbs, of_db);
  for (const auto& [tag, values] : match.key_parts) {
    std::vector<NameTerm>& terms = conditions.emplace_back();
    for (const std::string& value : values) terms.push_back(term_of_part(tag, value));
  }
  return conditions;
}

template <class T>
void sort_uniquely(std::vector<T>& items) {
  std::ranges::sort(items);
  items.erase(std::ranges::unique(items).begin(), items.end());
}

}  // namespace

std::vector<NameTerm> terms_of(const Catalog& catalog, SeriesId first, SeriesId end) {
  std::vector<NameTerm> terms;
  SeriesView before;
  for (SeriesId id = first; id < end; ++id) {
    const SeriesView name = catalog.name(id);
    if (id == first || name.db != before.db) terms.push_back(checksum(name.db, of_db));
    if (id == first || name.field != before.field) terms.push_back(checksum(name.field, of_field));
    if (id == first || name.key != before.key) {
      terms.push_back(checksum(name.key, of_key));
      visit_parts(name.key, [&](std::string_view tag, std::string_view value) {
        terms.push_back(term_of_part(tag, value));
      });
    }
    before = name;
  }
  sort_uniquely(terms);
  return terms;
}

void ChainIndex::add(Chain chain, std::span<const NameTerm> terms) {
  WEIR_CHECK(chain < kSeveral);
  for (const NameTerm term : terms) {
    Shard& shard = shards_[term >> 56];
    const std::scoped_lock lock(shard.mutex);
    const auto [entry, is_new] = shard.chains.try_emplace(static_cast<uint32_t>(term), chain);
    size_ += is_new ? 1 : 0;
    if (entry->second == chain) continue;
    if (entry->second < kSeveral) {
      shard.lists.push_back({entry->second});
      entry->second = kSeveral + (shard.lists.size() - 1);
      size_ += 3;  // a list takes as much memory
    }
    std::vector<Chain>& list = shard.lists[entry->second - kSeveral];
    const auto place = std::ranges::lower_bound(list, chain);
    if (place != list.end() && *place == chain) continue;
    list.insert(place, chain);
    size_ += list.size() % 2;
  }
}

template <class Visit>
void ChainIndex::with_chains_of(NameTerm term, Visit visit) const {
  const Shard& shard = shards_[term >> 56];
  const std::shared_lock lock(shard.mutex);
  const auto entry = shard.chains.find(static_cast<uint32_t>(term));
  if (entry == shard.chains.end()) return;
  visit(entry->second < kSeveral ? std::span(&entry->second, 1)
                                 : std::span(shard.lists[entry->second - kSeveral]));
}

auto ChainIndex::find(const NameMatch& match) const -> std::vector<Chain> {
  using Chains = std::span<const Chain>;
  const std::vector<std::vector<NameTerm>> conditions = conditions_of(match);
  WEIR_CHECK(!conditions.empty());
  const auto rarest =
      std::ranges::min_element(conditions, {}, [&](const std::vector<NameTerm>& terms) {
        size_t count = 0;
        for (const NameTerm term : terms)
          with_chains_of(term, [&](Chains all) { count += all.size(); });
        return count;
      });
  std::vector<Chain> found;
  for (const NameTerm term : *rarest) {
    with_chains_of(term, [&](Chains all) { found.insert(found.end(), all.begin(), all.end()); });
  }
  sort_uniquely(found);
  for (const std::vector<NameTerm>& terms : conditions) {
    if (&terms == &*rarest) continue;
    std::vector<Chain> passed;
    for (const NameTerm term : terms) {
      with_chains_of(term, [&](Chains all) {
        std::ranges::copy_if(found, std::back_inserter(passed),
                             [&](Chain one) { return std::ranges::binary_search(all, one); });
      });
    }
    sort_uniquely(passed);
    found = std::move(passed);
  }
  return found;
}

}  // namespace weir
