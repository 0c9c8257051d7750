#include "office/cluster/kept_access.h"

#include <algorithm>

#include "base/hash.h"
#include "link/format/keys.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

// Each name's entry in `present`, unless `listed` has a later one.
template <class Entries>
Entries latest_of(Entries present, const Entries& listed) {
  for (const auto& [name, entry] : listed) {
    auto& known = present.try_emplace(name, entry).first->second;
    if (known.changes < entry.changes) known = entry;
  }
  return present;
}

Result<std::string> full_name_of(const std::string& word, const Access& listed) {
  std::set<std::string> found;
  const auto offer = [&](const std::string& kind, const std::string& name) {
    if (word == name || word == kind + name) found.insert(kind + name);
  };
  for (const auto& [name, token] : listed.tokens) offer("token:", name);
  for (const auto& [source, keys] : listed.keys) {
    offer("source:", source);
    for (const std::string& key : keys.value) offer("key:", key_id(key));
  }
  if (found.empty()) return invalid("--keep: {} is not in that list", word);
  if (found.size() == 1) return *found.begin();
  return invalid("--keep: {} names two things; write {}, or both", word, fmt::join(found, " or "));
}

}  // namespace

Access KeptAccess::revocations(const Access& access) const {
  Access changes;
  for (const auto& [name, token] : latest_of(access.tokens, listed.tokens)) {
    if (token.value && !names.contains("token:" + name))
      changes.tokens[name] = {token.changes + 1, {}};
  }
  for (auto [source, keys] : latest_of(access.keys, listed.keys)) {
    const auto goes = [&](const std::string& key) { return !names.contains("key:" + key_id(key)); };
    if (!Access::names_a_source(source) || names.contains("source:" + source) ||
        std::erase_if(keys.value, goes) == 0)
      continue;
    changes.keys[source] = {keys.changes + 1, keys.value};
  }
  return changes;
}

Access KeptAccess::in_force(const Access& access, uint64_t count, const Directory& seed) const {
  Access changes = revocations(access);
  changes.keys[Access::kListName] = {count, {names.begin(), names.end()}};
  // A drill may be given the same names.
  std::string urls;
  for (const auto& [name, node] : seed.nodes) urls += node.url + ' ';
  changes.keys[Access::kListName].value.push_back(fmt::format("at:{:016x}", checksum(urls)));
  return changes;
}

Result<bool> remembers_revocations(FileSystem& fs, const std::string& access_file,
                                   const Directory& backup, bool has_moved) {
  WEIR_ASSIGN(Access note, load_state<Access>(fs, access_file));
  if (note.origin == 0 || note.origin != backup.access.origin) return false;
  // The machines of a drill have the office's origin too, but other addresses, or a list of their
  // own.
  if (has_moved || note.list_count() != backup.access.list_count()) return false;
  if (note.origin != Access::kSharedOrigin) return true;
  // That origin proves nothing. But this office's machine has all of its changes.
  const uint64_t digest = note.digest();
  note.merge(backup.access);
  return note.digest() == digest;
}

Access list_access(const Directory& backup, const std::vector<Principal>& tokens,
                   const Directory& seed) {
  Access listed = backup.access;
  std::erase_if(listed.keys,
                [](const auto& entry) { return !Access::names_a_source(entry.first); });
  std::erase_if(listed.tokens, [](const auto& token) { return !token.second.value; });
  for (const Principal& token : tokens) {
    listed.tokens.try_emplace(token.name, 0, TokenRecord{.role = token.role});
  }
  for (const Directory* directory : {&backup, &seed}) {
    for (const auto& [name, source] : directory->sources) {
      listed.keys.try_emplace(name, 0, source.keys);
    }
  }
  return listed;
}

Result<KeptAccess> keep_only(Directory& backup, Access listed, const std::set<std::string>& words) {
  std::set<std::string> names;
  for (const std::string& word : words) {
    WEIR_ASSIGN(std::string name, full_name_of(word, listed));
    names.insert(std::move(name));
  }
  const bool has_admin = std::ranges::any_of(listed.tokens, [&](const auto& token) {
    return names.contains("token:" + token.first) && token.second.value &&
           token.second.value->role == Role::admin && token.second.value->expires_ns.value == 0;
  });
  if (!has_admin) {
    return refused(
        "nothing was restored. Add --keep, with those that you know are not revoked, an admin "
        "token among them that does not expire. The others will not work, unless most of the "
        "office has survived");
  }
  KeptAccess kept{
      .names = std::move(names), .listed = std::move(listed), .version = backup.version};
  // What goes is not counted as a change yet, or it would outrank a survivor's entry.
  const Access gone = kept.revocations(backup.access);
  for (const auto& [name, token] : gone.tokens) {
    backup.tokens[name].reset();
    backup.access.tokens.erase(name);
  }
  for (const auto& [name, keys] : gone.keys) {
    if (backup.sources.contains(name)) backup.sources.at(name).keys = keys.value;
    backup.access.keys.erase(name);
  }
  backup.version -= std::min<uint64_t>(backup.version, 1);
  return kept;
}

}  // namespace weir::office
