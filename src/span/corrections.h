// What a run of decimals needs to be exact: mostly nothing, or a rounding error. A value that no
// decimal of the run comes near is a misfit. Misfits tend to recur (a NaN, a sentinel, the noise of
// a sensor at rest), so the last few are remembered.
#pragma once

#include "span/residuals.h"

namespace weir::codec {

// A correction wider than this is not a rounding error.
inline constexpr unsigned kRoundingBitsMax = 12;

template <class Stream>
struct CorrectionStreams {
  Stream kinds;  // one a run
  ResidualStreams<Stream> residuals;
  Stream misfits;  // those that were not remembered
};

// Overwrites `corrections`.
void put_corrections(CorrectionStreams<NumberWriter>& out, std::span<uint64_t> corrections);
// Returns `room` filled in, or nothing if all are zero.
std::span<const uint64_t> get_corrections(CorrectionStreams<NumberReader>& in,
                                          std::span<uint64_t> room);

}  // namespace weir::codec
