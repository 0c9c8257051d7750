#include "office/replica/leg.h"

#include <algorithm>

namespace weir::office {
namespace {

bool has_alarm(const ChainReport& chain, std::string_view code) {
  return std::ranges::any_of(chain.alarms,
                             [&](const ChainAlarm& one) { return one.alarm.code == code; });
}

bool is_heard(const GatewayReport& gateway) { return gateway.silent_for < kGatewayQuiet; }

// Nothing tells a dead plant from a dead diode, or a dead gateway from a dead WAN. So this is the
// first leg from which nothing comes.
Leg silent_leg(const ChainReport& chain) {
  if (has_alarm(chain, "plant_no_quorum")) return Leg::plant;
  if (chain.gateways.empty()) return Leg::diode;
  if (std::ranges::none_of(chain.gateways, is_heard)) return Leg::gateway_or_wan;
  const auto takes_files = [](const GatewayReport& gateway) {
    return is_heard(gateway) && gateway.diode_silent_for.value_or(kGatewayQuiet) < kGatewayQuiet;
  };
  return std::ranges::any_of(chain.gateways, takes_files) ? Leg::gateway : Leg::diode;
}

}  // namespace

Leg leg_at_fault(const ChainReport& chain, const Supply& supply) {
  if (chain.state == ChainState::forked) return Leg::plant;
  if (has_alarm(chain, "silent") || has_alarm(chain, "plant_no_quorum")) return silent_leg(chain);
  const bool is_late = !chain.gaps.empty() || has_alarm(chain, "behind");
  if (is_late && supply.wan_is_slower) return Leg::wan;
  if (chain.catch_up && chain.catch_up->office_is_slower) return Leg::office;
  if (std::ranges::any_of(chain.gateways, &GatewayReport::has_alarms)) return Leg::gateway;
  if (has_alarm(chain, "gateway_silent")) return Leg::gateway_or_wan;
  if (chain.plant && !chain.plant->alarms.empty()) return Leg::plant;
  const bool loses = has_alarm(chain, "loss_over_budget") || has_alarm(chain, "files_too_large");
  return loses || has_alarm(chain, "behind") || chain.state == ChainState::halted ? Leg::diode
                                                                                  : Leg::none;
}

std::string silence_remedy(Leg leg, const std::vector<GatewayReport>& gateways) {
  if (leg == Leg::gateway_or_wan) {
    return "No gateway of this chain is heard either. Check that it runs, and then its network to "
           "the office.";
  }
  if (leg == Leg::gateway) {
    return "Its gateway says that files arrive, but passes on no new one that this office accepts. "
           "Check the gateway's counts of rejected files, and the plant's key.";
  }
  return fmt::format(
      "Check that the plant is running. Then check the diode, the plant's outbox, and {} counts of "
      "rejected files.",
      gateways.empty() ? "this office's" : "the gateway's");
}

}  // namespace weir::office
