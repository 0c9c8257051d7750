// The replicas that a chain's packets go to, as far as their reports show them.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/roster.h"

namespace weir::office {

struct Destination {
  NodeName node;
  std::optional<Holdings> holdings;  // empty if it has not said yet
  Wants wants;
  bool takes_sealed = true;
  Runs pooled;  // as in ReplicaReport

  bool wants_live(Range range) const;
};

struct Destinations {
  std::vector<Destination> up;
  size_t majority = 1;
  bool takes_all = false;  // as in ReplicaReport, for any of them

  static Destinations of(const std::string& source, const SourceRecord& record,
                         const Roster& roster);

  bool wanted_by(const Destination& destination, const PacketLabel& packet) const;
  bool wanted_by_any(const PacketLabel& packet) const;
  // By each that takes sealed packets, and so missing from the office as a whole.
  bool wanted_by_all(const PacketLabel& packet) const;
};

// Whether files are better given to another node: this one cannot reach a majority of the chain's
// replicas, and the fault seems to be its own.
bool is_cut_off(const NodeName& self, const SourceRecord& record, const Directory& directory,
                const Roster& roster);

}  // namespace weir::office
