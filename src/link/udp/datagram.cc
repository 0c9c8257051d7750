#include "link/udp/datagram.h"

#include "link/format/diode_file.h"

namespace weir {
namespace {

constexpr std::string_view kMagicAndVersion = "Wd\1";
constexpr size_t kCheckedFrom = kMagicAndVersion.size() + sizeof(uint32_t);

uint32_t checksum_of(std::string_view datagram) {
  return static_cast<uint32_t>(checksum(datagram.substr(kCheckedFrom)));
}

bool is_well_formed(BlockShape shape) {
  return shape.data > 0 && shape.shards() <= kBlockShardsMax;
}

bool is_well_formed(const FileCut& cut) {
  return cut.file_bytes <= kFileBytesMax && cut.shard_bytes > 0 && is_well_formed(cut.lead) &&
         is_well_formed(cut.rest) && cut.lead.data <= cut.data_shards() &&
         cut.blocks() <= UINT16_MAX;
}

uint32_t shards_before(const FileCut& cut, uint32_t block) {
  return block == 0 ? 0 : cut.lead.data + (block - 1) * cut.rest.data;
}

}  // namespace

size_t FileCut::offset_of(uint32_t block) const {
  return size_t{shards_before(*this, block)} * shard_bytes;
}

BlockShape FileCut::shape_of(uint32_t block) const {
  if (block == 0) return lead;
  const uint32_t left = data_shards() - shards_before(*this, block);
  return {static_cast<uint8_t>(std::min<uint32_t>(rest.data, left)), rest.parity};
}

void append_datagram(const Datagram& datagram, std::string& out) {
  const size_t start = out.size();
  ByteWriter writer(out);
  writer.raw(kMagicAndVersion);
  writer.fixed(uint32_t{0});
  writer.fixed(datagram.cut.id);
  writer.fixed(datagram.cut.file_bytes);
  writer.fixed(datagram.cut.lead);
  writer.fixed(datagram.cut.rest);
  writer.fixed(datagram.block);
  writer.fixed(datagram.index);
  writer.raw(datagram.shard);
  const uint32_t sum = checksum_of(std::string_view(out).substr(start));
  std::memcpy(&out[start + kMagicAndVersion.size()], &sum, sizeof sum);
}

std::optional<Datagram> parse_datagram(std::string_view bytes) {
  ByteReader reader(bytes);
  if (bytes.size() <= kDatagramHeadBytes || bytes.size() > UINT16_MAX ||
      reader.raw(kMagicAndVersion.size()) != kMagicAndVersion ||
      reader.fixed<uint32_t>() != checksum_of(bytes)) {
    return std::nullopt;
  }
  const Datagram datagram{
      .cut = {.id = reader.fixed<uint64_t>(),
              .file_bytes = reader.fixed<uint32_t>(),
              .shard_bytes = static_cast<uint32_t>(bytes.size() - kDatagramHeadBytes),
              .lead = reader.fixed<BlockShape>(),
              .rest = reader.fixed<BlockShape>()},
      .block = reader.fixed<uint16_t>(),
      .index = reader.fixed<uint8_t>(),
      .shard = reader.rest()};
  if (!is_well_formed(datagram.cut) || datagram.block >= datagram.cut.blocks() ||
      datagram.index >= datagram.cut.shape_of(datagram.block).shards()) {
    return std::nullopt;
  }
  return datagram;
}

}  // namespace weir
