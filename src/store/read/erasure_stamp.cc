#include "store/read/erasure_stamp.h"

#include "base/hash.h"
#include "base/wire.h"

namespace weir::storage {
namespace {

constexpr int kSignificantBits = 13;
constexpr int kPositionBits = kSignificantBits + 5;
constexpr int kHashBits = 63 - 2 * kPositionBits;

constexpr uint64_t mask(int bits) { return (uint64_t{1} << bits) - 1; }

// A shift, and what is left of the position after it. All ones stands for any position.
uint64_t pack_position(Position position) {
  for (uint64_t shift = 0; shift <= mask(kPositionBits - kSignificantBits); ++shift) {
    const uint64_t rest = (position.value >> shift) + ((position.value & mask(shift)) != 0 ? 1 : 0);
    if (rest <= mask(kSignificantBits)) return shift << kSignificantBits | rest;
  }
  return mask(kPositionBits);
}

Position unpack_position(uint64_t bits) {
  bits &= mask(kPositionBits);
  if (bits == mask(kPositionBits)) return Position{UINT64_MAX};
  return Position{(bits & mask(kSignificantBits)) << (bits >> kSignificantBits)};
}

}  // namespace

uint64_t ErasureStamp::pack() const {
  const uint64_t positions = pack_position(of_all) << kPositionBits | pack_position(by_rules);
  return positions == 0 ? 0 : positions << kHashBits | (hash & mask(kHashBits));
}

ErasureStamp ErasureStamp::unpack(uint64_t number) {
  return {unpack_position(number >> (kHashBits + kPositionBits)),
          unpack_position(number >> kHashBits), number & mask(kHashBits)};
}

uint64_t hash_erased_end(size_t era, Position through, uint64_t hash) {
  return checksum(wire::encode(std::pair(era, through)), hash) / 4 + 1;
}

}  // namespace weir::storage
