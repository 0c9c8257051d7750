// What the operator asks of the link: the settings `budget.*` and `link.*` (docs/operate/link.md).
#pragma once

#include <optional>

#include "base/settings.h"

namespace weir {

struct Budget {
  double loss = 0.002;  // share of files
  double burst = 5;     // mean length of a run of lost files
  Duration outage = 8h;
  Duration catch_up = 10min;
  int outages = 3;  // that heal though each begins before the last has healed

  double link_mbit = 1000;
  std::optional<double> link_share;  // see `share_beside`
  double files_per_hour = 50'000;
  uint64_t file_bytes_max = 64 << 20;
  uint64_t memory_bytes = 1'500'000'000;  // for mixes that are ready to leave
  // Repeats take all of `link_share`. `catch_up` then only sizes the window and the office's
  // patience.
  bool fastest = false;

  // An error names the setting, and its allowed range.
  static Result<Budget> from(const Settings& settings);

  // The time between files.
  Duration tick() const;
  // What files of the allowed size and number can carry, at most.
  double link_bytes_per_s() const;

  // The share of the link that live data and repeats may fill: `link_share`, or else nine tenths,
  // and more on a link that would then leave too little for repeats.
  double share_beside(double live_bytes_per_s) const;

  // A plant closes a seal no later than this after the first boundary in it, even if it has gone
  // idle since, and sooner if its live spans reach `seal_bytes_max`.
  Duration seal_interval() const;
  static constexpr uint64_t seal_bytes_max = 96 << 20;
};

}  // namespace weir
