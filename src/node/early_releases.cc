#include "node/early_releases.h"

#include <fmt/ranges.h>

namespace weir {

Result<uint64_t> level_against_early_releases(const Rollout& rollout) {
  std::vector<std::string> early;
  size_t heard = 0;
  for (const auto& [name, release] : rollout.nodes) {
    heard += release ? 1 : 0;
    if (release && release->formats.known < kFormatsOf041) early.push_back(name);
  }
  if (2 * early.size() > rollout.nodes.size()) {
    return refused(
        "this release cannot run beside release {} on {}. Upgrade the site to 0.4.1 first, or stop "
        "all its nodes together",
        rollout.nodes.at(early.front())->version, fmt::join(early, " and "));
  }
  const bool outnumbers_them = !early.empty() && 2 * (heard - early.size()) > rollout.nodes.size();
  return outnumbers_them ? kFormatsOf041 : kFirstFormatLevel;
}

}  // namespace weir
