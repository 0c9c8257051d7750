// Looks at the messages between a cluster's nodes. It marks the paths that show nowhere else, and
// alters the two kinds of message named below.
#pragma once

#include "base/bytes.h"
#include "fake/machine.h"
#include "sim/site.h"

namespace weir::sim {

// A sound span that differs in one value. Null if it has no number to change.
SharedBytes with_a_wrong_value(const SharedBytes& bytes);

// About `wrong_share` of the spans that a leader offers to its followers get a wrong value, and
// checksums to match.
fake::Network::Tap plant_wiretap(Run& run, double wrong_share);

// The rate that a node allows its peers is scaled down as the data is, or it would never bind.
fake::Network::Tap office_wiretap(Run& run);

// Checks that a plant's file gives no shard other bytes than it had before.
void inspect_file(Run& run, std::string_view file);

}  // namespace weir::sim
