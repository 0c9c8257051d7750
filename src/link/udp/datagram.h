// How a file crosses a diode that passes only UDP (docs/internals/formats/datagram.md). It is cut
// into blocks of equal shards, each block gains parity shards, and each shard is one datagram.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace weir {

inline constexpr uint32_t kDatagramHeadBytes = 26;
inline constexpr uint32_t kBlockShardsMax = 255;  // parity included

struct BlockShape {
  uint8_t data = 0;
  uint8_t parity = 0;

  uint32_t shards() const { return uint32_t{data} + parity; }
  auto operator<=>(const BlockShape&) const = default;
};

// Every datagram of a file repeats this.
struct FileCut {
  uint64_t id = 0;  // random, so that neither end has anything to remember through a restart
  uint32_t file_bytes = 0;
  uint32_t shard_bytes = 0;
  BlockShape lead;  // of block 0, which holds the file's head and its newest live span
  BlockShape rest;  // the last block may have fewer data shards

  uint32_t data_shards() const { return (file_bytes + shard_bytes - 1) / shard_bytes; }
  uint32_t blocks() const { return 1 + (data_shards() - lead.data + rest.data - 1) / rest.data; }
  uint32_t datagrams() const { return data_shards() + lead.parity + (blocks() - 1) * rest.parity; }
  // Where a block begins in the file.
  size_t offset_of(uint32_t block) const;
  BlockShape shape_of(uint32_t block) const;
  auto operator<=>(const FileCut&) const = default;
};

struct Datagram {
  FileCut cut;
  uint16_t block = 0;
  uint8_t index = 0;  // in the block: data shards first
  std::string_view shard;
};

void append_datagram(const Datagram& datagram, std::string& out);
// Empty unless the checksum holds and all numbers agree. Safe with any bytes.
std::optional<Datagram> parse_datagram(std::string_view bytes);

}  // namespace weir
