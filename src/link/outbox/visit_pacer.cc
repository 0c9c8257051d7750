#include "link/outbox/visit_pacer.h"

#include <algorithm>

#include "link/plan/plan.h"

namespace weir {
namespace {

// Of the rate that the diode has shown. The rest lets a queue drain, and a poller's rhythm show.
constexpr double kShare = 0.92;
// Sizes or rates are alike within the first of these, and clearly less below the second.
constexpr double kAlike = 0.95;
constexpr double kLess = 0.85;
// While no file is held up, the rate is raised by this much in a round, and then by twice as much.
constexpr double kGrowthMin = 0.01;
constexpr double kGrowthMax = 1;

// Files are this many times as far apart as each takes, and their size can grow by as much with
// each visit. But a visit should find several, and their largest size should not set the rate.
constexpr double kSpacingMax = 2;
constexpr double kSpacingMin = 1.1;
constexpr double kSpacingToGrow = 1.25;
constexpr int kFilesInAVisit = 3;
constexpr double kFileShareMax = 0.85;

}  // namespace

VisitPacer::VisitPacer(double bytes_per_s)
    : bytes_per_s_(bytes_per_s / kShare), growth_(kGrowthMax) {}

void VisitPacer::observe(const PickUpMeter::Sighting& sighting) {
  if (sighting.pace) {
    measure(*sighting.pace);
  } else if (sighting.is_calm_round) {
    growth_ = std::clamp(2 * growth_, kGrowthMin, kGrowthMax);
    bytes_per_s_ = std::min(bytes_per_s_ * (1 + growth_), 1e15);
  }
}

// A lower rate makes files smaller. If it is their number that makes a visit long, each visit would
// then show a lower rate than the last. So smaller files never lower the rate: they are spaced.
void VisitPacer::measure(const FilePace& pace) {
  const double rate = pace.bytes_per_s();
  const FilePace best = best_.value_or(pace);
  growth_ = 0;
  const bool carries_less = rate < kLess * best.bytes_per_s();
  if (carries_less && pace.bytes < kLess * best.bytes && kLess * pace.time < 1.0 * best.time) {
    small_ = pace;
    bytes_per_s_ = best.bytes_per_s();
    return;
  }
  if (carries_less) small_ = {};
  if (pace.time < small_.time * 9 / 10) small_ = pace;
  if (pace.bytes > kSpacingMax * small_.bytes && pace.time < scaled(small_.time, kSpacingMin)) {
    // Their bytes add nothing to their time so far, so files may well be larger.
    growth_ = (kSpacingToGrow - 1) / 2;
    bytes_per_s_ = std::max(bytes_per_s_, kSpacingToGrow * rate);
  } else {
    bytes_per_s_ = rate;
  }
  if (carries_less || rate >= best.bytes_per_s()) {
    best_ = pace;
  } else if (rate > kAlike * best.bytes_per_s() && pace.bytes < best.bytes) {
    best_ = {pace.bytes, scaled(best.time, pace.bytes / best.bytes)};
  }
}

double VisitPacer::bytes_per_s() const { return kShare * bytes_per_s_; }

Duration VisitPacer::spacing(Duration pick_up, double file_bytes_max) const {
  const Duration each = small_.time;
  const Duration useful =
      std::min(scaled(1s, kFileShareMax * file_bytes_max / bytes_per_s_),
               std::max(pick_up / kFilesInAVisit, scaled(each, kSpacingToGrow)));
  return std::clamp(useful, scaled(each, kSpacingMin), scaled(each, kSpacingMax));
}

}  // namespace weir
