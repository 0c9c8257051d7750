// How far a site has come with restarting its nodes one at a time, as one of them sees it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/formats.h"
#include "base/time.h"

namespace weir {

struct Rollout {
  // A sound node reports more often. An older report may be of a process that has been stopped.
  static constexpr Duration kReportAgeMax = 1500ms;

  // Finding all that is not ready takes time for each chain.
  enum class Depth : uint8_t { releases, readiness };

  struct Release {
    std::string version;
    FormatLevels formats;
  };

  std::map<std::string, std::optional<Release>> nodes;  // empty for one that is not heard
  std::vector<std::string> not_ready;  // each says what could not yet stand in for another node
};

}  // namespace weir
