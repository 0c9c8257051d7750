#include "link/udp/coded_file.h"

#include <algorithm>

#include "link/format/reed_solomon.h"

namespace weir {

void CodedFile::assign(const FileCut& cut, const std::vector<SharedBytes>& pieces) {
  cut_ = cut;
  data_.clear();
  for (const SharedBytes& piece : pieces) data_ += *piece;
  data_.resize(size_t{cut.data_shards()} * cut.shard_bytes);

  std::vector<uint32_t> shards(cut.blocks());
  parity_.resize(shards.size());
  for (uint32_t block = 0; block < shards.size(); ++block) {
    const BlockShape shape = cut.shape_of(block);
    const std::string_view data(&data_[cut.offset_of(block)], size_t{shape.data} * cut.shard_bytes);
    parity_[block] = make_parity(data, shape.data, shape.parity);
    shards[block] = shape.shards();
  }

  order_.clear();
  given_ = 0;
  const uint32_t rounds = std::ranges::max(shards);
  for (uint32_t round = 0; round < rounds; ++round) {
    for (uint32_t block = 0; block < shards.size(); ++block) {
      const uint32_t index = round * shards[block] / rounds;
      if ((round + 1) * shards[block] / rounds == index) continue;
      order_.push_back({static_cast<uint16_t>(block), static_cast<uint8_t>(index)});
    }
  }
}

std::string_view CodedFile::next(size_t count) {
  batch_.clear();
  for (; count > 0 && given_ < order_.size(); --count) {
    const auto [block, index] = order_[given_++];
    const uint32_t data_shards = cut_.shape_of(block).data;
    const size_t offset = cut_.offset_of(block) + size_t{index} * cut_.shard_bytes;
    const std::string_view shard = index < data_shards
                                       ? std::string_view(data_).substr(offset, cut_.shard_bytes)
                                       : std::string_view(parity_[block][index - data_shards]);
    append_datagram({cut_, block, index, shard}, batch_);
  }
  return batch_;
}

}  // namespace weir
