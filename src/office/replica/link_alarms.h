// The alarms about a chain's diode. Nothing travels back, so each names the setting and the value
// that a person can read to the plant over the telephone.
#pragma once

#include "office/cluster/chain_report.h"
#include "office/lag/manifest_tracker.h"

namespace weir::office {

// `loss_over_budget` and `files_too_large`, where they hold.
std::vector<Alarm> loss_alarms(const std::string& source, const ManifestTracker& manifests,
                               Duration now);

// `diode_silent`, if nothing has come by some diode for `silence`, while files came by another.
std::vector<Alarm> twin_alarms(const std::string& source, const ManifestTracker& manifests,
                               Duration silence);

// Counts are sums over the diodes. The loss and the rates are those of the best.
LinkReport all_links_report(const ManifestTracker& manifests, Duration now);
std::vector<DiodeReport> diode_reports(const ManifestTracker& manifests, Duration silence,
                                       Duration now);

// Whether some diode's newest file was older than the promised lag when it arrived. What the
// operator has declared as transit, and a poller's pick-up, are the diode's nature and no fault.
bool arrives_late(const ManifestTracker& manifests);
// Once `arrives_late` has held for a while.
Alarm behind_alarm(const std::string& source, const ManifestTracker& manifests);

// The value for `link.mbit`, if the diode has been losing what goes beyond some rate.
std::optional<double> advised_mbit(const ManifestTracker& manifests, uint64_t wan_bytes_per_s = 0);

}  // namespace weir::office
