#include "store/common/retention_vote.h"

#include <fmt/format.h>

#include <algorithm>

namespace weir::storage {

bool RetentionVote::count(const std::vector<RetentionSetting>& heard, size_t replica_count) {
  const auto votes_for = [&](const RetentionSetting& setting) {
    return static_cast<size_t>(std::ranges::count(heard, setting));
  };
  const auto winner = std::ranges::find_if(heard, [&](const RetentionSetting& setting) {
    return 2 * votes_for(setting) > replica_count;
  });
  const bool changed = winner != heard.end() && agreed_ != *winner;
  if (changed) agreed_ = *winner;
  differs_ = agreed_ ? agreed_ != own_ : votes_for(own_) < heard.size();
  return changed;
}

std::optional<Alarm> RetentionVote::alarm(const std::string& source,
                                          const std::string& node) const {
  if (!differs_) return std::nullopt;
  return Alarm{"retention_differs",
               fmt::format("{} has another retention for {} than its peers, and {}", node, source,
                           agreed_ ? "follows theirs" : "expires nothing"),
               "Give all nodes the same retention settings, and restart those that you changed."};
}

}  // namespace weir::storage
