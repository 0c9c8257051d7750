#include "office/cluster/addresses.h"

#include <algorithm>

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

// Differs after each command that gives the node an address, even the one that it had.
std::string last_command_for(const NodeName& name, const Directory& directory) {
  const auto placed_it = [words = joining_words(name)](const AuditEvent& event) {
    return event.detail.starts_with(words);
  };
  return fmt::format("{} {}", directory.nodes.at(name).url,
                     std::ranges::count_if(directory.audit, placed_it));
}

}  // namespace

Addresses::Addresses(Environment environment, const OfficeOptions& options)
    : environment_(environment),
      options_(options),
      saved_(load_state<Saved>(environment.fs, path()).value_or(Saved{})) {}

bool Addresses::settings_count_for(const NodeName& name, const Directory& directory) {
  const NodeRecord& record = directory.nodes.at(name);
  const auto seeded = options_.seed.nodes.find(name);
  const bool is_named = seeded != options_.seed.nodes.end();
  if (record.founder) return is_named;
  const std::string& url = is_named ? seeded->second.url : record.url;
  Entry& entry = saved_.entries.try_emplace(name, Entry{url}).first->second;
  if (!is_named) return false;
  const std::string command = last_command_for(name, directory);
  if (std::exchange(entry.in_settings, url) != url) entry.outranked = command;
  if (entry.outranked != command || url == record.url) entry.outranked.clear();
  return !entry.outranked.empty();
}

std::map<NodeName, NodeRecord> Addresses::nodes_of(const Directory& directory) {
  const std::map<NodeName, Entry> before = saved_.entries;
  std::map<NodeName, NodeRecord> nodes = directory.nodes;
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
