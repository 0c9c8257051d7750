// A diode that loses `loss` of its files, in runs whose lengths are geometric with mean `burst`.
#pragma once

#include <cstdint>

namespace weir {

struct LossModel {
  double loss = 0;
  double burst = 1;

  // The chance that more than `parity` of `shards` are lost, when they travel `spacing` files
  // apart.
  double stripe_failure(uint32_t shards, uint32_t parity, double spacing) const;
  // The chance that a given file and the next `files` are all lost.
  double long_run(double files) const;
  // A bound on the chance that more than `lost` of the next `files` are lost.
  double loses_more_than(double lost, double files) const;
  // How many files apart two losses are as good as independent.
  double forgetting_files() const;
};

}  // namespace weir
