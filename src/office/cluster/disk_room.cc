#include "office/cluster/disk_room.h"

#include <algorithm>

#include "office/cluster/weights.h"

namespace weir::office {
namespace {

uint64_t stored_on(const NodeName& node, const std::string& source, const Roster& roster) {
  const ReplicaReport* replica = roster.replica_on(node, source);
  return replica != nullptr ? replica->stored_bytes : 0;
}

}  // namespace

bool has_room_for(const std::string& source, const NodeName& node, const Directory& directory,
                  const Roster& roster) {
  const NodeReport* report = roster.report_of(node);
  if (report == nullptr) return false;
  uint64_t stored_bytes = 0;
  uint64_t coming_bytes = 0;
  bool has_begun = false;
  for (const auto& [name, record] : directory.sources) {
    const uint64_t here_bytes = stored_on(node, name, roster);
    stored_bytes += here_bytes;
    const bool joins = record.placement.move && record.placement.move->joining == node;
    if (name == source) has_begun = joins;
    if (name != source && !joins) continue;
    coming_bytes += std::max(here_bytes, bytes_of(name, record.placement, roster)) - here_bytes;
  }
  return report->disk.free_bytes >=
         coming_bytes + (stored_bytes + coming_bytes) / (has_begun ? 20 : 10);
}

}  // namespace weir::office
