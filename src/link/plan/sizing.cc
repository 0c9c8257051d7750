#include "link/plan/sizing.h"

#include <cmath>

namespace weir {
namespace {

constexpr double kSecondsPerDay = 86'400;
constexpr double kCopies = 3;
// Room for the log, for compaction, and for a disk that should never be full.
constexpr double kDiskHeadroom = 1.2;
// Of a turn's bytes, the most that waits unsolved (journal/overlay.md).
constexpr double kUnsolvedShare = 0.45;

// Measured (docs/reference/performance.md), and rounded up. The figures for a replica are at this
// rate.
constexpr double kUsualSamplesPerS = 150'000;
// The share of them that a replica needs however little it carries (bench/national.py).
constexpr double kLeastLoad = 0.04;
constexpr double kLineProtocolBytesPerSample = 25;
constexpr double kLogBytesPerSample = 10;
constexpr double kPlantMemory = 512e6;
constexpr double kPlantMemorySamplesPerS = 1'500'000;
constexpr double kQueryMemory = 2e9;
constexpr double kReplicaMemory = 330e6;
constexpr double kReplicasPerCore = 2;  // in a catch-up, seven replicas take up to 2.5 cores

Sizing::PlantNode size_plant(const Workload& workload, const Forecast& made, const Fleet& fleet) {
  const double kept = workload.bytes_per_s() * fleet.plant_days * kSecondsPerDay;
  return {.disk = std::max(kept, made.window_bytes) * kDiskHeadroom,
          .memory = kPlantMemory * std::max(1.0, workload.samples_per_s / kPlantMemorySamplesPerS),
          .from_collectors = workload.samples_per_s * kLineProtocolBytesPerSample,
          .to_peers = workload.samples_per_s * kLogBytesPerSample * (kCopies - 1),
          .to_diode = made.shares.total};
}

Sizing::OfficeNode size_office(const Workload& workload, const Forecast& made, const Fleet& fleet) {
  const auto most_of = [&](double copies) {
    return std::ceil(workload.substations * std::min(copies, fleet.office_nodes) /
                     fleet.office_nodes);
  };
  Sizing::OfficeNode node{.diodes = most_of(1), .replicas = most_of(kCopies)};
  const double turn_bytes = made.shares.sealed * to_seconds(made.shares.turn);
  const double kept = workload.bytes_per_s() * fleet.office_years * kSecondsPerYear;
  node.disk_for_link = node.replicas * (made.window_bytes + kUnsolvedShare * turn_bytes);
  const double each = kept * kDiskHeadroom + node.disk_for_link / node.replicas;
  const double survivors = fleet.office_nodes - 1;
  if (survivors >= kCopies) {
    node.disk_to_heal =
        (std::ceil(workload.substations * kCopies / survivors) - node.replicas) * each;
  }
  node.disk = node.replicas * each + node.disk_to_heal;

  const double load =
      node.replicas * std::max(kLeastLoad, workload.samples_per_s / kUsualSamplesPerS);
  node.memory = kQueryMemory + load * kReplicaMemory;
  node.cores = std::max(2.0, std::ceil(load / kReplicasPerCore));

  // In a catch-up, each byte stays where it lands and is passed on once. Those two replicas write
  // it, and write it again if it had to wait unsolved. The third copy follows later.
  const double second_copies = fleet.office_nodes > 1 ? node.diodes : 0;
  node.from_diodes = node.diodes * made.shares.total;
  node.catch_up_out = second_copies * made.shares.sealed;
  node.catch_up_in = node.from_diodes + node.catch_up_out;
  const double catching_up = node.diodes + second_copies;
  const bool overlaid = made.shares.pace.depth > 0;
  node.catch_up_writes = catching_up * made.shares.sealed * (overlaid ? 2 : 1);
  node.page_cache = overlaid ? catching_up * made.window_bytes / kOuterRounds : 0;
  return node;
}

}  // namespace

Sizing size_machines(const Workload& workload, const Forecast& made, const Fleet& fleet) {
  return {.plant = size_plant(workload, made, fleet),
          .office = size_office(workload, made, fleet),
          .office_bytes_per_year = workload.substations * workload.bytes_per_s() * kSecondsPerYear *
                                   std::min(kCopies, fleet.office_nodes),
          .office_from_diodes = workload.substations * made.shares.total};
}

}  // namespace weir
