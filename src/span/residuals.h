// What is left of a run of numbers after prediction: nothing, a few spikes, or noise of some width.
#pragma once

#include "span/numbers.h"

namespace weir::codec {

template <class Stream>
struct ResidualStreams {
  Stream shapes;  // one a run
  Stream narrow;  // runs of small numbers
  Stream wide;    // runs of larger ones, shifted to a common size
  Stream gaps;  // in a run of mostly zeros: the zeros before each other number, and after the last
  Stream spikes;  // those other numbers, less one
};

void put_residuals(ResidualStreams<NumberWriter>& out, std::span<const uint64_t> residuals);
void get_residuals(ResidualStreams<NumberReader>& in, std::span<uint64_t> residuals);

}  // namespace weir::codec
