#include "office/cluster/addresses.h"

#include "base/log.h"
#include "office/cluster/state_file.h"

namespace weir::office {

Addresses::Addresses(Environment environment, const OfficeOptions& options)
    : environment_(environment),
      options_(options),
      saved_(load_state<Saved>(environment.fs, path()).value_or(Saved{})) {}

bool Addresses::settings_count_for(const NodeName& name, const NodeRecord& record,
                                   const std::string& url) {
  if (record.founder) return true;
  Entry& entry = saved_.entries.try_emplace(name, Entry{url}).first->second;
  if (std::exchange(entry.in_settings, url) != url) entry.outranked = record.url;
  if (entry.outranked != record.url || url == record.url) entry.outranked.clear();
  return !entry.outranked.empty();
}

std::map<NodeName, NodeRecord> Addresses::nodes_of(const Directory& directory) {
  const std::map<NodeName, Entry> before = saved_.entries;
  std::map<NodeName, NodeRecord> nodes = directory.nodes;
  for (auto& [name, record] : nodes) {
    const auto seeded = options_.seed.nodes.find(name);
    if (seeded == options_.seed.nodes.end()) continue;
    if (!settings_count_for(name, record, seeded->second.url)) continue;
    record.url = seeded->second.url;
    record.http = seeded->second.http;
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
