// A systematic Reed-Solomon code over GF(2^8), by ISA-L. Parity shard i (counting on from the k
// data shards) is the sum of data shard j times 1 / (i xor j). It does not depend on how many
// parity shards are made, so turns with different amounts of parity combine.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace weir {

// The first `count` parity shards of `stripe`, which is `data_shards` equal shards back to back.
std::vector<std::string> make_parity(std::string_view stripe, uint32_t data_shards, uint32_t count);

struct ParityShard {
  uint32_t index = 0;
  std::string bytes;
};

// Fills in the data shards `missing` of `stripe`, given as many distinct parity shards.
void rebuild_stripe(std::span<char> stripe, uint32_t data_shards,
                    const std::vector<uint32_t>& missing, std::span<const ParityShard> parity);

}  // namespace weir
