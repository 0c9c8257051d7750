// One series' times, or its values as integers: a common unit is divided out, each number is
// predicted from those before it, and the residuals are stored. All arithmetic is modulo 2^64.
#pragma once

#include "span/residuals.h"

namespace weir::codec {

template <class Stream>
struct SequenceStreams {
  Stream predictors;
  Stream unit_zeros;  // a unit is its digits followed by this many decimal zeros
  Stream unit_digits;
  Stream steps;
  ResidualStreams<Stream> residuals;
};

// Stores all numbers but the first, which the column predicts from its neighbours. At least two.
void put_sequence(SequenceStreams<NumberWriter>& out, std::span<const uint64_t> numbers);
// Fills in all numbers but the first.
void get_sequence(SequenceStreams<NumberReader>& in, std::span<uint64_t> numbers);
// `count` includes the first.
void skip_sequence(SequenceStreams<NumberReader>& in, size_t count);

}  // namespace weir::codec
