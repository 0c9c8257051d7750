#include "office/status/losses.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "board/keeper_choice.h"
#include "office/cluster/roster.h"
#include "office/cluster/zones.h"

namespace weir::office {
namespace {

using Nodes = std::vector<NodeName>;

class Survival {
 public:
  Survival(const Directory& directory, const Roster& roster)
      : roster_(roster), members_(directory.members()) {
    for (const auto& [source, record] : directory.sources) {
      Nodes open = record.placement.replicas;
      std::erase_if(open, [&, &source = source](const NodeName& node) {
        return !roster.is_open(node, source) ||
               roster.report_of(node)->failing_reads.contains(source);
      });
      std::ranges::sort(open);
      chains_.try_emplace(std::move(open), source);
    }
  }

  std::string harm_without(const Nodes& lost) const {
    const auto stays = [&](const NodeName& node) { return std::ranges::count(lost, node) == 0; };
    const auto runs = [&](const NodeName& node) { return stays(node) && roster_.is_up(node); };
    const auto without = [&](std::string_view harm) {
      return fmt::format("without {}, {}", fmt::join(lost, " and "), harm);
    };
    if (!board::is_majority(roster_.board().keepers(), runs)) return without("no query would work");
    for (const auto& [open, source] : chains_) {
      if (std::ranges::none_of(open, stays)) return without(source + " could not be read");
    }
    return "";
  }

  // Of the first set of that many members that does any.
  std::string harm_without_any(size_t count, const Nodes& lost = {}) const {
    if (lost.size() == std::min(count, members_.size())) return harm_without(lost);
    for (const NodeName& node : members_) {
      if (!lost.empty() && node <= lost.back()) continue;
      Nodes more = lost;
      more.push_back(node);
      if (std::string harm = harm_without_any(count, more); !harm.empty()) return harm;
    }
    return "";
  }

  std::string harm_of_a_power_cut(size_t dead) const {
    const board::Survival survival =
        board::survival_of(*roster_.board().roster, std::bind_front(&Roster::is_up, &roster_));
    return survival.power_cut >= dead ? harm_without_any(dead) : "too few keepers would return";
  }

 private:
  const Roster& roster_;
  Nodes members_;
  // One chain for each set of open replicas. A read needs any one of them.
  std::map<Nodes, std::string> chains_;
};

// Another replica has all that one shows. It may lack what waits behind a gap, or has yet to reach
// it.
std::string harm_of_a_lost_disk(const Directory& directory, const Roster& roster) {
  for (const auto& [node, record] : directory.nodes) {
    const NodeReport* report = roster.report_of(node);
    if (report == nullptr || report->undelivered.empty()) continue;
    return fmt::format("{} alone has data of {}", node, fmt::join(report->undelivered, ", "));
  }
  for (const auto& [source, record] : directory.sources) {
    const Nodes& replicas = record.placement.replicas;
    const auto has_all = [&, &source = source](const NodeName& node) {
      return roster.is_open(node, source) && !roster.replica_on(node, source)->lacks_copies;
    };
    if (replicas.size() < kReplicasPerChain || !std::ranges::all_of(replicas, has_all))
      return fmt::format("not all three copies of {} are whole", source);
  }
  return "";
}

}  // namespace

std::vector<PossibleLoss> survey_losses(const Directory& directory, const Roster& roster) {
  const Survival survival(directory, roster);
  std::vector<PossibleLoss> losses;
  for (const size_t count : {1, 2}) losses.push_back({"", count, survival.harm_without_any(count)});
  for (const auto& [zone, nodes] : named_zones(directory))
    losses.push_back({zone, nodes.size(), survival.harm_without(nodes)});
  const size_t dead = directory.members().size() > 1 ? 1 : 0;
  losses.push_back(
      {.nodes = dead, .harm = survival.harm_of_a_power_cut(dead), .is_in_a_power_cut = true});
  losses.push_back({"", 1, harm_of_a_lost_disk(directory, roster), true});
  return losses;
}

}  // namespace weir::office
