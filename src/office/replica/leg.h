// Which part of the way from a plant to the office's disks an operator should look at first.
#pragma once

#include "office/replica/gateway_watch.h"

namespace weir::office {

// `chain` is complete but for this.
Leg leg_at_fault(const ChainReport& chain, const Supply& supply);

// What to do about a chain that is silent for that reason.
std::string silence_remedy(Leg leg, const std::vector<GatewayReport>& gateways);

}  // namespace weir::office
