// Makes the bytes of slices. The loop writes orders, and a lane carries them out.
#pragma once

#include <map>

#include "link/format/cut_span.h"

namespace weir {

// Mixes that are ready to leave. One mix takes a read of its whole column, so each read makes a
// batch of them, which then lasts for as many rounds. Only the lane that mixes looks inside.
struct MixStock {
  struct Batch {
    std::shared_ptr<const Stream> stream;  // which has the spans of `extent`
    ByteRange extent;
    std::vector<uint32_t> seeds;
    std::vector<std::string> sums;
  };
  std::map<StreamColumn, Batch> batches;
};

struct SliceOrder {
  std::shared_ptr<const Stream> stream;
  Slice slice;                      // without its seed
  std::shared_ptr<MixStock> stock;  // none for a plain slice or a thin mix
  uint32_t batch = 1;               // how many to make, if the column has none in stock

  // From `offset` to the end of its shard or its span, whichever comes first.
  static SliceOrder plain(std::shared_ptr<const Stream> stream, uint64_t offset,
                          uint32_t shard_bytes);
  // Whether the proofs of the listed spans go with it.
  bool has_proofs() const { return slice.is_mix() || slice.extent.from == slice.spans[0].offset; }
  // What it will add to its file.
  uint64_t cost_bytes() const;
};

// Belongs to one lane. All mixes of one stock must be made by the same.
class Slicer {
 public:
  // An order that needs a damaged span gives no packet. New mixes draw their seeds from `random`.
  CutPackets cut(const std::vector<SliceOrder>& orders, uint64_t random);

 private:
  Result<Packet> packet_of(const SliceOrder& order);
  Result<std::string> copy_of(const Stream& stream, ByteRange shard, ByteRange bytes);
  Result<std::string> take_mix(const SliceOrder& order, uint32_t& seed);
  Result<std::string> thin_mix(const SliceOrder& order, uint32_t& seed);
  Status add_layers(const Stream& stream, const StreamColumn& column, ByteRange bytes,
                    std::span<const uint64_t> layers, MixStock::Batch& batch);
  Status add_column(const Stream& stream, const StreamColumn& column, ByteRange bytes,
                    MixStock::Batch& batch);
  Result<std::string_view> read(const Stream& stream, ByteRange shard, ByteRange bytes,
                                std::string& buffer);
  template <class T>
  Result<T> noting_failure(const StreamSpan& span, Result<T> result);

  CutBuffers buffers_;
  std::vector<std::string> shards_;
  CutPackets made_;
  uint64_t random_ = 0;
};

}  // namespace weir
