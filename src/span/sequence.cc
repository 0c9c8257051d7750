#include "span/sequence.h"

#include <numeric>
#include <utility>

#include "span/decimal.h"

namespace weir::codec {
namespace {

enum class Predictor : uint8_t {
  constant,  // all numbers are equal
  even,      // they rise by one unit each
  previous,  // the number before, plus a step: a random walk or a counter
  smoothed,  // a moving average, plus a step: noise around a level, or jitter around a period
  linear,    // the line through the two before: a smooth curve
};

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
  } else {
    uint64_t before = 0;
    for (size_t i = 0; i < count; ++i) {
      const uint64_t number = visit(i, guess);
      guess = 2 * number - before;
      before = number;
    }
  }
}

size_t cost_bits(Model model, std::span<const uint64_t> offsets) {
  size_t bits = width_of(zigzag(as_signed(model.step)));
  predict(model, offsets.size(), [&](size_t i, uint64_t guess) {
    bits += width_of(difference(guess, offsets[i]) * 2 + 1);
    return offsets[i];
  });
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

// Tries each model on the start of the run.
Model choose_model(std::span<const uint64_t> offsets) {
  if (offsets.size() < 2) return {};
  const auto sample = offsets.first(std::min(offsets.size(), 24 + offsets.size() / 16));
  Model best;
  size_t best_bits = cost_bits(best, sample);
  const auto consider = [&](Model model) {
    if (const size_t bits = cost_bits(model, sample); bits < best_bits) {
      best = model;
      best_bits = bits;
    }
  };
  consider({Predictor::linear});
  if (offsets.size() < 4) return best;
  if (const uint64_t step = median_step(offsets); step != 0) consider({Predictor::previous, step});
  consider({Predictor::smoothed, mean_step(offsets)});
  return best;
}

uint64_t magnitude(uint64_t step) { return as_signed(step) < 0 ? 0 - step : step; }

// The greatest common divisor of the steps, of which one at least is not zero.
uint64_t common_unit(std::span<const uint64_t> numbers) {
  uint64_t unit = 0;
  for (size_t i = 1; i < numbers.size() && unit != 1; ++i) {
    const uint64_t step = magnitude(numbers[i] - numbers[i - 1]);
    if (unit == 0) {
      unit = step;
    } else if (const uint64_t rest = step % unit; rest != 0) {
      unit = std::gcd(unit, rest);
    }
  }
  return unit;
}

// How many units each number after the first lies from the first.
void measure_offsets(std::span<const uint64_t> numbers, uint64_t unit,
                     std::span<uint64_t> offsets) {
  if (unit == 1) {
    for (size_t i = 1; i < numbers.size(); ++i) offsets[i - 1] = numbers[i] - numbers[0];
    return;
  }
  // An exact division is a shift and a product with the odd part's inverse modulo 2^64. Each round
  // of Newton's method doubles the inverse's correct bits, from three.
  const int twos = std::countr_zero(unit);
  const uint64_t odd = unit >> twos;
  uint64_t inverse = odd;
  for (int round = 0; round < 5; ++round) inverse *= 2 - odd * inverse;
  uint64_t offset = 0;
  for (size_t i = 1; i < numbers.size(); ++i) {
    offset += static_cast<uint64_t>(as_signed(numbers[i] - numbers[i - 1]) >> twos) * inverse;
    offsets[i - 1] = offset;
  }
}

bool steps_are_equal(std::span<const uint64_t> numbers) {
  const uint64_t step = numbers[1] - numbers[0];
  for (size_t i = 2; i < numbers.size(); ++i) {
    if (numbers[i] - numbers[i - 1] != step) return false;
  }
  return true;
}

void put_unit(SequenceStreams<NumberWriter>& out, uint64_t unit) {
  out.unit_zeros.put(strip_zeros(unit));
  out.unit_digits.put(unit);
}

uint64_t get_unit(SequenceStreams<NumberReader>& in) {
  return kTens[in.unit_zeros.get() % kTens.size()] * in.unit_digits.get();
}

}  // namespace

void put_sequence(SequenceStreams<NumberWriter>& out, std::span<const uint64_t> numbers) {
  if (const uint64_t step = numbers[1] - numbers[0];
      as_signed(step) >= 0 && steps_are_equal(numbers)) {
    out.predictors.put(static_cast<uint64_t>(step == 0 ? Predictor::constant : Predictor::even));
    if (step != 0) put_unit(out, step);
    return;
  }
  std::array<uint64_t, kBlockRowsMax> scratch;  // NOLINT(*-member-init): written before it is read
  const std::span<uint64_t> offsets(scratch.data(), numbers.size() - 1);
  const uint64_t unit = common_unit(numbers);
  measure_offsets(numbers, unit, offsets);
  const Model model = choose_model(offsets);
  predict(model, offsets.size(), [&](size_t i, uint64_t guess) {
    return std::exchange(offsets[i], difference(guess, offsets[i]));
  });
  out.predictors.put(static_cast<uint64_t>(model.predictor));
  put_unit(out, unit);
  out.steps.put(zigzag(as_signed(model.step)));
  put_residuals(out.residuals, offsets);
}

void get_sequence(SequenceStreams<NumberReader>& in, std::span<uint64_t> numbers) {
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
  predict(model, rest.size(), [&](size_t i, uint64_t guess) {
    const uint64_t offset = add_difference(guess, rest[i]);
    rest[i] = first + offset * unit;
    return offset;
  });
}

}  // namespace weir::codec
