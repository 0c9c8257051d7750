#include "link/plan/plan.h"

#include <bit>
#include <cmath>

namespace weir {
namespace {

// Live spans wait half a minute for their seal on average, so this costs under three copies.
constexpr Duration kHiccupTurn = 12s;
constexpr Duration kFastestHiccupTurn = 5s;
// With more loss than this, single losses next to each other are common enough for a fifth echo.
constexpr double kFourEchoesLossMax = 0.005;

// Of the catch-up time. The rest is for installing, for a failover and for a storm.
constexpr double kTurnShare = 0.85;
// The longest turn that still heals is this many outages and catch-ups. The window has room for a
// sixth more.
constexpr int kUsefulOutages = 3;
constexpr int kUsefulCatchUps = 4;
// On any other link the window holds the outage, and at most so many more.
constexpr int kUsualOutages = 2;
constexpr int kUsualCatchUps = 9;

// A catch-up ends about two layers after its bound, and each mix takes a product for each layer.
// Layers double when there are more than this, and are halved when there are a third as many.
constexpr uint64_t kLayersAimedAt = 256;
constexpr uint64_t kLayerBytesMin = 4096;
constexpr uint64_t kColumnsMin = 8;
constexpr uint64_t kSmallShardBytes = 16 << 10;
// A block's mixes make up for a run of lost files of this many times the mean length, but are at
// most this share of it for that.
constexpr double kMendedRuns = 3;
constexpr double kMendedShareMax = 0.2;
// The most that a manifest takes besides its packets' labels.
constexpr uint64_t kManifestBytes = 24'000;

}  // namespace

Plan::Plan(const Budget& asked)
    : budget(asked),
      tick(budget.tick()),
      replan_interval(std::min<Duration>(budget.catch_up / 8, 1s)),
      echoes(kEchoes.size() - (budget.loss <= kFourEchoesLossMax ? 1 : 0)) {
  const auto tick_bytes = static_cast<uint64_t>(budget.link_bytes_per_s() * to_seconds(tick));
  const uint64_t room = budget.file_bytes_max - kManifestBytes;
  live_shard_bytes_max = std::clamp<uint64_t>(std::min(tick_bytes, room / 4), 16 << 10, 1 << 20);
  // Small enough for the repeats to fill their part of each file evenly, and large enough for their
  // labels to cost little.
  const uint64_t even_bytes = std::max(tick_bytes / 16, std::min(tick_bytes, kLayerBytesMin));
  sealed_shard_bytes_max = std::bit_floor(std::clamp<uint64_t>(even_bytes, 1 << 10, 256 << 10));
  file_room_bytes = room;
  file_bytes_max = std::min(room, 2 * (tick_bytes + live_shard_bytes_max));

  const Duration catch_up = budget.catch_up;
  turn_max = std::min(catch_up * 9 / 10, std::max(catch_up - 1s, catch_up / 2));
  turn = std::min(scaled(catch_up, kTurnShare), turn_max);
  useful_turn_max = kUsefulOutages * budget.outage + kUsefulCatchUps * catch_up;
  usual_turn_max = std::min((kUsualOutages * budget.outage + kUsualCatchUps * catch_up) / 7 * 6,
                            useful_turn_max);
  hiccup_turn = std::min(budget.fastest ? kFastestHiccupTurn : kHiccupTurn, turn / 2);
}

StreamColumn Plan::first_column(uint64_t stream_bytes, uint64_t present_layer_bytes) const {
  const auto for_size = [](uint64_t bytes) {
    return std::bit_ceil(std::max(bytes / kLayersAimedAt, kLayerBytesMin));
  };
  const bool stays = present_layer_bytes == for_size(stream_bytes / 2 * 3);
  const uint64_t layer_bytes = stays ? present_layer_bytes : for_size(stream_bytes);
  // A small window is repeated slowly, so full shards would make its files uneven.
  const uint64_t width =
      std::min(std::max(layer_bytes / kColumnsMin, kSmallShardBytes), layer_bytes);
  return {layer_bytes, 0, static_cast<uint32_t>(std::min<uint64_t>(width, sealed_shard_bytes_max))};
}

double Plan::mending_share(Duration block_time) const {
  if (budget.loss == 0) return 0;
  const double runs = std::max(to_seconds(block_time) / to_seconds(tick) / budget.burst, 1.0);
  const double bad_luck = std::max(kMendedRuns / runs, 3 * std::sqrt(2 * budget.loss / runs));
  return (budget.loss + std::min(bad_luck, kMendedShareMax + 2 * budget.loss)) / (1 - budget.loss);
}

double Plan::stretch(Duration kept_turn) const {
  return to_seconds(std::clamp(kept_turn, turn_max, useful_turn_max)) / to_seconds(turn_max);
}

Duration Plan::catch_up(double stretch) const { return scaled(budget.catch_up, stretch); }

Duration Plan::window(double stretch) const {
  // A span's age is that of its newest row, and is looked at now and then. The margin keeps even
  // its oldest row from staying longer than it should.
  const Duration margin = budget.seal_interval() + replan_interval + 3 * tick;
  const Duration for_turns =
      std::min(2 * catch_up(stretch), std::max(usual_turn_max, scaled(turn_max, stretch)) / 6 * 7);
  return budget.outage + std::max(3 * budget.catch_up, for_turns) -
         std::min(margin, budget.catch_up / 2);
}

Duration Plan::tail_reach() const {
  if (budget.outages == 1) return {};
  return budget.outages * (budget.outage + budget.catch_up) + tail_turn() / 5 * 6;
}

}  // namespace weir
