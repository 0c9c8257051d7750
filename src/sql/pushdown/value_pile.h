// Any number of doubles, among which the one of a given rank is found in one pass. NaN ranks last.
#pragma once

#include <memory>
#include <span>
#include <vector>

namespace weir {

class ValuePile {
 public:
  static constexpr size_t kBlockValues = 8192;

  size_t size() const { return blocks_.size() * kBlockValues + loose_.size(); }

  void add(double value) {
    loose_.push_back(value);
    if (loose_.size() == kBlockValues) close_block();
  }
  void add(std::span<const double> values);
  // Shares its blocks, and does not copy them.
  void add(const ValuePile& other);

  // The value that has `rank` others before it, and the next one, or else the same again.
  std::pair<double, double> at_and_after(size_t rank);

 private:
  void close_block();

  std::vector<std::shared_ptr<const std::vector<double>>> blocks_;
  std::vector<double> loose_;
};

}  // namespace weir
