#include "office/cluster/access_ends.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "office/door/source_keys.h"

namespace weir::office {
namespace {

void add_end_of_key(const Access& access, const std::string& source, const std::string& key,
                    Access& ends) {
  const auto entry = access.keys.find(source);
  if (entry == access.keys.end()) return;
  using enum Access::KeyEvent;
  const auto has_ended = [&](Access::KeyEvent end) {
    return access.ended_at(source, key, end) > 0;
  };
  const auto note = [&](Access::KeyEvent event) {
    ends.keys[Access::event_of_key(source, key, event)] = {entry->second.changes, {}};
  };
  std::vector<std::string> forms = entry->second.value;
  std::erase_if(forms, [&](const std::string& other) { return key_id(other) != key_id(key); });
  const bool signs = !std::ranges::all_of(forms, SourceKeys::is_retired);
  if (!forms.empty() && (has_ended(revoked) || (signs && has_ended(retired)))) note(added_again);
  if (const auto end = forms.empty() ? revoked : retired; !signs && !has_ended(end)) note(end);
}

}  // namespace

Access unnoted_ends(const Directory& directory, const Access& earlier) {
  const Access& access = directory.access;
  Access ends;
  for (const auto& [name, token] : access.tokens) {
    // A name is given again only after a revocation.
    const uint64_t ended_at = token.changes - (token.value && token.changes > 0 ? 1 : 0);
    if (ended_at > 0 && !access.leaves_out("token:" + name, token.changes))
      ends.keys[Access::end_of_token(name)] = {ended_at, {}};
  }
  for (const AuditEvent& event : directory.audit) {
    if (event.action != "revoke-key") continue;
    const std::pair<std::string, std::string> source_and_key =
        absl::StrSplit(event.detail, " may no longer sign with ");
    add_end_of_key(access, source_and_key.first, source_and_key.second, ends);
  }
  for (const auto& [source, keys] : access.keys) {
    if (!Access::names_a_source(source)) continue;
    for (const std::string& key : keys.value) add_end_of_key(access, source, key, ends);
    const auto before = earlier.keys.find(source);
    if (before == earlier.keys.end() || access.leaves_out("source:" + source, keys.changes))
      continue;
    for (const std::string& key : before->second.value) add_end_of_key(access, source, key, ends);
  }
  return ends;
}

void complete_access(Patch& patch, const Directory& directory) {
  for (const auto& [name, source] : patch.sources) {
    const auto before = directory.sources.find(name);
    patch.access.keys.merge(directory.access.fates_after(
        name, before == directory.sources.end() ? std::vector<std::string>{} : before->second.keys,
        source.keys));
  }
  if (patch.access.tokens.empty() && patch.access.keys.empty()) return;
  patch.access.raise_counts_to(directory.access.list_count());
  Directory next = directory;
  apply(patch, next);
  for (auto& [name, end] : unnoted_ends(next).keys) {
    const auto noted = next.access.keys.find(name);
    if (noted == next.access.keys.end() || noted->second.changes < end.changes)
      patch.access.keys[name] = std::move(end);
  }
}

std::optional<Patch> unrecorded_access(const Directory& known, const Directory& agreed) {
  if (known.version == 0) return std::nullopt;  // its note may be of another office
  Access merged = agreed.access;
  merged.merge(known.access);
  if (merged.digest() == agreed.access.digest()) return std::nullopt;
  return Patch{.based_on = agreed.version, .access = std::move(merged)};
}

std::vector<KeyId> ended_keys(const Directory& directory) {
  std::vector<KeyId> ids;
  const Access unnoted = unnoted_ends(directory);
  for (const Access* access : {&directory.access, &unnoted}) {
    for (const auto& [name, entry] : access->keys) {
      // "SOURCE:ID", and perhaps a mark. That of a token has no source.
      const size_t colon = name.find(':');
      if (colon == 0 || colon == std::string::npos) continue;
      if (KeyId id = 0; absl::SimpleHexAtoi(key_id(name.substr(colon + 1)), &id)) ids.push_back(id);
    }
  }
  return ids;
}

Access without_what_was_left_out(Access access, const Access& listed) {
  const Access whole = access;
  access.keys.erase(Access::kListName);
  for (const auto& [name, token] : whole.tokens) {
    if (!whole.leaves_out("token:" + name, token.changes)) continue;
    access.tokens.erase(name);
    const auto end = whole.keys.find(Access::end_of_token(name));
    if (end != whole.keys.end()) access.tokens[name] = {end->second.changes, {}};
  }
  for (const auto& [source, keys] : whole.keys) {
    if (!Access::names_a_source(source) || !whole.leaves_out("source:" + source, keys.changes))
      continue;
    access.keys.erase(source);
    const auto own = listed.keys.find(source);
    if (own == listed.keys.end()) continue;
    std::vector<std::string> left = own->second.value;
    const auto has_ended = [&](const std::string& key) {
      return whole.bars_key(own->first, own->second.changes, key);
    };
    if (std::erase_if(left, has_ended) > 0) access.keys[source] = {keys.changes, std::move(left)};
  }
  return access;
}

}  // namespace weir::office
