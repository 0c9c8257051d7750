#include "link/udp/line.h"

#include <algorithm>
#include <cmath>

#include "link/format/diode_file.h"

namespace weir {
namespace {

// Preamble 8, header 14, checksum 4, and a gap of 12.
constexpr uint32_t kEthernetBytes = 38;
// Leaves room for a VLAN tag, and for a diode whose clock is a little slow.
constexpr double kPacedShare = 0.995;
// Of each tick. The rest works off the queue that a late file has left.
constexpr double kFilledShare = 0.99;

// 92 kB at an MTU of 1,500: the head of a gigabit's file, and three ticks of live data.
constexpr uint32_t kLeadShards = 64;
constexpr uint32_t kBlockDataMax = 200;
constexpr uint32_t kParityMin = 2;
// Beyond this a burst is better left to the repeats in later files.
constexpr uint32_t kBurstParityMax = 32;

// The chance that the lead is lost, and the same for all other blocks together.
constexpr double kFailure = 0.001;
// Far over the budget, most leads still cross. So live data goes on, and the office can say why the
// rest does not.
constexpr double kLeadLoss = 0.1;
constexpr double kLeadFailure = 0.02;

uint32_t ip_and_udp_bytes(const UdpLine& line) { return (line.ipv6 ? 40 : 20) + 8; }

// A small file needs about eight parity shards whatever their size, and each shard has about 96
// bytes of headers. The sum of the two is least at this size.
uint32_t cheapest_shard_bytes(uint32_t file_bytes) {
  return std::max(static_cast<uint32_t>(std::sqrt(file_bytes * 96.0 / 8)), 256U);
}

uint32_t parts(uint32_t whole, uint32_t part) { return (whole + part - 1) / part; }

// The least of `low` to `high` for which `holds` does, or else `high`.
template <class Predicate>
uint32_t least(uint32_t low, uint32_t high, Predicate holds) {
  while (low < high) {
    const uint32_t middle = low + (high - low) / 2;
    holds(middle) ? high = middle : low = middle + 1;
  }
  return high;
}

struct Need {
  LossModel losses;
  double spacing = 1;
  double failure = kFailure;

  uint32_t parity_for(uint32_t data, uint32_t low, uint32_t high) const {
    return least(low, high, [&](uint32_t parity) {
      return losses.stripe_failure(data + parity, parity, spacing) <= failure;
    });
  }
};

// For `count` of a file's `total` data shards: blocks as large as the loss allows, and all but the
// last equal.
BlockShape shape_for(uint32_t count, uint32_t total, LossModel bursts, Need singles) {
  const double failure = singles.failure;
  for (uint32_t data_max = kBlockDataMax;; data_max = data_max * 4 / 5) {
    const uint32_t blocks = parts(count, data_max);
    const uint32_t data = parts(count, blocks);
    const uint32_t room = kBlockShardsMax - data;
    singles.failure = failure / blocks;
    const uint32_t parity = singles.parity_for(data, kParityMin, room);
    if (parity == room && data > 1) continue;
    const Need in_bursts{bursts, static_cast<double>(total) / data, kFailure / blocks};
    return {static_cast<uint8_t>(data),
            static_cast<uint8_t>(
                in_bursts.parity_for(data, parity, std::min(room, parity + kBurstParityMax)))};
  }
}

}  // namespace

FileCut UdpLine::cut(uint32_t file_bytes) const {
  const uint32_t shard_bytes_max = std::min(mtu - ip_and_udp_bytes(*this) - kDatagramHeadBytes,
                                            cheapest_shard_bytes(file_bytes));
  FileCut cut{.file_bytes = file_bytes,
              .shard_bytes = parts(file_bytes, parts(file_bytes, shard_bytes_max))};
  const uint32_t total = cut.data_shards();
  const double loss_with_slack = std::min(5 * losses.loss, losses.loss + 0.008);
  cut.lead = shape_for(total <= kLeadShards * 3 / 2 ? total : kLeadShards, total, losses,
                       {.losses = {std::max(kLeadLoss, loss_with_slack)}, .failure = kLeadFailure});
  cut.rest = total == cut.lead.data
                 ? cut.lead
                 : shape_for(total - cut.lead.data, total, losses, {.losses = {loss_with_slack}});
  return cut;
}

Duration UdpLine::spacing(const FileCut& cut) const {
  const uint32_t bytes =
      kEthernetBytes + ip_and_udp_bytes(*this) + kDatagramHeadBytes + cut.shard_bytes;
  return from_seconds(8.0 * bytes / (kPacedShare * mbit * 1e6));
}

double UdpLine::file_mbit(Duration tick) const {
  const auto seconds_for = [this](uint32_t file_bytes) {
    const FileCut file = cut(file_bytes);
    return to_seconds(spacing(file) * file.datagrams()) / kFilledShare;
  };
  const uint32_t bytes = least(1, kFileBytesMax, [&](uint32_t file_bytes) {
    return seconds_for(file_bytes + 1) > to_seconds(tick);
  });
  return 8e-6 * bytes / seconds_for(bytes);
}

}  // namespace weir
