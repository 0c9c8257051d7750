#include "link/plan/sizing.h"

#include <cmath>

#include "link/plan/bands.h"

namespace weir {
namespace {

constexpr double kSecondsPerDay = 86'400;
constexpr double kCopies = 3;
// Room for the log, for compaction, and for a disk that should never be full.
constexpr double kDiskHeadroom = 1.2;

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

// On a WAN, for each stored byte: what live spans take, and what is asked for.
constexpr double kLiveWanBytesPerByte = 1.4;
constexpr double kWanBytesPerByte = 3;

// Of the longest outage, what waits on the receiver's disk before it is solved: the full mixes, and
// the thin ones that come before their riders.
double waiting_share(const Forecast& made) {
  return std::lerp(0.4, 1.0, made.shares.pace.mix_share);
}

Sizing::PlantNode size_plant(const Workload& workload, const Forecast& made, const Fleet& fleet) {
  const double kept = workload.bytes_per_s() * fleet.plant_days * kSecondsPerDay;
  // Each batch of mixes takes one read of the window, and half of each is still in memory.
  const SealedPace& pace = made.shares.pace;
  const double batch_bytes = 1.0 * pace.batch * made.demand.sealed.column.layer_bytes;
  const double reads_per_byte = (1 - pace.mix_share) * shards_per_swept_packet(pace.mix_share) +
                                pace.mix_share * made.window_bytes / batch_bytes;
  return {.disk = std::max(kept, made.window_bytes) * kDiskHeadroom,
          .memory = kPlantMemory * std::max(1.0, workload.samples_per_s / kPlantMemorySamplesPerS) +
                    batch_bytes / 2,
          .disk_reads = made.shares.repeats * reads_per_byte,
          .page_cache = made.window_bytes,
          .from_collectors = workload.samples_per_s * kLineProtocolBytesPerSample,
          .to_peers = workload.samples_per_s * kLogBytesPerSample * (kCopies - 1),
          .to_diode = made.shares.total};
}

Sizing::Gateway size_gateway(const Workload& workload, const Forecast& made) {
  constexpr double kCacheDays = 30;
  const double unsolved = made.window_bytes * waiting_share(made);
  const double cached = workload.bytes_per_s() * kCacheDays * kSecondsPerDay;
  return {.disk = (std::max(cached, made.window_bytes) + unsolved) * kDiskHeadroom,
          .least_disk = (made.window_bytes + unsolved) * kDiskHeadroom,
          .memory = 1e9,
          .cores = 2,
          .to_office = workload.bytes_per_s() * kWanBytesPerByte};
}

Sizing::OfficeNode size_office(const Workload& workload, const Forecast& made, const Fleet& fleet) {
  const auto most_of = [&](double copies) {
    return std::ceil(workload.substations * std::min(copies, fleet.office_nodes) /
                     fleet.office_nodes);
  };
  Sizing::OfficeNode node{.diodes = most_of(1), .replicas = most_of(kCopies)};
  const double waiting = waiting_share(made);
  const double kept = workload.bytes_per_s() * fleet.office_years * kSecondsPerYear;
  node.disk_for_link = made.window_bytes * (node.replicas + node.diodes * waiting);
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
  node.catch_up_out = second_copies * made.shares.repeats;
  node.catch_up_in = node.from_diodes + node.catch_up_out;
  const double catching_up = node.diodes + second_copies;
  node.catch_up_writes = catching_up * made.shares.repeats * (1 + waiting);
  node.page_cache = node.diodes * made.window_bytes;
  return node;
}

}  // namespace

std::optional<Duration> catch_up_through(double wan_bytes_per_s, const Workload& workload,
                                         const Forecast& made) {
  const double spare = wan_bytes_per_s - kLiveWanBytesPerByte * workload.bytes_per_s();
  if (spare <= 0) return std::nullopt;
  const Duration turn = std::max(made.shares.turn, 1ns);
  const double on_wan = made.demand.sealed.outage_bytes / spare / to_seconds(turn);
  return std::max(made.steps.back().catch_up,
                  scaled(turn, carried_after(on_wan, made.shares.pace.mix_share)));
}

Sizing size_machines(const Workload& workload, const Forecast& made, const Fleet& fleet) {
  return {.plant = size_plant(workload, made, fleet),
          .gateway = size_gateway(workload, made),
          .office = size_office(workload, made, fleet),
          .office_bytes_per_year = workload.substations * workload.bytes_per_s() * kSecondsPerYear *
                                   std::min(kCopies, fleet.office_nodes),
          .office_from_diodes = workload.substations * made.shares.total};
}

}  // namespace weir
