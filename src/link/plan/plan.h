// Turns a budget into what the sender does (docs/operate/link.md). `weir plan` uses the same sums.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>

#include "link/format/cut_span.h"
#include "link/plan/budget.h"
#include "link/plan/loss_model.h"

namespace weir {

// A live span leaves at once, and again this many files later. When the link is short, the last
// of these are given up first.
inline constexpr std::array<uint32_t, 5> kEchoes = {31, 1, 7, 15, 3};

// The largest carousel carries the youngest third of the window twice, which then goes alone. Each
// further one has half of the one before.
inline constexpr uint32_t kOuterRounds = 3;

// How often each shard is sent plain before it leaves the window, if the link has room.
inline constexpr uint32_t kLastChanceCopies = 3;

// Which of Plan::rungs is just longer than the longest outage.
inline constexpr size_t kOutageRung = 1;

// What the ladder (send/ladder.h) has room for.
enum class LadderForm : uint8_t {
  whole,   // each span rides on every rung
  halves,  // on every other rung
  // On kOutageRung alone. First flights then give way, so the office has nothing to cancel with.
  plain,
};

// What a file's signed head takes besides its packets' labels, as a rule.
inline constexpr uint64_t kUsualHeadBytes = 1000;

// The part that does not depend on the data.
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

  // In a turn, every sealed span of the window is sent. The overlay aims for `turn`, and keeps the
  // budget up to `turn_max`.
  Duration turn;
  Duration turn_max;
  // An overlay that turns more slowly than this heals no sooner than the ladder.
  Duration useful_turn_max;
  // The ages at which the ladder sends a span, oldest first.
  std::vector<Duration> rungs;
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
  // How much of a link's capacity live data and repeats may fill.
  double repeatable(double capacity_bytes_per_s) const {
    return std::clamp(capacity_bytes_per_s, 1.0, budget.link_bytes_per_s() * budget.link_share);
  }
  // What a sealed span costs in a backlog or a resend, with parity and labels.
  uint64_t coded_bytes(uint64_t span_bytes) const;

  // How many times longer than the budget a catch-up takes with this turn: at least 1, and at most
  // what the whole ladder takes.
  double stretch(Duration kept_turn) const;
  Duration catch_up(double stretch) const;
  // How old the oldest span is that is still repeated. Even that of the longest outage gets
  // three turns, or two on a link that is too slow.
  Duration window(double stretch) const;
  // Whether the budget allows for a run of lost files in each window, or more.
  bool expects_losses() const;
  // Whether an overlay that needs `kept_turn` for this much history would be of no use with the
  // longest window.
  bool needs_ladder(Duration kept_turn, Duration history) const;
  // The end of a span's stay in the window, which even the longest outage does not reach into.
  Duration last_chance() const { return window(1) - budget.outage; }
};

// The sealed spans of the window.
struct SealedDemand {
  double shards = 0;  // parity included
  // What a packet will weigh. It is as long as its longest term, so large shards count for more.
  double shard_bytes = 0;
  double stripe_shards = 1;  // the mean
  double plain_bytes = 0;  // what each weighs in a backlog or on the ladder, which has less parity
  double new_shards_per_s = 0;
  double unflown_shards = 0;  // of spans that have yet to end their first flight
  double leaving_bytes = 0;   // of spans that have their last chance, with parity and labels
  Duration history{};         // the age of the oldest row

  double packet_bytes() const { return shard_bytes + kLabelBytes + 2 * kTermBytes; }
  double usual_shards_per_s() const { return shards / std::max(to_seconds(history), 1.0); }
};

struct Demand {
  double live_bytes_per_s = 0;
  double hiccup_bytes = 0;
  std::optional<double> ladder_bytes_per_s;  // if it is needed; without its further terms' labels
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
  double first_flight_share = 0.5;  // of the packets, while a span has its first flight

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
  double ladder = 0;
  LadderForm ladder_form = LadderForm::whole;
  double total = 0;  // of all that is expected to flow, first sendings included
  SealedPace pace;
  Duration turn{};  // that the overlay is expected to keep
  double sealed_packets_per_s = 0;
  // Whether the link has room for the ladder. Without that, an outage may never heal.
  bool can_heal = true;
};

// Live spans come first, then the first flights of sealed spans, then the ladder. Where few
// losses are expected, those two may change places. Echoes, the hiccup carousel, last chances and
// the overlay's turns share the rest. The total is within the capacity, unless live data nearly
// fills it.
Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s);

// Makes the turn a little shorter or longer for a few turns at a time, so that a link that fails
// at regular intervals does not hit the same shards in every turn.
SealedPace wavering(const Plan& plan, SealedPace pace, Duration log_time);

// The catch-up after outages shorter than the budget's, with this turn. `age_of_youngest`
// says how far back a share of the window's shards reaches.
std::vector<CatchUpStep> catch_up_steps(const Plan& plan, Duration turn, const SealedPace& pace,
                                        const std::function<Duration(double)>& age_of_youngest);

// The same where the overlay is of no use. `lateness` is that of the ladder's rungs.
std::vector<CatchUpStep> ladder_steps(const Plan& plan, LadderForm form, Duration lateness);

// KeptBudget::passes, from the same.
std::vector<CatchUpStep> carousel_passes(const Plan& plan, Duration turn, const SealedPace& pace,
                                         Duration log_time,
                                         const std::function<Duration(double)>& age_of_youngest);

}  // namespace weir
