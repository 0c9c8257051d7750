// When rows were written, for the rule that one stamped long after that is never the newest.
//
// That time goes back only on command. If the plant's clocks fall behind, it runs on by log time
// until an operator accepts them.
#pragma once

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// Of the audit event that `weir clock accept` leaves in a plant's history.
inline constexpr std::string_view kClockAction = "clock";

// For each piece: no row up to this time leads its write by too much.
std::vector<int64_t> surely_plausible_until(const SnapshotParts& parts);

// For each selected series, the time of its latest row that does not lead its write by too much.
// It is in newest.cc.
Result<std::vector<std::optional<int64_t>>> latest_plausible_ns(const Snapshot& snapshot,
                                                                const Selection& selection);

}  // namespace weir::storage
