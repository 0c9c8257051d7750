#include "office/restored_access.h"

#include <algorithm>

#include "link/format/keys.h"
#include "office/cluster/state_file.h"

namespace weir::office {

Result<bool> remembers_revocations(FileSystem& fs, const std::string& access_file,
                                   const Directory& backup) {
  WEIR_ASSIGN(const Access remembered, load_state<Access>(fs, access_file));
  return remembered.origin != 0 && remembered.origin == backup.access.origin;
}

std::string key_id(const std::string& key) { return key.substr(0, 2 * sizeof(KeyId)); }

Result<Directory> keep_only(Directory backup, const std::vector<Principal>& tokens,
                            const std::set<std::string>& kept) {
  std::set<std::string> unknown = kept;
  const auto keeps = [&](const std::string& name) {
    unknown.erase(name);
    return kept.contains(name);
  };
  // What goes is not counted as a change, or it would outrank a survivor's entry.
  bool has_admin = false;
  for (const Principal& token : tokens) {
    if (keeps(token.name)) {
      has_admin |= token.role == Role::admin;
    } else {
      backup.tokens[token.name].reset();
      backup.access.tokens.erase(token.name);
    }
  }
  for (auto& [name, source] : backup.sources) {
    const bool keeps_all = keeps(name);
    const auto goes = [&](const std::string& key) { return !keeps(key_id(key)) && !keeps_all; };
    if (std::erase_if(source.keys, goes) > 0) backup.access.keys.erase(name);
  }
  if (!unknown.empty()) return invalid("--keep: {} is not in that list", *unknown.begin());
  if (!has_admin) {
    return refused(
        "nothing was restored. Add --keep, with those that you know are not revoked, an admin "
        "token among them. The others will not work, unless a node that has survived knows better");
  }
  backup.access.origin = 0;
  backup.version -= std::min<uint64_t>(backup.version, 1);
  return backup;
}

}  // namespace weir::office
