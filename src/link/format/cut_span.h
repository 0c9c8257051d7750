// A live span on its way out, as the shards that it is cut into.
#pragma once

#include <memory>

#include "link/format/diode_file.h"
#include "link/format/stream.h"

namespace weir {

// What a packet with one term adds to its file besides its bytes, at most.
inline constexpr uint32_t kLabelBytes = 89;
// What a span's proof adds under one key. A whole span's label has all of that but the signature.
inline constexpr uint32_t kSignatureBytes = sizeof(Signature);
inline constexpr uint32_t kProofBytes = kSignatureBytes + 80;
// The same for a slice, and for each span and each layer that it lists.
inline constexpr uint32_t kSliceLabelBytes = 84;
inline constexpr uint32_t kListingBytes = 52;
inline constexpr uint32_t kListedLayerBytes = 4;

// How a span of `size_bytes` is cut. Only the size and the cut are filled in. Each piece is a
// stripe of its own.
SpanLabel cut_of(uint64_t size_bytes, uint32_t shard_bytes_max);

// Safe on any thread.
class CutSpan {
 public:
  CutSpan(SpanPtr span, uint32_t shard_bytes_max);

  const SpanPtr& span() const { return bytes_.span(); }
  const SpanLabel& shape() const { return shape_; }

  // Blocks, and fails as StreamSpan::read does. The first shard carries the span's proof.
  Result<Packet> packet_of(uint32_t stripe, uint32_t shard);

 private:
  StreamSpan bytes_;
  const SpanLabel shape_;
};

// A shard that is yet to be read.
struct ShardOrder {
  std::shared_ptr<CutSpan> span;
  uint32_t stripe = 0;
  uint32_t shard = 0;

  // What a shard of a live span will add to its file.
  uint64_t cost_bytes() const;
};

struct CutPackets {
  std::vector<Packet> packets;
  std::vector<std::pair<SpanPtr, Status>> failures;  // one for each span
};

// On a lane. A shard that cannot be read gives no packet.
CutPackets cut(const std::vector<ShardOrder>& orders);

// A whole file as pieces to be written in order: the signed head, then each packet's bytes.
std::vector<SharedBytes> pack(const std::string& source, Manifest manifest,
                              const std::vector<Packet>& packets, std::span<const SigningKey> keys);

}  // namespace weir
