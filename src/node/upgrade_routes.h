// What `weir upgrade` asks of a plant or an office (docs/operate/upgrading.md).
#pragma once

#include "node/host.h"
#include "node/rollout.h"

namespace weir {

// Replicates and audits a new level of formats, and blocks until it is committed. Every node then
// passes it to `raise_formats_in_force`.
using CommitFormats = std::function<Status(const std::string& actor, uint64_t level)>;

// `survey` runs on the loop. This also ends the process, once its site is found to use formats that
// this program does not know.
void mount_upgrade_routes(Host& host, const std::function<Rollout(Rollout::Depth)>& survey,
                          const CommitFormats& commit);

}  // namespace weir
