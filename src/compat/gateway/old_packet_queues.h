// A gateway of release 0.4 kept the files of plants up to release 0.3 until an office had them.
// Only an office node can use those, so they stay until an operator takes them there.
#pragma once

#include "base/alarm.h"
#include "base/file_system.h"

namespace weir::gateway {

// One for each chain that has such files in an office's folder. Blocks.
inline std::vector<Alarm> alarms_of_old_packet_queues(FileSystem& fs, const std::string& folder) {
  const auto list = [&](const std::string& path) {
    return fs.list(path).value_or(std::vector<std::string>{});
  };
  std::vector<Alarm> alarms;
  for (const std::string& source : list(folder + "/packets")) {
    const std::string queue = fmt::format("{}/packets/{}", folder, source);
    const size_t files = list(queue).size();
    if (files == 0) continue;
    alarms.push_back(
        {"plant_too_old",
         fmt::format("{} files of release 0.3 or earlier wait in {}", files, queue),
         fmt::format("Move them to deferred/{} in the data folder of a node of that office. Then "
                     "restart that node and this gateway.",
                     source)});
  }
  return alarms;
}

}  // namespace weir::gateway
