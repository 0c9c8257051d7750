// What is left of a run of numbers after prediction: nothing, a few spikes, or noise of some width.
#pragma once

#include "span/numbers.h"

namespace weir::codec {

template <class Stream>
struct ResidualStreams {
  Stream shapes;        // one a run
  Stream narrow;        // runs of small numbers
  Stream wide;          // runs of larger ones, shifted to a common size
  Stream spike_counts;  // of runs of mostly zeros: how many other numbers there are, less one
  Stream gaps;          // the zeros before each
  Stream spikes;        // those other numbers, less one
};

void put_residuals(ResidualStreams<NumberWriter>& out, std::span<const uint64_t> residuals);
void get_residuals(ResidualStreams<NumberReader>& in, std::span<uint64_t> residuals);
void skip_residuals(ResidualStreams<NumberReader>& in, size_t count);

}  // namespace weir::codec
