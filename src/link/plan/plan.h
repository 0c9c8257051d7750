// Turns a budget into what the sender does (docs/link.md). `weir plan` uses the same sums.
#pragma once

#include <algorithm>
#include <array>

#include "link/format/manifest.h"
#include "link/plan/budget.h"
#include "link/plan/loss_model.h"

namespace weir {

// A live span leaves at once, and again this many files later. When the link is short, the last
// of these are given up first.
inline constexpr std::array<uint32_t, 5> kEchoes = {1, 31, 7, 3, 15};

// What is younger than `window` is sent once in each `turn`.
struct Round {
  Duration window{};
  Duration turn{};
  // A new span also leaves at once. Otherwise it could take a turn and a spread to arrive.
  bool hurries = false;

  // How often a span of this age has been sent in the last turn.
  double sendings(Duration age) const { return hurries && age < turn ? 2 : 1; }
};

// The part that does not depend on the data.
struct Plan {
  explicit Plan(const Budget& budget);

  Budget budget;
  Duration tick;
  Duration replan_interval;
  uint64_t file_bytes_max;  // packets and their labels
  uint32_t sealed_shard_bytes_max;
  uint32_t live_shard_bytes_max;

  Round hiccup;  // live spans
  Round reboot;  // sealed spans; no window if the outage carousel is about as quick
  Round outage;  // sealed spans that are too old for `reboot`

  // The shards of a stripe are spread over this long, if their carousel's turn allows.
  Duration spread;
  std::array<uint32_t, kDataShardsMax + 1> parity_shards{};  // by the count of data shards

  LossModel losses() const { return {budget.loss, budget.burst}; }
  // How many files apart the `shards` of a stripe travel.
  double spacing_files(uint32_t shards) const;
  // How much of a delay by a slow disk or a busy outbox is made up for, so that a turn holds.
  Duration arrears_max() const { return std::max(spread / 4, 2 * tick); }
  // What one sending of a sealed span costs, with parity and labels.
  uint64_t coded_bytes(uint64_t span_bytes) const;

  // With every turn `stretch` times as long as planned:
  Duration catch_up(double stretch) const;
  Duration outage_window(double stretch) const;
  // The outage carousel leaves younger spans to the reboot carousel.
  Duration outage_window_start(double stretch) const;
};

// What there is to send: new live bytes, and the cost of one turn of each carousel.
struct Demand {
  double live_bytes_per_s = 0;
  double hiccup_bytes = 0;
  double reboot_bytes = 0;
  double outage_bytes = 0;
};

// In bytes a second.
struct Shares {
  size_t echoes = 0;  // how many of kEchoes fit
  double echo = 0;    // a limit on them, for a sudden storm
  double hiccup = 0;
  double reboot = 0;
  double outage = 0;
  double total = 0;    // of all that is expected to flow, first sendings included
  double stretch = 1;  // above 1 if the carousels do not fit, and turn that much more slowly
};

// First sendings come first, then echoes. The carousels slow down alike to fit in what is left.
Shares share_out(const Plan& plan, const Demand& demand, double capacity_bytes_per_s);

}  // namespace weir
