// Turns a budget into what the sender does (docs/link.md). `weir plan` uses the same sums.
#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "link/format/manifest.h"
#include "link/plan/budget.h"
#include "link/plan/loss_model.h"

namespace weir {

// A live span leaves at once, and again this many files later. When the link is short, the last
// of these are given up first.
inline constexpr std::array<uint32_t, 5> kEchoes = {1, 31, 7, 15, 3};

// The largest carousel carries the youngest third of the window twice, which then goes alone. Each
// further one has half of the one before.
inline constexpr uint32_t kOuterRounds = 3;

// How often each shard is sent plain before it leaves the window, if the link has room.
inline constexpr uint32_t kLastChanceCopies = 3;

// The part that does not depend on the data.
struct Plan {
  explicit Plan(const Budget& budget);

  Budget budget;
  Duration tick;
  Duration replan_interval;
  uint64_t file_bytes_max;  // packets and their labels
  uint32_t sealed_shard_bytes_max;
  uint32_t live_shard_bytes_max;

  size_t echoes;         // how many of kEchoes the loss calls for
  Duration hiccup_turn;  // in which each live span is repeated, until its sealed span has flown

  // In a turn, every sealed span of the window is sent. The overlay aims for `turn`, and keeps the
  // budget up to `turn_max`.
  Duration turn;
  Duration turn_max;
  // From a span's first flight until it may ride under others: the office's time to install it.
  Duration settling;

  // The shards of a stripe are spread over this long, where a pass lasts long enough.
  Duration spread;
  // By the count of data shards. The overlay's allows for more loss than the budget's. A backlog or
  // a resend is mended by what follows it, and has no such slack.
  std::array<uint32_t, kDataShardsMax + 1> parity_shards{};
  std::array<uint32_t, kDataShardsMax + 1> one_pass_parity_shards{};
  uint32_t stripe_shards_max = 0;

  LossModel losses() const { return {budget.loss, budget.burst}; }
  // How many files apart the `shards` of a stripe travel.
  double spacing_files(uint32_t shards) const;
  // How much of a delay by a slow disk or a busy outbox is made up for, so that a turn holds.
  Duration arrears_max() const { return std::max(spread / 8, 2 * tick); }
  // What a sealed span costs in a backlog or a resend, with parity and labels.
  uint64_t coded_bytes(uint64_t span_bytes) const;

  // How many times longer than the budget a catch-up takes with this turn; at least 1.
  double stretch(Duration kept_turn) const;
  Duration catch_up(double stretch) const;
  // How old the oldest span is that is still repeated. Even that of the longest outage gets
  // three turns, or two on a link that is too slow.
  Duration window(double stretch) const;
  // The end of a span's stay in the window, which even the longest outage does not reach into.
  Duration last_chance() const { return window(1) - budget.outage; }
};

// The sealed spans of the window.
struct SealedDemand {
  double shards = 0;  // parity included
  // What a packet will weigh. It is as long as its longest term, so large shards count for more.
  double shard_bytes = 0;
  double stripe_shards = 1;  // the mean
  double new_shards_per_s = 0;
  double unflown_shards = 0;  // of spans that have yet to end their first flight
  double leaving_bytes = 0;   // of spans that have their last chance, with parity and labels
  Duration history{};         // the age of the oldest row
};

struct Demand {
  double live_bytes_per_s = 0;
  double hiccup_bytes = 0;
  SealedDemand sealed;
};

// How the overlay runs.
struct SealedPace {
  double packets_per_s = 0;
  double bytes_per_s_max = 0;
  uint32_t depth = 0;  // how many ever smaller carousels ride under the largest
  double stripes_in_flight = 0;
  double growth = 0;  // the share by which new spans lengthen a pass while it lasts
  uint32_t last_chance_copies = 0;

  // The time that a packet of this size uses up.
  Duration time_for(uint64_t cost_bytes) const;
};

// Rates are in bytes a second.
struct Shares {
  size_t echoes = 0;  // how many of kEchoes fit
  double echo = 0;    // a limit on them, for a sudden storm
  double hiccup = 0;
  double sealed = 0;
  double last_chance = 0;
  double total = 0;  // of all that is expected to flow, first sendings included
  SealedPace pace;
  Duration turn{};  // that the overlay is expected to keep
  double sealed_packets_per_s = 0;
};

// First sendings come first, then echoes. The repeats slow down to fit in what is left, and
// last chances get only what the repeats leave.
Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s);

// Makes the turn a little shorter or longer for a few turns at a time, so that a link that fails
// at regular intervals does not hit the same shards in every turn.
SealedPace wavering(const Plan& plan, SealedPace pace, Duration log_time);

// The catch-up after outages shorter than the budget's, with this turn. `age_of_youngest`
// says how far back a share of the window's shards reaches.
std::vector<CatchUpStep> catch_up_steps(const Plan& plan, Duration turn, const SealedPace& pace,
                                        const std::function<Duration(double)>& age_of_youngest);

// KeptBudget::passes, from the same.
std::vector<CatchUpStep> carousel_passes(const Plan& plan, Duration turn, const SealedPace& pace,
                                         Duration log_time,
                                         const std::function<Duration(double)>& age_of_youngest);

}  // namespace weir
