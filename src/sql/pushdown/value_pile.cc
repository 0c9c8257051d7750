#include "sql/pushdown/value_pile.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

namespace weir {
namespace {

constexpr size_t kDrawsFromBlock = 32;

constexpr auto kRanksBefore = [](double one, double other) {
  return one < other || (std::isnan(other) && !std::isnan(one));
};

double select(std::vector<double>& values, size_t rank) {
  std::nth_element(values.begin(), values.begin() + rank, values.end(), kRanksBefore);
  return values[rank];
}

std::pair<double, double> select_two(std::vector<double>& values, size_t rank) {
  const double first = select(values, rank);
  const auto next = std::min_element(values.begin() + rank + 1, values.end(), kRanksBefore);
  return {first, next == values.end() ? first : *next};
}

// The values from `low` to `high`, and how many are below. A bound of NaN is none.
struct Band {
  void take(const std::vector<double>& values) {
    const size_t before = kept.size();
    kept.resize(before + values.size());
    double* end = kept.data() + before;
    size_t lower = 0;
    // Without a branch, which half of the values around a median would take.
    for (const double from = low, to = high; const double value : values) {
      const auto is_lower = static_cast<size_t>(value < from);
      lower += is_lower;
      *end = value;
      end += (static_cast<size_t>(value <= to) | static_cast<size_t>(std::isnan(to))) - is_lower;
    }
    below += lower;
    kept.resize(end - kept.data());
  }

  double low = NAN;
  double high = NAN;
  size_t below = 0;
  std::vector<double> kept;
};

}  // namespace

void ValuePile::close_block() {
  blocks_.push_back(std::make_shared<const std::vector<double>>(std::exchange(loose_, {})));
  loose_.reserve(kBlockValues);
}

void ValuePile::add(const ValuePile& other) {
  blocks_.insert(blocks_.end(), other.blocks_.begin(), other.blocks_.end());
  add(other.loose_);
}

void ValuePile::add(std::span<const double> values) {
  while (!values.empty()) {
    const auto some = values.first(std::min(values.size(), kBlockValues - loose_.size()));
    loose_.insert(loose_.end(), some.begin(), some.end());
    if (loose_.size() == kBlockValues) close_block();
    values = values.subspan(some.size());
  }
}

// Some values, drawn at random, show a narrow band in which the rank almost surely lies.
std::pair<double, double> ValuePile::at_and_after(size_t rank) {
  if (blocks_.empty()) return select_two(loose_, rank);
  std::vector<double> drawn;
  std::minstd_rand dice(rank);
  for (const auto& block : blocks_) {
    for (size_t draw = 0; draw < kDrawsFromBlock; ++draw)
      drawn.push_back((*block)[dice() % kBlockValues]);
  }
  const size_t place = std::min(rank / (kBlockValues / kDrawsFromBlock), drawn.size() - 1);
  // At least three standard deviations.
  const auto margin = static_cast<size_t>(1.5 * std::sqrt(drawn.size())) + kDrawsFromBlock;
  const Band likely{.low = place >= margin ? select(drawn, place - margin) : NAN,
                    .high = place + margin < drawn.size() ? select(drawn, place + margin) : NAN};
  for (Band band = likely;; band = {}) {
    for (const auto& block : blocks_) band.take(*block);
    band.take(loose_);
    if (band.below <= rank && std::min(rank + 2, size()) <= band.below + band.kept.size()) {
      return select_two(band.kept, rank - band.below);
    }
  }
}

}  // namespace weir
