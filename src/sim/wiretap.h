// Looks at the messages between a cluster's nodes. It marks the paths that show nowhere else,
// checks the shards that office nodes pass on, and alters the two kinds of message named below.
#pragma once

#include "fake/machine.h"
#include "sim/site.h"

namespace weir::sim {

// About `wrong_share` of the spans that a leader offers to its followers get a wrong value, and
// checksums to match.
fake::Network::Tap plant_wiretap(Run& run, double wrong_share);

// The rate that a node allows its peers is scaled down as the data is, or it would never bind.
// `site` must outlive the tap's use.
fake::Network::Tap office_wiretap(Run& run, const Site& site);

// Checks that a plant's file gives no shard other bytes than it had before.
void inspect_file(Run& run, std::string_view file);

}  // namespace weir::sim
