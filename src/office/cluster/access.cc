#include "office/cluster/access.h"

#include <algorithm>

#include "base/hash.h"
#include "base/tagged.h"
#include "link/format/keys.h"

namespace weir::office {
namespace {

// Equal counts can differ after a restore. The shorter value grants less.
template <class Value>
auto rank_of(const Counted<Value>& entry) {
  std::string bytes = tagged::encode(entry.value);
  return std::tuple(entry.changes, -std::ssize(bytes), bytes);
}

template <class Entries>
void merge_entries(const Entries& others, Entries& entries) {
  for (const auto& [name, other] : others) {
    auto& entry = entries[name];
    if (rank_of(other) > rank_of(entry)) entry = other;
  }
}

void revoke_unlisted(Access& access) {
  const auto list = access.keys.find(Access::kListName);
  if (list == access.keys.end()) return;
  const auto [count, names] = list->second;
  const auto lists = [&names = names](const std::string& word) {
    return std::ranges::count(names, word) > 0;
  };
  for (auto& [name, token] : access.tokens) {
    if (token.changes < count && !lists("token:" + name)) token.value.reset();
  }
  for (auto& [source, keys] : access.keys) {
    if (!Access::names_a_source(source) || keys.changes >= count || lists("source:" + source))
      continue;
    std::erase_if(keys.value, [&](const std::string& key) { return !lists("key:" + key_id(key)); });
  }
}

std::string fate_name(const std::string& source, const std::string& key) {
  return source + ':' + key_id(key);
}

void heed_fates(Access& access) {
  for (auto& entry : access.keys) {
    if (!Access::names_a_source(entry.first)) continue;
    std::erase_if(entry.second.value, [&](const std::string& key) {
      const auto fate = access.keys.find(fate_name(entry.first, key));
      return fate != access.keys.end() && std::ranges::count(fate->second.value, key) == 0;
    });
  }
}

}  // namespace

std::string key_id(const std::string& key) { return key.substr(0, 2 * sizeof(KeyId)); }

uint64_t Access::list_count() const {
  const auto list = keys.find(kListName);
  return list == keys.end() ? 0 : list->second.changes;
}

uint64_t Access::count_above_all() const {
  constexpr uint64_t kChangesMax = uint64_t{1} << 32;  // of one entry, between two lists
  return list_count() + kChangesMax;
}

void Access::raise_counts_to(uint64_t count) {
  for (auto& [name, token] : tokens) token.changes = std::max(token.changes, count);
  for (auto& [source, entry] : keys) entry.changes = std::max(entry.changes, count);
}

void Access::merge(const Access& other) {
  origin = std::max(origin, other.origin);
  merge_entries(other.tokens, tokens);
  merge_entries(other.keys, keys);
  revoke_unlisted(*this);
  heed_fates(*this);
}

decltype(Access::keys) Access::fates_after(const std::string& source,
                                           const std::vector<std::string>& before,
                                           const std::vector<std::string>& after) const {
  decltype(keys) fates;
  for (const std::string& key : before) {
    const std::string name = fate_name(source, key);
    if (std::ranges::count(after, key) == 0) fates[name] = next_entry(keys, name, {});
  }
  for (const std::string& key : after) {
    const std::string name = fate_name(source, key);
    if (std::ranges::count(before, key) == 0 && (keys.contains(name) || fates.contains(name))) {
      fates[name] = next_entry(keys, name, {key});
    }
  }
  return fates;
}

Access Access::expiries_at(int64_t wall_ns) const {
  Access changes;
  for (const auto& [name, token] : tokens) {
    if (!token.value || !token.value->is_due_at(wall_ns)) continue;
    TokenRecord expired = *token.value;
    expired.expires_ns.value = TokenRecord::kExpired;
    changes.tokens[name] = {token.changes, std::move(expired)};
  }
  return changes;
}

Access Access::revocations_since(const Access& earlier) const {
  Access changes;
  for (const auto& [name, token] : tokens) {
    auto revoked = next_entry(earlier.tokens, name, std::optional<TokenRecord>());
    const auto own = earlier.tokens.find(name);
    const bool is_alike = own != earlier.tokens.end() && own->second.value == token.value;
    const bool is_only_added = token.value && token.changes == 1;
    if (token.changes < revoked.changes || is_alike || is_only_added) continue;
    // With its own count it also outranks the later data, should that come back.
    changes.tokens[name] = token.value ? revoked : token;
  }
  for (auto [source, own] : earlier.keys) {
    const auto later = keys.find(source);
    if (!names_a_source(source) || later == keys.end() || later->second.changes <= own.changes)
      continue;
    const auto is_gone = [&](const std::string& key) {
      return std::ranges::count(later->second.value, key) == 0;
    };
    if (std::erase_if(own.value, is_gone) > 0)
      changes.keys[source] = next_entry(earlier.keys, source, own.value);
  }
  for (const auto& [name, fate] : keys) {
    if (!names_a_source(name) && fate.value.empty()) changes.keys[name] = fate;
  }
  return changes;
}

uint64_t Access::digest() const { return checksum(tagged::encode(*this)); }

}  // namespace weir::office
