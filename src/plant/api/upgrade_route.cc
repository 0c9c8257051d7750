#include "base/version.h"
#include "node/upgrade_routes.h"
#include "plant/api/routes.h"

namespace weir {

Rollout survey_rollout(const NodeName& self, const Plant& plant) {
  const LogStatus log = plant.replica().log().status();
  const PeerReports& reports = plant.replica().reports();
  Rollout rollout;
  const auto add = [&](const NodeName& node, Rollout::Release release, bool saves) {
    rollout.nodes[node] = std::move(release);
    const auto voter = std::ranges::find(log.voters, node, &VoterHealth::name);
    if (!saves || voter == log.voters.end() || !voter->fit || voter->voted_out) {
      rollout.not_ready.push_back(node + " cannot help to save writes yet");
    }
  };
  add(self, {std::string(version()), format_levels()}, log.saves);
  for (const NodeName& peer : reports.peers()) {
    const NodeReport* report = reports.current(peer);
    if (report != nullptr && reports.silence(peer) <= Rollout::kReportAgeMax) {
      add(peer, {report->version, report->formats}, report->reads);
      for (const auto& [other, url] : plant.options().peer_urls) {
        if (other == peer || (report->sightings && report->sightings->contains(other))) continue;
        rollout.not_ready.push_back(fmt::format("{} has yet to hear {}", peer, other));
      }
    } else {
      rollout.nodes[peer] = std::nullopt;
    }
  }
  if (const NodeName& name = plant.options().replica.log.log_node; !name.empty()) {
    const NodeReport* report = reports.of_log_node();
    rollout.nodes[name] = std::nullopt;
    if (report != nullptr) rollout.nodes[name] = {report->version, report->formats};
    if (report != nullptr && is_in_force(kFormatsOf050) && !log.is_wide) {
      rollout.not_ready.push_back(name + " cannot help to save writes yet");
    }
  }
  return rollout;
}

void mount_upgrade_route(Host& host, Plant& plant) {
  mount_upgrade_routes(
      host, [&](Rollout::Depth) { return survey_rollout(host.name(), plant); },
      [&](const std::string& actor, uint64_t level) {
        // The level only rises, so it undoes nothing if it comes late.
        Runtime& runtime = host.environment().runtime;
        return save_act(runtime, plant,
                        {.actor = actor,
                         .action = "upgrade",
                         .detail = fmt::format("formats of level {}", level),
                         .note = Note{kFormatsRegister, std::to_string(level)}},
                        Asker{runtime.now()});
      });
}

}  // namespace weir
