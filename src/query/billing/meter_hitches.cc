#include "query/billing/meter_hitches.h"

#include "query/billing/meter_standstills.h"

namespace weir {
namespace {

// Polls and refreshes drift against each other, and a float's last digit is not exact.
constexpr double kUsualGapRatio = 1.5;
constexpr double kLeastRiseRatio = 1.25;

double ns_between(int64_t from_ns, int64_t to_ns) { return to_double(Amount{to_ns} - from_ns); }

}  // namespace

void HitchFinder::note(Amount value, int64_t time_ns) {
  if (run_ && value == run_->value) {
    run_->last_ns = time_ns;
    return;
  }
  if (run_) {
    const bool rolls =
        rules_.modulus != 0 && wraps({.value = run_->value}, {.value = value}, rules_.modulus);
    const Amount rise = value - run_->value + (rolls ? rules_.modulus : 0);
    const Change change{to_double(std::max<Amount>(rise, 0)), ns_between(run_->first_ns, time_ns)};
    if (lagging_ > 0) {
      if (change.rise > load_max_ * change.gap_ns) hitches_.back().lags_through_ns = run_->last_ns;
      --lagging_;
    }
    if (run_->last_ns != run_->first_ns) judge(change);
    changes_[count_++ % kChanges] = change;
    moved_ns_ = run_->last_ns;
  }
  run_ = {value, time_ns, time_ns};
}

void HitchFinder::finish() {
  if (!run_) return;
  if (lagging_ > 0 && hitches_.back().lags_through_ns == moved_ns_) {
    hitches_.back().lags_through_ns = run_->last_ns;
  }
  // If it has repeated already, the next change will come later than the last reading.
  judge({.gap_ns =
             ns_between(run_->first_ns, run_->last_ns) + ns_between(moved_ns_, run_->first_ns)});
}

// A longer standstill outlasts thinning, and is judged with the others.
void HitchFinder::judge(const Change& ending) {
  const Amount length_ns = Amount{run_->last_ns} - run_->first_ns;
  if (length_ns == 0 || Amount{run_->last_ns} - moved_ns_ > rules_.brief_ns ||
      length_ns <= rules_.rests_ns.value_or(0) || is_usual(ending)) {
    return;
  }
  hitches_.push_back(*run_);
  hitches_.back().lags_through_ns = run_->last_ns;
  Change all;
  for (const Change& change : changes_) all = {all.rise + change.rise, all.gap_ns + change.gap_ns};
  load_max_ = kCatchUpRatio * all.rise / all.gap_ns;
  lagging_ = kCatchUpReadings;
}

bool HitchFinder::is_usual(const Change& ending) const {
  std::array<Change, kChanges> changes = changes_;
  const auto is_less = [&](const Change& change) {
    return change.rise > 0 && kLeastRiseRatio * change.rise < ending.rise;
  };
  if (ending.rise > 0 && count_ >= kChanges && std::ranges::none_of(changes, is_less)) return true;
  const auto middle = changes.begin() + kChanges / 2;
  std::ranges::nth_element(changes, middle, {}, &Change::gap_ns);
  return ending.gap_ns <= kUsualGapRatio * middle->gap_ns;
}

}  // namespace weir
