// What a budget fixes for the sender, whatever its data. shares.h has what depends on the data.
#pragma once

#include <algorithm>
#include <array>

#include "link/format/cut_span.h"
#include "link/plan/budget.h"
#include "link/plan/loss_model.h"

namespace weir {

// A live span leaves at once, and again this many files later. When the link is short, the last
// of these are given up first.
inline constexpr std::array<uint32_t, 5> kEchoes = {31, 7, 1, 15, 3};

// What a file's signed head takes besides its packets' labels, as a rule.
inline constexpr uint64_t kUsualHeadBytes = 1000;

// The most mixes that one read of a column makes.
inline constexpr uint32_t kBatchMax = 64;

// A pass goes in blocks of this length. A longer one needs a smaller share of mixes, but keeps the
// office waiting longer for them.
inline constexpr Duration kBlockTime = 30s;

struct Plan {
  explicit Plan(const Budget& budget);

  Budget budget;
  Duration tick;
  Duration replan_interval;
  // Of a file's packets and their labels: the most that the diode takes, and the most for each
  // tick.
  uint64_t file_room_bytes;
  uint64_t file_bytes_max;
  uint32_t sealed_shard_bytes_max;
  uint32_t live_shard_bytes_max;

  size_t echoes;         // how many of kEchoes the loss calls for
  Duration hiccup_turn;  // in which each live span is repeated, until its sealed span has flown

  // A turn is the time in which the repeats bring all of the longest outage. The sender aims for
  // `turn`, and keeps the budget up to `turn_max`.
  Duration turn;
  Duration turn_max;
  // With a slower turn than this, the outage's first spans leave the longest window too soon.
  Duration useful_turn_max;
  // The window grows for a slower turn than this only if the longest outage then heals.
  Duration usual_turn_max;

  LossModel losses() const { return {budget.loss, budget.burst}; }
  // How much of a delay by a slow disk or a busy outbox is made up for, so that a turn holds.
  Duration arrears_max() const { return std::max(std::min<Duration>(turn / 8, 10s), 2 * tick); }
  // How much of a link's capacity live data and repeats may fill.
  double repeatable(double capacity_bytes_per_s, double live_bytes_per_s) const {
    return std::clamp(capacity_bytes_per_s, 1.0,
                      budget.link_bytes_per_s() * budget.share_beside(live_bytes_per_s));
  }

  // How a stream of this size is folded. Layers of `present_layer_bytes` stay if they are nearly
  // right, since a change costs a catch-up some time.
  StreamColumn first_column(uint64_t stream_bytes, uint64_t present_layer_bytes = 0) const;
  // The mixes that follow a block of a backlog or a resend, as a share of its bytes.
  double mending_share(Duration block_time) const;

  // How many times longer than the budget a catch-up takes with this turn: at least 1, and at most
  // what the slowest useful turn gives.
  double stretch(Duration kept_turn) const;
  Duration catch_up(double stretch) const;
  // How old the oldest span is that is still repeated. Even that of the longest outage gets three
  // turns, or two on a link that is too slow, or one on the smallest.
  Duration window(double stretch) const;

  // Outages in a row take spans that have left the window. Those form the tail, until they are
  // `tail_reach` old. One plain pass in each `tail_turn` goes through the tail and the window.
  Duration tail_turn() const { return budget.outage / 3 * 2; }
  Duration tail_reach() const;
  // A link that has no room for the tail lengthens its window by this much instead.
  Duration extension_max() const {
    return (budget.outages - 1) * (budget.outage + 3 * budget.catch_up);
  }
};

// For times that may be absurdly long.
inline Duration scaled(Duration length, double factor) {
  return from_seconds(std::min(to_seconds(length) * factor, 1e9));
}

}  // namespace weir
