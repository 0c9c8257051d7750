// What a restore does about tokens and keys. A backup cannot know what was revoked after it. A
// machine that has kept its access file (cluster/access.h) does. On any other, only the tokens and
// keys that the operator names go on working.
#pragma once

#include "office/cluster/directory.h"

namespace weir::office {

// Whether that access file is of the office whose backup this is.
Result<bool> remembers_revocations(FileSystem& fs, const std::string& access_file,
                                   const Directory& backup);

// `backup` with only the tokens and keys in `kept`: names of tokens, ids of keys, or sources for
// all their keys. `tokens` are those that work under `backup`, the tokens file's included. The
// result is one version older, so that it yields to any node that has survived.
Result<Directory> keep_only(Directory backup, const std::vector<Principal>& tokens,
                            const std::set<std::string>& kept);

// The first 16 digits, as `weir source revoke-key` takes them.
std::string key_id(const std::string& key);

}  // namespace weir::office
