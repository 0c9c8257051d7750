// An operator's rulings on a chain. Each only chooses the path that the chain shows, and edits the
// chain's record. Only `discard` deletes anything.
#pragma once

#include "office/cluster/directory.h"
#include "office/cluster/report.h"
#include "office/control/commands.h"

namespace weir::office {

// The reports of the replicas that a ruling goes by (ruling_replicas.h), which agree on a position.
using Witnesses = std::vector<const ReplicaReport*>;

// A running plant's head takes no longer than this to reach the board's clerk.
constexpr Duration kHeadIsCurrentFor = 3s;

// Each says what it did, for the audit trail.
Result<std::string> rule_new_lineage(const OfficeCommand& command, const Witnesses& witnesses,
                                     int64_t wall_ns, SourceRecord& source);
Result<std::string> rule_dismissal(const OfficeCommand& command, const Witnesses& witnesses,
                                   SourceRecord& source);
Result<std::string> rule_admission(const OfficeCommand& command, const Witnesses& witnesses,
                                   int64_t wall_ns, SourceRecord& source);
Result<std::string> rule_discard(const OfficeCommand& command, const Witnesses& witnesses,
                                 SourceRecord& source);

// The chain takes no more of these epochs, but for the newest one of `chosen`.
void retire_epochs(std::span<const uint64_t> epochs, const Descent& chosen, SourceRecord& source);

// The record with its due admission pending or, if that has nothing to show, without it. Empty if
// the witnesses cannot tell yet.
std::optional<SourceRecord> after_due_admission(SourceRecord source, const Witnesses& witnesses);

// Why the pending break must not take its next step, for witnesses that are at rest. They may know
// more than those of the ruling did, and no break is made at a risk that nobody has accepted.
std::optional<std::string> reason_to_drop_ruling(const std::string& name,
                                                 const SourceRecord& source,
                                                 const Witnesses& witnesses);
// The record after the pending break's next step, for witnesses that are at rest. Before it follows
// another history, it passes each gap of the old one with a break of its own. Empty if the
// witnesses cannot tell that step yet.
std::optional<SourceRecord> after_next_break(SourceRecord source, const Witnesses& witnesses);

}  // namespace weir::office
