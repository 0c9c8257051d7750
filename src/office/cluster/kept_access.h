// What a restore does about tokens and keys. A backup cannot know what was revoked after it, but
// the machines that have kept their access file (access.h) may. A revocation succeeds once every
// quorum has a node that knows of it, so only a quorum of such machines is sure to know them all.
//
// On any other machine the operator names what is to work. A node that is restored with such a list
// takes no part in the office until it has found out which counts: the list is dropped if a quorum
// remembers, and otherwise all that it does not name is revoked, on every node.
#pragma once

#include "base/file_system.h"
#include "office/cluster/directory.h"

namespace weir::office {

struct KeptAccess {
  static constexpr std::string_view kMagic = "WEIROKEP";

  std::set<std::string> names;  // "token:NAME", "key:ID", or "source:NAME" for all its keys
  Access listed;                // what the operator chose from
  bool has_own_note = false;    // whether the machine's access file is known to be this office's
  uint64_t version = 0;         // the backup's

  // The changes that leave `access` granting only what is named.
  Access revocations(const Access& access) const;
  // Those, and the list itself with that count (access.h), at the addresses in `seed`.
  Access in_force(const Access& access, uint64_t count, const Directory& seed) const;
};

// Whether this machine's access file is of the office whose backup this is. `has_moved` says that
// the backup has another address for its node.
Result<bool> remembers_revocations(FileSystem& fs, const std::string& access_file,
                                   const Directory& backup, bool has_moved);

// What works under `backup`: `tokens`, which include the tokens file's, its sources' keys, and
// those of the sources that only the settings in `seed` name.
Access list_access(const Directory& backup, const std::vector<Principal>& tokens,
                   const Directory& seed);

// Checks the operator's choice from `list_access`, and takes the rest out of `backup` for the time
// being. That makes it one version older, so that it yields to any node that has survived. Each
// word may lack its kind, unless two things have that name.
Result<KeptAccess> keep_only(Directory& backup, Access listed, const std::set<std::string>& words);

}  // namespace weir::office
