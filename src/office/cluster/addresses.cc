#include "office/cluster/addresses.h"

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

// Differs after each command, even one that gives the address that the node had.
std::string last_command_of(const NodeRecord& record) {
  return fmt::format("{} #{}", record.url, record.commands);
}

// Release 0.3.0 and earlier neither numbered a command nor listed what it overruled.
bool has_earlier_releases_command(const NodeRecord& record) {
  return !record.founder && record.commands == 0;
}

}  // namespace

NodeRecord after_command(const NodeName& name, NodeRecord place, const Directory& directory,
                         const Roster& roster) {
  if (const auto known = directory.nodes.find(name); known != directory.nodes.end()) {
    place.commands = known->second.commands;
    place.overruled = known->second.overruled;
    place.overruled.insert(known->second.url);
  }
  for (const NodeName& node : roster.nodes()) {
    const NodeReport* report = roster.last_report_of(node);
    if (report != nullptr && report->other_addresses.contains(name))
      place.overruled.insert(report->other_addresses.at(name));
  }
  place.overruled.erase(place.url);
  ++place.commands;
  return place;
}

Addresses::Addresses(Environment environment, const OfficeOptions& options)
    : environment_(environment),
      path_(options.data_folder + "/addresses"),
      in_settings_(options.seed.nodes),
      saved_(load_state<Saved>(environment.fs, path_).value_or(Saved{})) {}

bool Addresses::take_settings(const std::vector<Peer>& peers) {
  bool has_changed = false;
  for (const Peer& peer : peers) {
    NodeRecord& known = in_settings_[peer.name];
    has_changed |= known.url != peer.url || known.http != peer.http;
    known = {.url = peer.url, .http = peer.http};
  }
  return has_changed;
}

bool Addresses::settings_count_for(const NodeName& name, const NodeRecord& record) {
  const auto named = in_settings_.find(name);
  const bool is_named = named != in_settings_.end();
  if (record.founder) return is_named;
  const std::string& url = is_named ? named->second.url : record.url;
  Entry& entry = saved_.entries.try_emplace(name, Entry{url}).first->second;
  if (!is_named) return false;
  if (std::exchange(entry.in_settings, url) != url) entry.outranked = last_command_of(record);
  if (url == record.url) return false;
  if (has_earlier_releases_command(record)) return entry.outranked.starts_with(record.url + " ");
  return !record.overruled.contains(url) || entry.outranked == last_command_of(record);
}

std::map<NodeName, std::string> Addresses::to_report(const Directory& directory,
                                                     const Roster& roster) const {
  std::map<NodeName, std::string> urls;
  for (const auto& [name, named] : in_settings_) {
    const auto known = directory.nodes.find(name);
    if (known == directory.nodes.end() || known->second.url != named.url) urls[name] = named.url;
  }
  for (const NodeName& node : roster.nodes()) {
    if (node == environment_.transport.self()) continue;
    const NodeReport& theirs = *roster.last_report_of(node);
    for (const auto& [name, url] : theirs.other_addresses) {
      const auto known = directory.nodes.find(name);
      if (known != directory.nodes.end() && known->second.url != url &&
          !known->second.overruled.contains(url) && theirs.unheard.contains(name) &&
          roster.is_up(name)) {
        urls.try_emplace(name, url);
      }
    }
  }
  return urls;
}

std::map<NodeName, NodeRecord> Addresses::nodes_of(const Directory& directory) {
  const std::map<NodeName, Entry> before = saved_.entries;
  std::map<NodeName, NodeRecord> nodes = directory.nodes;
  for (auto& [name, record] : nodes) {
    if (!settings_count_for(name, record)) continue;
    record.url = in_settings_.at(name).url;
    record.http = in_settings_.at(name).http;
  }
  if (saved_.entries == before) return nodes;
  environment_.runtime.offload(
      "office-addresses",
      [&fs = environment_.fs, path = path_, saved = saved_] { return save_state(fs, path, saved); },
      [](const Status& status) {
        if (!status.ok()) log::warning("{}", message_of(status));
      });
  return nodes;
}

}  // namespace weir::office
