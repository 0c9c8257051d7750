#include "store/rollup/climb.h"

#include <cmath>
#include <utility>

#include "base/wall.h"

namespace weir {
namespace {

int64_t end_of_minute(int64_t time_ns) {
  return add_saturating(time_ns, Climber::kMinuteNs - 1 - time_ns % Climber::kMinuteNs);
}

// The second begins with the sample that the first ends with, perhaps in the middle of a minute.
Climb join(const Climb& one, const Climb& next) {
  return {one.rise_max + next.rise_max, std::max(one.witnessed_rise, next.witnessed_rise),
          std::min(one.step_min, next.step_min), one.still_max_ns + next.still_max_ns};
}

}  // namespace

Climber::Climber(Point first)
    : last_(first),
      changed_ns_(first.time_ns),
      minute_end_ns_(end_of_minute(first.time_ns)),
      minute_start_(first) {
  if (first.time_ns >= 0) before_.emplace();
}

void Climber::step(Point to) {
  const auto bits = std::bit_cast<uint64_t>(to.value);
  steps({&to.time_ns, 1}, ValueType::float64, &bits);
}

void Climber::steps(std::span<const int64_t> times_ns, ValueType type, const uint64_t* bits) {
  for (size_t row = 0; row < times_ns.size() && before_;) {
    if (times_ns[row] <= minute_end_ns_) {
      const size_t count =
          std::ranges::upper_bound(times_ns, minute_end_ns_) - times_ns.begin() - row;
      minute_step_max_ =
          std::max(minute_step_max_, pass(times_ns.subspan(row, count), type, bits + row));
      row += count;
      continue;
    }
    end_minute();
    const int64_t length_ns = times_ns[row] - changed_ns_;
    const double rise = pass(times_ns.subspan(row, 1), type, bits + row);
    since_.rise_max = std::max(since_.rise_max, rise);
    note_witness(rise, length_ns);
    minute_end_ns_ = end_of_minute(times_ns[row++]);
    minute_start_ = {changed_ns_, last_.value};
  }
}

// Returns the greatest step. Repeats come at random, so nothing here branches on them.
double Climber::pass(std::span<const int64_t> times_ns, ValueType type, const uint64_t* bits) {
  double last = last_.value;
  int64_t changed_ns = changed_ns_;
  int64_t still_max_ns = since_.still_max_ns;
  // Positive doubles are in the order of their bits. A fall has the highest, and so has zero less
  // one.
  uint64_t most = 0;
  uint64_t below_least = std::bit_cast<uint64_t>(since_.step_min) - 1;
  for (size_t row = 0; row < times_ns.size(); ++row) {
    const double value = value_as_double(type, bits[row]);
    const auto step = std::bit_cast<uint64_t>(value - std::exchange(last, value) + 0.0);
    if (step >= std::bit_cast<uint64_t>(double{INFINITY})) {
      before_.reset();
      return 0;
    }
    most = std::max(most, step);
    below_least = std::min(below_least, step - 1);
    changed_ns = std::max(changed_ns, times_ns[row] & -static_cast<int64_t>(step != 0));
    still_max_ns = std::max(still_max_ns, times_ns[row] - changed_ns);
  }
  last_ = {times_ns.back(), last};
  changed_ns_ = changed_ns;
  since_.still_max_ns = still_max_ns;
  since_.step_min = std::bit_cast<double>(below_least + 1);
  return std::bit_cast<double>(most);
}

// A bill keeps a minute as one step unless it has a leap: a step above either of the two minutes
// before. Half of that leaves room for rounding.
void Climber::end_minute() {
  const double rise = last_.value - minute_start_.value;
  const auto [one, two, three] = minute_ends_;
  since_.rise_max = std::max(since_.rise_max, rise);
  if (minutes_ >= minute_ends_.size() && 2 * minute_step_max_ <= std::min(one - two, two - three)) {
    note_witness(rise, last_.time_ns - minute_start_.time_ns);
  }
  ++minutes_;
  minute_ends_ = {last_.value, one, two};
  minute_step_max_ = 0;
}

void Climber::note_witness(double rise, int64_t length_ns) {
  rise *= static_cast<double>(kMinuteNs) / static_cast<double>(std::max(length_ns, kMinuteNs));
  for (double& higher : witnesses_) {
    if (rise > higher) std::swap(rise, higher);
  }
  since_.witnessed_rise = witnesses_.back();
}

void Climber::steps(const Summary& run) {
  const std::optional<Climb> so_far = climb();
  *this = Climber(run.last());
  before_ = so_far && run.climb ? std::optional(join(*so_far, *run.climb)) : std::nullopt;
}

std::optional<Climb> Climber::climb() const {
  if (!before_) return std::nullopt;
  Climb since = since_;
  since.rise_max = std::max(since.rise_max, last_.value - minute_start_.value);
  return join(*before_, since);
}

}  // namespace weir
