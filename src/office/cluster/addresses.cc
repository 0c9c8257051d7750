#include "office/cluster/addresses.h"

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

// Outlasts a question to an address that drops packets (2 s), and the next report.
constexpr Duration kTurn = 4s;
static_assert(kTurn > Roster::kDownAfter);

}  // namespace

Addresses::Addresses(Environment environment, const OfficeOptions& options)
    : environment_(environment),
      options_(options),
      saved_(load_state<Saved>(environment.fs, path()).value_or(Saved{})) {}

// Returns whether the settings have a second address for the node.
bool Addresses::note_settings(const NodeName& name, const NodeRecord& record) {
  const auto seeded = options_.seed.nodes.find(name);
  if (seeded == options_.seed.nodes.end()) {
    saved_.entries.try_emplace(name, Entry{record.url});
    return false;
  }
  const std::string& url = seeded->second.url;
  Entry& entry = saved_.entries.try_emplace(name, Entry{url}).first->second;
  if (std::exchange(entry.in_settings, url) != url) entry.outranked = record.url;
  if (entry.outranked != record.url || url == record.url) entry.outranked.clear();
  return !entry.outranked.empty();
}

bool Addresses::settings_count_for(const NodeName& name, const Directory& directory) {
  const NodeRecord& record = directory.nodes.at(name);
  if (record.founder || !note_settings(name, record) || directory.is_retired(name)) {
    turns_.erase(name);
    return record.founder && options_.seed.nodes.contains(name);
  }
  if (name == environment_.transport.self()) return true;
  const Turn first{.since = environment_.runtime.now()};
  return turns_.try_emplace(name, first).first->second.of_settings;
}

bool Addresses::try_others(const Roster& roster) {
  const Duration now = environment_.runtime.now();
  bool changed = false;
  for (auto& [name, turn] : turns_) {
    // Two nodes meet only while each has the other's true address, so they must not keep in step.
    const bool is_long = turn.of_settings && environment_.transport.self() < name;
    if (roster.silent_for(name) < kTurn || now - turn.since < (is_long ? 2 : 1) * kTurn) continue;
    turn = {!turn.of_settings, now};
    changed = true;
  }
  return changed;
}

std::map<NodeName, NodeRecord> Addresses::nodes_of(const Directory& directory) {
  const std::map<NodeName, Entry> before = saved_.entries;
  std::map<NodeName, NodeRecord> nodes = directory.nodes;
  std::erase_if(turns_, [&](const auto& turn) { return !nodes.contains(turn.first); });
  for (auto& [name, record] : nodes) {
    if (!settings_count_for(name, directory)) continue;
    record.url = options_.seed.nodes.at(name).url;
    record.http = options_.seed.nodes.at(name).http;
  }
  if (saved_.entries == before) return nodes;
  environment_.runtime.offload(
      "office-addresses",
      [&fs = environment_.fs, path = path(), saved = saved_] {
        return save_state(fs, path, saved);
      },
      [](const Status& status) {
        if (!status.ok()) log::warning("{}", message_of(status));
      });
  return nodes;
}

}  // namespace weir::office
