#include "office/cluster/addresses.h"

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

// In place of the last command, until this node has caught up and knows which that was.
constexpr std::string_view kAnyCommand = "*";

// Differs after each command, even one that gives the address that the node had.
std::string last_command_for(const NodeName& name, const Directory& directory) {
  const std::string words = joining_words(name);
  const auto is_command = [&](const AuditEvent& event) { return event.detail.starts_with(words); };
  return fmt::format("{} {}", directory.nodes.at(name).url,
                     std::ranges::count_if(directory.audit, is_command));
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
  const std::string& url = is_named ? seeded->second.url : record.url;
  // Until a founder moves, the directory shows what the settings said.
  if (record.founder && url == record.url && !saved_.entries.contains(name)) return is_named;
  Entry& entry =
      saved_.entries.try_emplace(name, Entry{record.founder ? record.url : url}).first->second;
  if (!is_named) return false;
  const std::string command = last_command_for(name, directory);
  if (std::exchange(entry.in_settings, url) != url) entry.outranked = kAnyCommand;
  if (entry.outranked == kAnyCommand) {
    if (!is_current_) return record.founder || url != record.url;
    entry.outranked = command;
  }
  if (entry.outranked != command || url == record.url) entry.outranked.clear();
  return record.founder || !entry.outranked.empty();
}

void Addresses::note_current(const Directory& directory) {
  if (!std::exchange(is_current_, true)) nodes_of(directory);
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
