#include "office/cluster/addresses.h"

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

struct Command {
  std::string name;  // differs after each, even one that gives the address that the node had
  int64_t wall_ns = INT64_MAX;
};

Command last_command_for(const NodeName& name, const Directory& directory) {
  const std::string words = joining_words(name);
  Command last;
  size_t count = 0;
  for (const AuditEvent& event : directory.audit) {
    if (!event.detail.starts_with(words)) continue;
    last.wall_ns = event.wall_ns;
    ++count;
  }
  last.name = fmt::format("{} {}", directory.nodes.at(name).url, count);
  return last;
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
  const Command command = last_command_for(name, directory);
  if (std::exchange(entry.in_settings, url) != url) {
    entry = {url, command.name, environment_.runtime.wall_ns()};
  }
  // This node may have been down for a command, and hear of it only after the change.
  if (!entry.outranked.empty() && command.wall_ns < entry.changed_ns)
    entry.outranked = command.name;
  if (entry.outranked != command.name || url == record.url) entry.outranked.clear();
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
