// A hole before a lineage break, as after a restore from a backup that lacks a file. Reads stop
// there, however current the newest era is. So it decides the chain's state.
#pragma once

#include "office/cluster/chain_report.h"
#include "office/cluster/directory.h"
#include "store/office_store.h"

namespace weir::office {

class EarlierGapWatch {
 public:
  // Puts the store's earlier gap into `report`, with its alarm and successor once nothing is
  // filling it. `newest` is the last manifest of the plant that is followed.
  void examine(const OfficeStore& store, const std::optional<Manifest>& newest, bool awaits_peers,
               Duration now, ChainReport& report);

 private:
  Position position_;
  std::optional<Duration> stuck_since_;
};

std::vector<LineageBreak> facts_of(const std::vector<BreakRecord>& breaks);
// Adds the break to the source: at the end, or in the era that it splits.
void add_break(SourceRecord& source, BreakRecord record);

}  // namespace weir::office
