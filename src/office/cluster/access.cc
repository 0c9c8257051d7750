#include "office/cluster/access.h"

#include <algorithm>

#include "base/hash.h"
#include "base/tagged.h"
#include "link/format/keys.h"
#include "office/door/source_keys.h"

namespace weir::office {
namespace {

constexpr uint64_t kChangesMax = uint64_t{1} << 32;  // of one entry, between two lists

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
  for (auto& [name, token] : access.tokens) {
    if (access.leaves_out("token:" + name, token.changes)) token.value.reset();
  }
  for (auto& [source, keys] : access.keys) {
    const uint64_t changes = keys.changes;
    if (!Access::names_a_source(source) || !access.leaves_out("source:" + source, changes))
      continue;
    std::erase_if(keys.value, [&](const std::string& key) {
      return access.leaves_out("key:" + key_id(key), changes);
    });
  }
}

std::string fate_name(const std::string& source, const std::string& key) {
  return source + ':' + key_id(key);
}

void heed_fates(Access& access) {
  for (auto& entry : access.keys) {
    if (!Access::names_a_source(entry.first)) continue;
    std::erase_if(entry.second.value, [&](const std::string& key) {
      return access.bars_key(entry.first, entry.second.changes, key);
    });
  }
}

}  // namespace

std::string key_id(const std::string& key) { return key.substr(0, 2 * sizeof(KeyId)); }

std::string Access::event_of_key(const std::string& source, const std::string& key,
                                 KeyEvent event) {
  return fate_name(source, key) + static_cast<char>(event);
}

uint64_t Access::ended_at(const std::string& source, const std::string& key, KeyEvent end) const {
  const auto count_of = [&](KeyEvent event) {
    const auto noted = keys.find(event_of_key(source, key, event));
    return noted == keys.end() ? 0 : noted->second.changes;
  };
  return count_of(KeyEvent::added_again) > count_of(end) ? 0 : count_of(end);
}

bool Access::bars_key(const std::string& source, uint64_t changes, const std::string& key) const {
  if (const auto fate = keys.find(fate_name(source, key)); fate != keys.end())
    return std::ranges::count(fate->second.value, key) == 0;
  // A later entry under the same list knew of that end, so the key was added again.
  const auto stands = [&](KeyEvent end) {
    const uint64_t count = ended_at(source, key, end);
    return count > 0 && (changes <= count || changes / kChangesMax != count / kChangesMax);
  };
  return stands(KeyEvent::revoked) || (!SourceKeys::is_retired(key) && stands(KeyEvent::retired));
}

bool Access::leaves_out(const std::string& word, uint64_t changes) const {
  return changes < list_count() && std::ranges::count(keys.at(kListName).value, word) == 0;
}

uint64_t Access::list_count() const {
  const auto list = keys.find(kListName);
  return list == keys.end() ? 0 : list->second.changes;
}

uint64_t Access::list_digest() const {
  const auto list = keys.find(kListName);
  return list == keys.end() ? 0 : checksum(tagged::encode(list->second));
}

uint64_t Access::count_above_all() const { return list_count() + kChangesMax; }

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
    if (std::ranges::count(before, key) > 0) continue;
    const std::string name = fate_name(source, key);
    if (keys.contains(name) || fates.contains(name)) fates[name] = next_entry(keys, name, {key});
    const uint64_t count = std::max(ended_at(source, key, KeyEvent::revoked),
                                    ended_at(source, key, KeyEvent::retired));
    if (count > 0 && !SourceKeys::is_retired(key))
      fates[event_of_key(source, key, KeyEvent::added_again)] = {count + 1, {}};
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
