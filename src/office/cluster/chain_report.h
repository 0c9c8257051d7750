// A replica's status: what it tells people of its chain. It travels beside its progress (report.h)
// as bytes, which only office/status reads, so no decision can rest on it.
#pragma once

#include "link/format/manifest.h"
#include "office/cluster/report.h"

namespace weir::office {

std::string_view name_of(LagBasis basis);

struct LinkReport {
  uint64_t files = 0;
  uint64_t files_lost = 0;
  uint64_t files_rebuilt = 0;
  double loss = 0;
  double files_per_second = 0;
  double bytes_per_second = 0;
};

// A gateway speaks every second. After the first of these its word is stale, and after the second
// it is missed.
inline constexpr Duration kGatewayQuiet = 3s;
inline constexpr Duration kGatewaySilent = 10s;

// A gateway outside the office, by its own word.
struct GatewayReport {
  std::string name;
  Duration silent_for{};
  std::optional<Duration> diode_silent_for;
  uint64_t waiting_bytes = 0;
  bool has_alarms = false;
};

// The parts of a chain's way, in order.
enum class Leg : uint8_t { none, plant, diode, gateway, wan, office, gateway_or_wan };
std::string_view name_of(Leg leg);

// One of a plant's several diodes.
struct DiodeReport {
  LinkReport link;
  bool silent = false;
  std::optional<Duration> lag;  // what the chain's would be with this one alone, and no gap
  std::optional<Duration> catch_up;
};

// A chain as one replica sees it.
struct ChainReport {
  ChainState state = ChainState::silent;
  std::optional<Duration> lag;
  LagBasis lag_basis = LagBasis::least_delay;
  std::string lag_unknown;  // why
  std::optional<Duration> clock_offset;
  std::optional<PlantClock> plant_clock;
  std::optional<Duration> silent_for;
  Position newest;  // shown
  std::optional<int64_t> complete_through_ns;
  std::vector<GapReport> gaps;
  std::optional<CatchUp> catch_up;
  std::vector<ChainAlarm> alarms;
  LinkReport link;
  std::optional<KeptBudget> budget;
  std::optional<PlantHealth> plant;
  bool plant_has_quorum = true;
  std::optional<Successor> successor;  // only while halted or forked
  std::vector<GatewayReport> gateways;
  Leg at_fault = Leg::none;
  std::vector<DiodeReport> diodes;  // empty if there is but one
};

// What a read shows while the point stands still behind the replica.
struct EarlierFigures {
  std::optional<Duration> lag;
  std::optional<int64_t> complete_through_ns;
};

struct ReplicaStatus {
  ChainReport chain;
  std::vector<Alarm> alarms;                   // about this copy, not the chain
  std::optional<EarlierFigures> earlier_read;  // if its last read ended at an earlier point
  bool lag_grows = false;                      // as in lag/told_lag.h
};

ChainProgress progress_of(const ChainReport& chain);
// Gives `report` its `status` and its `gist`, once it is otherwise complete.
void attach(const ReplicaStatus& status, ReplicaReport& report);
ReplicaStatus status_in(const ReplicaReport& report);

}  // namespace weir::office
