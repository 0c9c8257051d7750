// Shares a link out among what the sender has to send (docs/internals/link.md). The sender does so
// every second, and `weir plan` uses the same sums.
#pragma once

#include <functional>

#include "link/plan/plan.h"

namespace weir {

// The sealed spans of the window.
struct SealedDemand {
  double bytes = 0;
  double spans = 0;
  double core_bytes = 0;     // of those that the shortest window would have
  double outage_bytes = 0;   // of those that the longest outage would have taken
  double unflown_bytes = 0;  // of those that have yet to end their first flight
  double new_bytes_per_s = 0;
  double usual_bytes_per_s = 0;
  Duration history{};  // the age of the oldest row
  StreamColumn column;
};

// The sealed spans of a pass through the tail and the window (Plan::tail_turn).
struct TailDemand {
  double bytes = 0;
  double spans = 0;
};

struct Demand {
  double live_bytes_per_s = 0;
  double hiccup_bytes = 0;
  SealedDemand sealed;
  TailDemand tail;
};

// How the window is sent.
struct SealedPace {
  double bytes_per_s = 1;           // with labels and first flights
  double first_flight_share = 0.5;  // of that, while a span has its first flight
  double mix_share = 0.5;           // of the repeats; the rest is the sweep
  Duration sweep_reach{};           // older spans are only mixed
  double listings_per_mix = 1;
  uint32_t batch = 1;  // how many mixes one read of a column makes
};

// Rates are in bytes a second.
struct Shares {
  size_t echoes = 0;  // how many of kEchoes fit
  double echo = 0;    // a limit on them, for a sudden storm
  double hiccup = 0;
  // Whether the carousel has all that it wants, so that its rate can follow what is in it.
  bool has_steady_hiccup_turn = false;
  double total = 0;    // of all that is expected to flow, first sendings included
  double repeats = 1;  // the sweep and the mixes, without their labels
  SealedPace pace;
  double tail = 0;
  bool has_room_for_tail = true;  // as long as it is going to be
  Duration turn{};                // that the repeats are expected to keep
  // Whether the longest outage heals before it leaves the longest window.
  bool can_heal = true;

  // Any mix helps any outage, so a longer window takes no more of the link.
  bool extends_window() const { return can_heal && !has_room_for_tail; }
};

// Live spans come first, and then the first flights of sealed spans. Echoes, the hiccup carousel
// and the repeats of the window and the tail share the rest. The total is within the capacity,
// unless live data nearly fills it.
Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s);

// The catch-up after outages of several lengths, up to the budget's, where the longest takes
// `turn`. `bytes_within` says what an outage takes from the window.
std::vector<CatchUpStep> catch_up_steps(const Plan& plan, const Demand& demand,
                                        const Shares& shares, Duration turn,
                                        const std::function<double(Duration)>& bytes_within);

}  // namespace weir
