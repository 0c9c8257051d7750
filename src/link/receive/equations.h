// The algebra of one column: which of its unknown bytes the waiting mixes give, and how. It touches
// no packet's bytes.
#pragma once

#include <memory>
#include <span>

#include "link/receive/spool.h"
#include "link/receive/stream_map.h"

namespace weir {

struct WaitingMix {
  ByteRange extent;
  StreamColumn column;
  uint32_t seed = 0;
  std::vector<uint64_t> layers;  // as in Slice
  Spool::Place place;
  uint32_t equations = 1;      // that are still waiting
  std::string_view in_memory;  // its bytes, if it has no place
};

// A mix, or as much of it as lies in a narrower column.
struct Equation {
  std::shared_ptr<WaitingMix> mix;
  uint64_t start = 0;  // of that column, in the mix's layers
  uint32_t width = 0;

  // What the stream's byte at `offset` is multiplied by. Zero if it is not in the sum.
  uint8_t factor_at(uint64_t offset) const;
};

// How to find some shards of one width. Each is named by its offset in the stream.
struct Solution {
  uint32_t skip = 0;  // how far into the column they begin
  uint32_t width = 0;
  std::vector<Equation> equations;
  // Once these are cancelled out of the equations,
  std::vector<uint64_t> known;
  // found shard i is the sum of each equation j times `factors[i * equations.size() + j]`.
  std::vector<uint64_t> found;
  std::vector<uint8_t> factors;
};

// Whether a mix of this column and extent has any byte that is not `known`. See Slice for `layers`.
bool has_unknown(const StreamColumn& column, ByteRange extent, const ByteSet& known,
                 std::span<const uint64_t> layers = {});
// How many of a thin mix's layers have such a byte.
size_t unknown_layers(const Slice& thin, const ByteSet& known);

// All that the `equations` of `column` give. Their layers may be longer than its own.
std::vector<Solution> solutions_of(const StreamColumn& column,
                                   const std::vector<Equation>& equations, const StreamMap& map);
// The unknown bytes that they will have given once all those solutions, and the ones that follow
// from them, have been carried out.
ByteSet all_given_by(const StreamColumn& column, const std::vector<Equation>& equations,
                     const StreamMap& map);

}  // namespace weir
