#include "span/float_form.h"

#include <cmath>
#include <utility>

#include "base/all_equal.h"
#include "base/vectorized.h"
#include "span/corrections.h"
#include "span/scan.h"

namespace weir::codec {
namespace {

// The decimal digits that survive a round trip through each type.
constexpr int kDoubleDigits = 15;
constexpr int kFloatDigits = 6;

double as_double(uint64_t bits) { return std::bit_cast<double>(bits); }

// Without a branch for each, so that the loop is vectorised.
bool all_narrow(std::span<const uint64_t> bits) {
  if (!is_narrow(bits[0])) return false;
  uint64_t lost = 0;
  for (const uint64_t one : bits) lost |= one ^ widened_bits(narrowed(one));
  return lost == 0;
}

// Adding 1.5 * 2^52 leaves the nearest integer in the low bits.
constexpr double kShifter = 0x1.8p52;

// NaN and huge values give zero.
uint64_t nearest_integer(double value) {
  const uint64_t integer =
      std::bit_cast<uint64_t>(value + kShifter) - std::bit_cast<uint64_t>(kShifter);
  return std::fabs(value) < 0x1p51 ? integer : 0;
}

struct Mapped {
  uint64_t integer = 0;
  uint64_t correction = 0;
};

// A narrow form rounds any value that is not a float32, and the correction does not show that.
Mapped map_value(uint64_t bits, FloatForm form) {
  const uint64_t rank = rank_of(as_double(bits), form.narrow);
  if (!form.decimal) return {rank, 0};
  const uint64_t integer = nearest_integer(as_double(bits) * kScales[form.places]);
  return {integer, difference(rank_of_decimal(integer, form), rank)};
}

// The decimal places left when the value is rounded to the digits that its type holds. More than
// kPlacesMax if that tells nothing.
unsigned places_of(uint64_t bits, bool narrow) {
  const double value = std::fabs(as_double(bits));
  if (value == 0) return 0;
  const int digits = narrow ? kFloatDigits : kDoubleDigits;
  // 1233 / 4096 is log10(2); the estimate of log10(value) is right, or one too small.
  const int log10 = ((static_cast<int>(bits >> 52) & 0x7ff) - 1023) * 1233 >> 12;
  int places = std::clamp<int>(digits - 1 - log10, 1, FloatForm::kPlacesMax);
  places -= static_cast<int>(value * kScales[places] >= kScales[digits]);
  uint64_t integer = nearest_integer(value * kScales[places]);
  if (integer == 0) return FloatForm::kPlacesMax + 1;
  return std::max(0, places - static_cast<int>(strip_zeros(integer)));
}

FloatForm form_of_one(uint64_t bits, Mapped& mapped) {
  const auto fits = [&](bool narrow, unsigned integer_bits_max, FloatForm& form) {
    form = {.narrow = narrow, .decimal = true, .places = places_of(bits, narrow)};
    if (form.places > FloatForm::kPlacesMax) return false;
    mapped = map_value(bits, form);
    return mapped.correction == 0 && width_of(difference(0, mapped.integer)) <= integer_bits_max;
  };
  const bool narrow = is_narrow(bits);
  FloatForm form;
  if (fits(false, narrow ? 26 : 46, form) || (narrow && fits(true, 18, form))) return form;
  form = {.narrow = narrow};
  mapped = map_value(bits, form);
  return form;
}

// Judges forms by pairs of neighbours, spread evenly over a run of at least two.
class FormChooser {
 public:
  explicit FormChooser(std::span<const uint64_t> bits)
      : bits_(bits),
        pair_count_(std::min({bits.size() / 2, 3 + bits.size() / 64, kPairsMax})),
        stride_(bits.size() / pair_count_) {}

  FloatForm choose() {
    const bool narrow = all_narrow(bits_);
    consider({.narrow = narrow});
    consider_decimals(false);
    if (narrow) consider_decimals(true);
    return best_;
  }

 private:
  static constexpr size_t kPairsMax = 32;

  // The most places that a value has, and the median in case a few stray values have many.
  void consider_decimals(bool narrow) {
    std::array<uint8_t, 2 * kPairsMax> places{};
    size_t count = 0;
    for (size_t i = 0; i < 2 * pair_count_; ++i) {
      places[count] = places_of(bits_[i / 2 * stride_ + i % 2], narrow);
      count += static_cast<size_t>(places[count] <= FloatForm::kPlacesMax);
    }
    if (count == 0) return;
    const auto known = std::span(places).first(count);
    const unsigned most = std::ranges::max(known);
    unsigned median = most;
    const auto has_fewer = [&](uint8_t one) { return one < median; };
    while (std::cmp_greater(std::ranges::count_if(known, has_fewer), count / 2)) --median;
    consider({.narrow = narrow, .decimal = true, .places = most});
    if (median != most) consider({.narrow = narrow, .decimal = true, .places = median});
  }

  void consider(FloatForm form) {
    const auto correction_bits = [](Mapped mapped) {
      return mapped.correction == 0 ? 0 : width_of(mapped.correction) + 3;
    };
    // Steps from pair to pair count too, or a value that rarely changes would look free.
    size_t cost = 0;
    uint64_t before = 0;
    for (size_t pair = 0; pair < pair_count_; ++pair) {
      const Mapped a = map_value(bits_[pair * stride_], form);
      const Mapped b = map_value(bits_[pair * stride_ + 1], form);
      cost += width_of(difference(before, a.integer)) + width_of(difference(a.integer, b.integer));
      cost += correction_bits(a) + (b.correction == a.correction ? 0 : correction_bits(b));
      before = b.integer;
    }
    if (cost < best_cost_) {
      best_ = form;
      best_cost_ = cost;
    }
  }

  std::span<const uint64_t> bits_;
  size_t pair_count_;
  size_t stride_;
  FloatForm best_;
  size_t best_cost_ = std::numeric_limits<size_t>::max();
};

bool is_near(uint64_t a, uint64_t b) { return difference(a, b) < (1 << 12); }

// Rules out most doubles that are no decimal of 13 digits, without a division. Scaled to below
// 2^47, a decimal is within 1/32 of a whole number.
bool has_many_digits(uint64_t bits) {
  const int room_bits = 46 + 1023 - (static_cast<int>(bits >> 52) & 0x7ff);
  const int places = std::clamp<int>(room_bits * 1233 >> 12, 0, FloatForm::kPlacesMax);
  const double scaled = as_double(bits) * kScales[places];
  return std::fabs(scaled - (scaled + kShifter - kShifter)) > 1.0 / 32;
}

// Calls `visit(form)` from a place of its own for each kind, so that its loops have no branch.
template <class Visit>
void with_constant_kind(FloatForm form, const Visit& visit) {
  if (form.decimal) {
    form.narrow ? visit({true, true, form.places}) : visit({false, true, form.places});
  } else {
    form.narrow ? visit({true, false}) : visit({false, false});
  }
}

// Returns how many values are misfits.
size_t map_run(std::span<const uint64_t> bits, FloatForm form, uint64_t* __restrict integers,
               uint64_t* __restrict corrections) {
  size_t misfits = 0;
  with_constant_kind(form, [&](FloatForm known) {
    for (size_t i = 0; i < bits.size(); ++i) {
      const Mapped mapped = map_value(bits[i], known);
      integers[i] = mapped.integer;
      if (!known.decimal) continue;
      corrections[i] = mapped.correction;
      misfits += static_cast<size_t>(mapped.correction >> kRoundingBitsMax != 0);
    }
  });
  return misfits;
}

}  // namespace

WEIR_VECTORIZED FloatForm floats_to_integers(std::span<const uint64_t> bits,
                                             std::span<uint64_t> integers,
                                             std::span<uint64_t> corrections) {
  if (all_equal(bits)) {
    Mapped mapped;
    const FloatForm form = form_of_one(bits[0], mapped);
    std::ranges::fill(integers, mapped.integer);
    std::ranges::fill(corrections, 0);
    return form;
  }
  FloatForm form = FormChooser(bits).choose();
  // The sample may have met only round values. A misfit costs about 48 bits, and a further place
  // at most 3.3 bits a value: so widen when misfits are more than one value in 16 per place.
  while (true) {
    const size_t misfits = map_run(bits, form, integers.data(), corrections.data());
    if (misfits == 0) return form;
    size_t last_misfit = bits.size() - 1;
    while (corrections[last_misfit] >> kRoundingBitsMax == 0) --last_misfit;
    const unsigned places = places_of(bits[last_misfit], form.narrow);
    if (places <= form.places || places > FloatForm::kPlacesMax ||
        misfits * 16 < (places - form.places) * bits.size()) {
      return form;
    }
    form.places = places;
  }
}

WEIR_VECTORIZED void integers_to_floats(FloatForm form, std::span<uint64_t> integers,
                                        std::span<const uint64_t> corrections) {
  with_constant_kind(form, [&](FloatForm known) {
    if (!known.decimal || corrections.empty()) {
      for (uint64_t& integer : integers) integer = float_bits_of(integer, known);
      return;
    }
    for (size_t i = 0; i < integers.size(); ++i) {
      const uint64_t rank = add_difference(rank_of_decimal(integers[i], known), corrections[i]);
      integers[i] = bits_at_rank(rank, known.narrow);
    }
  });
}

WEIR_VECTORIZED void each_float_to_integer(std::span<const ValueType> types,
                                           std::span<const uint64_t> bits,
                                           std::span<uint64_t> integers,
                                           std::span<uint64_t> form_codes) {
  // A float32 that uses these bits is a measurement, not a round number: no need to try decimals.
  constexpr uint64_t kLastFloatBits = uint64_t{0x3ff} << 29;
  constexpr uint64_t kMeasured = FloatForm{.narrow = true}.code();
  for (size_t i = 0; i < types.size(); ++i) form_codes[i] = static_cast<uint64_t>(types[i]);
  for (size_t i = 0; i < types.size(); ++i) {
    const uint64_t one = bits[i];
    const bool measured = both(form_codes[i] == static_cast<uint64_t>(ValueType::float64),
                               both(is_narrow(one), (one & kLastFloatBits) != 0));
    const uint64_t rank = rank_of(as_double(one), true);
    integers[i] = measured ? rank : one;
    form_codes[i] = measured ? kMeasured : 0;
  }
  FloatForm last_decimal;
  uint64_t last_integer = 0;
  const auto is_left = [=](size_t i) {
    return both(types[i] == ValueType::float64, form_codes[i] != kMeasured);
  };
  for_each_where(0, types.size(), is_left, [&](size_t i) {
    const bool narrow = is_narrow(bits[i]);
    if (!narrow && has_many_digits(bits[i])) {
      integers[i] = rank_of(as_double(bits[i]), false);
      return;
    }
    // The last decimal's places are the likeliest, and keep 49.90 close to 49.91.
    FloatForm form = last_decimal;
    Mapped mapped = map_value(bits[i], form);
    const bool exact = mapped.correction == 0 && (!form.narrow || narrow);
    if (!form.decimal || !exact || !is_near(last_integer, mapped.integer)) {
      form = form_of_one(bits[i], mapped);
    }
    if (form.decimal) {
      last_decimal = form;
      last_integer = mapped.integer;
    }
    integers[i] = mapped.integer;
    form_codes[i] = form.code();
  });
}

WEIR_VECTORIZED void each_integer_to_float(std::span<const ValueType> types,
                                           std::span<const uint64_t> form_codes,
                                           std::span<uint64_t> integers) {
  // A form of decimals is a code of 2 or more.
  for (size_t i = 0; i < types.size(); ++i) {
    const uint64_t integer = integers[i];
    const uint64_t narrow = bits_at_rank(integer, true);
    const uint64_t wide = bits_at_rank(integer, false);
    const uint64_t plain = form_codes[i] == 1 ? narrow : wide;
    integers[i] = both(types[i] == ValueType::float64, form_codes[i] < 2) ? plain : integer;
  }
  for_each_where(
      0, types.size(),
      [=](size_t i) { return both(types[i] == ValueType::float64, form_codes[i] >= 2); },
      [&](size_t i) {
        integers[i] = float_bits_of(integers[i], FloatForm::from_code(form_codes[i]));
      });
}

}  // namespace weir::codec
