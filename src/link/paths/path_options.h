// Reads the settings of a plant's diodes: `budget.*`, `link.*`, `diode.N.*`, and the files that
// they name.
#pragma once

#include "link/send/sender.h"

namespace weir {

// For each entry of `link.outbox`: the settings with that one alone, and with its `diode.N.*` in
// the place of `link.*`.
Result<std::vector<Settings>> settings_by_path(const Settings& settings);

// The folder or URL, given the settings of one path.
std::string outbox_place(const Settings& path);
// Whether it is a folder, or a URL of a known kind.
Status check_outbox_place(const std::string& place);
// What that path carries as files, which for UDP is less than `link.mbit`.
Result<Budget> path_budget(const Settings& path);

// At least one, and first one with the shortest tick.
Result<std::vector<SenderOptions>> read_paths(const Settings& settings, FileSystem& fs,
                                              const std::string& node);

}  // namespace weir
