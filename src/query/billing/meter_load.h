// Learns how much a meter can take from its own readings, some of which may be wrong.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "query/billing/meter_exchanges.h"
#include "query/billing/meter_history.h"

namespace weir {

// The peak is the load that this many other steps reach too, so that no leap vouches for itself.
inline constexpr size_t kWitnesses = 2;
// A rise may be this many times the meter's peak.
inline constexpr double kPeakRatio = 4;
// Through a silence, a meter is believed to have run at no more than this many times its peak.
inline constexpr double kSilenceRatio = 1.5;
// A step is a silence if it is this many times as long as the usual one.
inline constexpr double kSilenceSpacings = 2.5;
// How far from a fall, in changes of value, the readings that may explain it are looked for.
inline constexpr size_t kNearChanges = 12;

using Readings = std::vector<Reading*>;

inline double elapsed_ns(const Reading& from, const Reading& to) {
  return static_cast<double>(static_cast<uint64_t>(to.time_ns) - from.time_ns);
}

// A fall counts as a roll-over only from the register's top tenth to its bottom tenth.
inline bool wraps(const Reading& from, const Reading& to, Amount modulus) {
  return from.value < modulus && from.value * 10 >= modulus * 9 && to.value >= 0 &&
         to.value * 10 <= modulus;
}

// Either side of a fall may be the wrong one. For the fall into `readings[fall]`, this visits each
// nearest pair around it that `fits` together, which makes all between them the wrong ones.
template <class Fits, class Visit>
void explain_fall(const Readings& readings, size_t fall, Fits fits, Visit visit) {
  absl::InlinedVector<size_t, kNearChanges> later;
  for (size_t at = fall; at < readings.size() && later.size() < kNearChanges; ++at) {
    if (at == fall || readings[at]->value != readings[at - 1]->value) later.push_back(at);
  }
  for (size_t at = fall, changes = 0; at-- > 0 && changes < kNearChanges && !later.empty();) {
    if (at + 1 < fall && readings[at]->value == readings[at + 1]->value) continue;
    ++changes;
    const auto fit =
        std::ranges::find_if(later, [&](size_t to) { return fits(*readings[at], *readings[to]); });
    if (fit != later.end()) visit(at, *fit);
    later.erase(fit, later.end());
  }
}

// What a meter has shown that it can take. With under three rises, that is nothing.
struct MeterLoad {
  double peak_per_ns = 0;
  double spacing_ns = Duration(1min).count();  // between changes; a shorter step counts as this

  bool is_silence(const Reading& from, const Reading& to) const {
    return to.count == 1 && elapsed_ns(from, to) > kSilenceSpacings * spacing_ns;
  }
  double at_peak(const Reading& from, const Reading& to) const {
    return peak_per_ns * std::max(elapsed_ns(from, to), spacing_ns);
  }
  double rise_max(const Reading& from, const Reading& to) const {
    return kSilenceRatio * at_peak(from, to) +
           (kPeakRatio - kSilenceRatio) * peak_per_ns * spacing_ns;
  }
};

MeterLoad learn_load(std::span<Reading> all, std::span<const Exchange> exchanges, Amount modulus);

}  // namespace weir
