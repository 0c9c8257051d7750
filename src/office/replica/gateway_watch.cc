#include "office/replica/gateway_watch.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr size_t kHeardMax = 32;
// A gateway that is silent for this long while another serves the chain has been taken away.
constexpr Duration kForgetAfter = 1h;
// Less is only a new seal on its way.
constexpr Duration kLastingWait = 2s;

}  // namespace

GatewayWatch::GatewayWatch(NodeName self, const std::vector<std::string>& names, Duration now)
    : self_(std::move(self)) {
  for (const std::string& name : names) heard_[{name, ""}].at = now;
}

void GatewayWatch::hear(const NodeName& door, GatewayNote note, Duration now) {
  const std::string& name = note.progress.gateway;
  const auto [place, is_new] = heard_.try_emplace({name, name.empty() ? door : ""});
  Heard& heard = place->second;
  const gateway::Progress& before = heard.note.progress;
  if (!is_new && note.progress.taken_bytes > before.taken_bytes) {
    taken_bytes_ += note.progress.taken_bytes - before.taken_bytes;
  }
  if (before.waiting_bytes == 0) heard.waiting_since = now;
  const bool takes_files = note.progress.diode_silent_for.value_or(kForgetAfter) < kGatewayQuiet;
  heard.note = std::move(note);
  heard.at = now;
  const auto oldest =
      std::ranges::min_element(heard_, {}, [](const auto& one) { return one.second.at; });
  if (heard_.size() > kHeardMax || (takes_files && now - oldest->second.at > kForgetAfter)) {
    heard_.erase(oldest);
  }
}

Supply GatewayWatch::supply(Duration now) const {
  Supply supply{.taken_bytes = taken_bytes_};
  const auto lower = [](auto& least, const auto& other) {
    if (other && (!least || other < least)) least = other;
  };
  bool is_fed = false;
  bool is_solved_inside = false;
  for (const auto& [name, heard] : heard_) {
    if (now - heard.at >= kGatewayQuiet) continue;
    const auto& [source, progress, fed, office_is_slower] = heard.note;
    lower(supply.filling_after, progress.filling_after);
    lower(supply.missing_bytes, progress.missing_bytes);
    if (supply.missing_bytes == progress.missing_bytes)
      supply.unfinished_bytes = progress.unfinished_bytes;
    supply.waiting_bytes = std::max(supply.waiting_bytes, progress.waiting_bytes);
    supply.wan_is_slower |= !progress.gateway.empty() && progress.waiting_bytes > 0 &&
                            now - heard.waiting_since >= kLastingWait && !office_is_slower;
    supply.wan_bytes_per_s = std::max(supply.wan_bytes_per_s, progress.wan_bytes_per_s);
    supply.feeds_others |= !fed.empty();
    is_fed |= std::ranges::count(fed, self_) > 0;
    (progress.gateway.empty() ? is_solved_inside : supply.crosses_a_wan) = true;
  }
  supply.crosses_a_wan &= !is_solved_inside;
  supply.feeds_others &= !is_fed;
  return supply;
}

std::vector<GatewayReport> GatewayWatch::reports(Duration now) const {
  std::vector<GatewayReport> reports;
  for (const auto& [key, heard] : heard_) {
    if (key.first.empty()) continue;
    const gateway::Progress& progress = heard.note.progress;
    // The WAN or the office is at fault for spans that are stuck.
    const bool has_own_alarms = std::ranges::any_of(
        progress.alarms, [](const Alarm& one) { return one.code != "spans_stuck"; });
    reports.push_back({key.first, now - heard.at, progress.diode_silent_for, progress.waiting_bytes,
                       has_own_alarms});
  }
  return reports;
}

std::vector<Alarm> GatewayWatch::alarms(const std::string& source, Duration now) const {
  std::vector<Alarm> alarms;
  for (const auto& [key, heard] : heard_) {
    const std::string& name = key.first;
    if (name.empty()) continue;
    if (now - heard.at >= kGatewaySilent) {
      alarms.push_back(
          {"gateway_silent", fmt::format("gateway {} of {} is not being heard", name, source),
           "Check that it runs, and then its network to the office. It keeps what it takes from "
           "the diode meanwhile."});
      continue;
    }
    for (const Alarm& alarm : heard.note.progress.alarms) {
      alarms.push_back(
          {alarm.code, fmt::format("at gateway {}: {}", name, alarm.message), alarm.action});
    }
  }
  return alarms;
}

std::vector<std::string> GatewayWatch::names() const {
  std::vector<std::string> names;
  for (const auto& [key, heard] : heard_) {
    if (!key.first.empty()) names.push_back(key.first);
  }
  return names;
}

}  // namespace weir::office
