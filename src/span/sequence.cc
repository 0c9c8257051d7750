#include "span/sequence.h"

#include <numeric>
#include <utility>

#include "base/vectorized.h"
#include "span/decimal.h"

namespace weir::codec {
namespace {

enum class Predictor : uint8_t {
  constant,  // all numbers are equal
  even,      // they rise by one unit each
  previous,  // the number before, plus a step: a random walk or a counter
  smoothed,  // a moving average, plus a step: noise around a level, or jitter around a period
  linear,    // the line through the two before: a smooth curve
  damped,    // the step, plus part of how the last two differed from it: a filtered measurement
};

// In a shorter run it would seldom repay the time to try it.
constexpr size_t kDampedRowsMin = 128;

struct Model {
  Predictor predictor = Predictor::previous;
  uint64_t step = 0;
};

int64_t as_signed(uint64_t number) { return static_cast<int64_t>(number); }

// The one definition of the predictors. For each of `count` numbers after a first of zero, calls
// `visit(index, prediction)`, which returns the true number.
template <class Visit>
void predict(Model model, size_t count, const Visit& visit) {
  uint64_t guess = model.step;
  if (model.predictor == Predictor::previous) {
    for (size_t i = 0; i < count; ++i) guess = visit(i, guess) + model.step;
  } else if (model.predictor == Predictor::smoothed) {
    for (size_t i = 0; i < count; ++i) {
      guess += static_cast<uint64_t>(as_signed(visit(i, guess) - guess + 2) >> 2) + model.step;
    }
  } else if (model.predictor == Predictor::damped) {
    uint64_t plain_guess = guess;
    uint64_t surprise_before = 0;
    for (size_t i = 0; i < count; ++i) {
      const uint64_t number = visit(i, guess);
      const uint64_t surprise = number - std::exchange(plain_guess, number + model.step);
      const uint64_t quarters = 3 * surprise - std::exchange(surprise_before, surprise);
      guess = plain_guess + static_cast<uint64_t>(as_signed(quarters + 2) >> 2);
    }
  } else {
    uint64_t before = 0;
    for (size_t i = 0; i < count; ++i) {
      const uint64_t number = visit(i, guess);
      guess = 2 * number - before;
      before = number;
    }
  }
}

// Judges a model by stretches spread over the run, whose start may be a night or a standstill.
size_t cost_bits(Model model, std::span<const uint64_t> offsets) {
  constexpr size_t kStretch = 24;
  const size_t stretch_count = 1 + offsets.size() / (16 * kStretch);
  size_t bits = width_of(zigzag(as_signed(model.step)));
  for (size_t stretch = 0; stretch < stretch_count; ++stretch) {
    const size_t begin = stretch * (offsets.size() / stretch_count);
    const uint64_t origin = begin == 0 ? 0 : offsets[begin - 1];
    predict(model, std::min(kStretch, offsets.size()), [&](size_t i, uint64_t guess) {
      const uint64_t number = offsets[begin + i] - origin;
      // Within the run, the first guess of a stretch would know more than it does here.
      if (i > 0 || begin == 0) bits += width_of(difference(guess, number) * 2 + 1);
      return number;
    });
  }
  return bits;
}

uint64_t median_step(std::span<const uint64_t> offsets) {
  const auto step_at = [&](size_t quarter) {
    const size_t i = offsets.size() * quarter / 4;
    return as_signed(offsets[i] - offsets[i - 1]);
  };
  const int64_t a = step_at(1);
  const int64_t b = step_at(2);
  return static_cast<uint64_t>(std::clamp(step_at(3), std::min(a, b), std::max(a, b)));
}

uint64_t mean_step(std::span<const uint64_t> offsets) {
  const auto count = static_cast<int64_t>(offsets.size());
  const int64_t total = as_signed(offsets.back());
  return static_cast<uint64_t>(total / count + 2 * (total % count) / count);
}

Model choose_model(std::span<const uint64_t> offsets) {
  if (offsets.size() < 2) return {};
  Model best;
  size_t best_bits = cost_bits(best, offsets);
  const auto consider = [&](Model model) {
    if (const size_t bits = cost_bits(model, offsets); bits < best_bits) {
      best = model;
      best_bits = bits;
    }
  };
  consider({Predictor::linear});
  if (offsets.size() < 4) return best;
  const uint64_t step = median_step(offsets);
  if (step != 0) consider({Predictor::previous, step});
  consider({Predictor::smoothed, mean_step(offsets)});
  // Neighbouring steps are alike in a filtered measurement, and opposed in noise.
  if (best.predictor != Predictor::smoothed && offsets.size() >= kDampedRowsMin) {
    consider({Predictor::damped});
    if (step != 0) consider({Predictor::damped, step});
  }
  return best;
}

uint64_t magnitude(uint64_t step) { return as_signed(step) < 0 ? 0 - step : step; }

// An exact division is a shift and a product with the odd part's inverse modulo 2^64.
class Unit {
 public:
  explicit Unit(uint64_t size)
      : twos_(std::countr_zero(size)),
        inverse_(size >> twos_),
        quotient_max_(std::numeric_limits<uint64_t>::max() / size) {
    // Each round of Newton's method doubles the inverse's correct bits, from three.
    for (int round = 0; round < 5; ++round) inverse_ *= 2 - (size >> twos_) * inverse_;
  }

  bool divides(uint64_t number) const {
    return std::rotr(number * inverse_, twos_) <= quotient_max_;
  }
  uint64_t count_in(uint64_t step) const {
    return static_cast<uint64_t>(as_signed(step) >> twos_) * inverse_;
  }

 private:
  int twos_;
  uint64_t inverse_;
  uint64_t quotient_max_;
};

// The greatest common divisor of the steps, of which one at least is not zero.
uint64_t common_unit(std::span<const uint64_t> numbers) {
  const auto step_to = [&](size_t i) { return magnitude(numbers[i] - numbers[i - 1]); };
  uint64_t size = 0;
  for (size_t i = 1; i < numbers.size();) {
    size = std::gcd(size, step_to(i++));
    if (size == 1) break;
    if (size == 0) {
      while (step_to(i) == 0) ++i;
    } else {
      for (const Unit unit(size); i < numbers.size() && unit.divides(step_to(i));) ++i;
    }
  }
  return size;
}

// How many units each number after the first lies from the first.
void measure_offsets(std::span<const uint64_t> numbers, uint64_t unit_size,
                     std::span<uint64_t> offsets) {
  if (unit_size == 1) {
    for (size_t i = 1; i < numbers.size(); ++i) offsets[i - 1] = numbers[i] - numbers[0];
    return;
  }
  const Unit unit(unit_size);
  uint64_t offset = 0;
  for (size_t i = 1; i < numbers.size(); ++i) {
    offset += unit.count_in(numbers[i] - numbers[i - 1]);
    offsets[i - 1] = offset;
  }
}

bool steps_are_equal(std::span<const uint64_t> numbers) {
  const uint64_t step = numbers[1] - numbers[0];
  if (numbers.back() - numbers[0] != step * (numbers.size() - 1)) return false;
  uint64_t unequal = 0;
  for (size_t i = 2; i < numbers.size(); ++i) unequal |= (numbers[i] - numbers[i - 1]) ^ step;
  return unequal == 0;
}

void put_unit(SequenceStreams<NumberWriter>& out, uint64_t unit) {
  out.unit_zeros.put(strip_zeros(unit));
  out.unit_digits.put(unit);
}

uint64_t get_unit(SequenceStreams<NumberReader>& in) {
  return kTens[in.unit_zeros.get() % kTens.size()] * in.unit_digits.get();
}

}  // namespace

WEIR_VECTORIZED void put_sequence(SequenceStreams<NumberWriter>& out,
                                  std::span<const uint64_t> numbers) {
  if (const uint64_t step = numbers[1] - numbers[0];
      as_signed(step) >= 0 && steps_are_equal(numbers)) {
    out.predictors.put(static_cast<uint64_t>(step == 0 ? Predictor::constant : Predictor::even));
    if (step != 0) put_unit(out, step);
    return;
  }
  Scratch scratch;
  const std::span<uint64_t> offsets = scratch.first(numbers.size() - 1);
  const uint64_t unit = common_unit(numbers);
  measure_offsets(numbers, unit, offsets);
  const Model model = choose_model(offsets);
  predict(model, offsets.size(),
          [&](size_t i, uint64_t guess) { return std::exchange(offsets[i], offsets[i] - guess); });
  for (uint64_t& residual : offsets) residual = difference(0, residual);
  out.predictors.put(static_cast<uint64_t>(model.predictor));
  put_unit(out, unit);
  out.steps.put(zigzag(as_signed(model.step)));
  put_residuals(out.residuals, offsets);
}

WEIR_VECTORIZED void get_sequence(SequenceStreams<NumberReader>& in, std::span<uint64_t> numbers) {
  const auto predictor = static_cast<Predictor>(in.predictors.get());
  const uint64_t first = numbers[0];
  const uint64_t unit = predictor == Predictor::constant ? 0 : get_unit(in);
  if (predictor <= Predictor::even) {
    for (size_t i = 1; i < numbers.size(); ++i) numbers[i] = first + i * unit;
    return;
  }
  const Model model{predictor, static_cast<uint64_t>(unzigzag(in.steps.get()))};
  const std::span<uint64_t> rest = numbers.subspan(1);
  get_residuals(in.residuals, rest);
  for (uint64_t& residual : rest) residual = add_difference(0, residual);
  predict(model, rest.size(), [&](size_t i, uint64_t guess) { return rest[i] += guess; });
  for (uint64_t& offset : rest) offset = first + offset * unit;
}

void skip_sequence(SequenceStreams<NumberReader>& in, size_t count) {
  const auto predictor = static_cast<Predictor>(in.predictors.get());
  if (predictor != Predictor::constant) get_unit(in);
  if (predictor <= Predictor::even) return;
  in.steps.get();
  skip_residuals(in.residuals, count - 1);
}

}  // namespace weir::codec
