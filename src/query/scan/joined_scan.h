// Trends, readings and bills follow a sensor through its aliases, and bills take in its amendments.
#pragma once

#include "query/scan/scans.h"

namespace weir {

bool follows_aliases(const ScanKind& kind);

// For such a kind. Each series that has either is scanned by itself, and the others in runs.
Status scan_joined(const Snapshot& snapshot, const Selection& selection, const ScanKind& kind,
                   const SensorCatalog& sensors, const OtherSamples& others, const Viewer& viewer,
                   PageBuilder& out);

}  // namespace weir
