// Sums of doubles, each times a length of time, without rounding. So a sum does not depend on how
// its terms were grouped, and one from rollups has the very bits of one from raw rows.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <span>

namespace weir {

// The sum of limbs[i] * 2^(48 * i + 8 * place - 1075).
struct Exact {
  static constexpr int kLimbBytes = 6;
  // The doubles take 256 places. Their mantissas, the factors and the carries add under 32.
  static constexpr int kPlaces = 288;

  int place = 0;
  absl::InlinedVector<int64_t, 3> limbs;

  long double rounded() const;
  bool operator==(const Exact&) const = default;
};

// Of at most 16,384 finite values, none of which is further from zero than `largest`. Empty if
// their digits lie too far apart for this quick way.
std::optional<Exact> quick_sum(std::span<const double> values, double largest);

// The factors must add up to less than 2^64.
class ExactSum {
 public:
  // `value` is finite.
  void add(double value, int64_t factor = 1) {
    if (value == 0) return;
    const auto bits = std::bit_cast<int64_t>(value);
    const int stated = static_cast<int>(bits >> 52) & 0x7ff;
    const int exponent = std::max(stated, 1);
    const int64_t one = int64_t{1} << 52;
    const int64_t size = ((bits & (one - 1)) | (stated != 0 ? one : 0)) << (exponent % 8);
    add_at(exponent / 8, __int128{(size ^ (bits >> 63)) - (bits >> 63)} * factor);
  }
  void add(const Exact& value, int64_t factor = 1) {
    for (int place = value.place; const int64_t limb : value.limbs) {
      add_at(place, __int128{limb} * factor);
      place += Exact::kLimbBytes;
    }
  }
  void clear();

  // Equal sums give equal results.
  Exact value() const;
  long double rounded() const { return value().rounded(); }

 private:
  void add_at(int place, __int128 term) {
    bins_[place] += term;
    if (place < begin_) begin_ = place;
    if (place >= end_) end_ = place + 1;
  }

  std::array<__int128, Exact::kPlaces> bins_{};  // by place, and not yet carried
  int begin_ = Exact::kPlaces;                   // of those in use
  int end_ = 0;
};

}  // namespace weir
