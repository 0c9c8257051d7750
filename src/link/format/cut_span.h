// A span on its way out, as the shards that it is cut into.
#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "link/format/diode_file.h"
#include "span/span.h"

namespace weir {

// What a packet with one term adds to its file besides its bytes, at most, and each further term.
inline constexpr uint32_t kLabelBytes = 89;
inline constexpr uint32_t kTermBytes = 56;
// What a span's proof adds under one key. A whole span's label has all of that but the signature.
inline constexpr uint32_t kSignatureBytes = sizeof(Signature);
inline constexpr uint32_t kProofBytes = kSignatureBytes + 80;
// The same for a slice, and for each span and each layer that it lists.
inline constexpr uint32_t kSliceLabelBytes = 84;
inline constexpr uint32_t kListingBytes = 52;
inline constexpr uint32_t kListedLayerBytes = 4;

// How a span of `size_bytes` is cut. Only the size and the cut are filled in. A live span is
// repeated rather than coded, so each of its pieces is a stripe of its own.
SpanLabel cut_of(SpanKind kind, uint64_t size_bytes, uint32_t shard_bytes_max);

// What shards are read into. Fresh memory costs more than the reading, so a sender keeps these.
struct CutBuffers {
  std::string shard;
  std::string stripe;
  std::shared_ptr<std::string> span = std::make_shared<std::string>();
};

// Reads the whole span once, verifies that copy, and passes it to `use`.
Status use_verified(const SpanPtr& span, CutBuffers& buffers,
                    absl::FunctionRef<void(std::string_view)> use);

// The loop reads `span` and `shape`, which never change, and may call `failed` and `keep_parity`.
// One lane at a time calls `add_shard`.
class CutSpan {
 public:
  CutSpan(SpanPtr span, uint32_t shard_bytes_max, uint32_t parity_shards);

  const SpanPtr& span() const { return span_; }
  const SpanLabel& shape() const { return shape_; }
  uint32_t shards_per_stripe() const { return shape_.data_shards + parity_shards_; }
  uint64_t parity_bytes() const { return shape_.stripes() * parity_shards_ * shape_.shard_bytes; }

  // XORs a shard into `sum`, or fails and leaves that as it was. No damaged byte is ever added: the
  // first call verifies the whole span and notes a checksum of each data shard, which every later
  // read must match. After one failure, all calls fail. A shard that is `out_of_turn` will not be
  // followed by the rest of its stripe.
  Status add_shard(uint32_t stripe, uint32_t shard, std::string& sum, CutBuffers& buffers,
                   bool out_of_turn = false);
  bool failed() const { return failed_; }

  // Any shards that give the span include one that carries its proof.
  bool carries_proof(uint32_t stripe, uint32_t shard) const {
    return stripe == 0 && shard <= parity_shards_;
  }
  // Known once a shard has been added.
  SpanDigest digest() const { return {id_of(shape_), digest_}; }

  // A stripe's parity is made all at once. Each shard of it stays in memory until it is asked for,
  // or for as long as this is set.
  void keep_parity(bool keep) { keeps_parity_ = keep; }

 private:
  Status check(CutBuffers& buffers);
  Status add_data(uint64_t index, std::string& sum, CutBuffers& buffers) const;
  Status add_parity(uint32_t stripe, uint32_t shard, std::string& sum, CutBuffers& buffers,
                    bool out_of_turn);
  // Without the padding at the span's end.
  Result<std::string_view> read_data(uint64_t first, uint32_t count, std::string& buffer) const;

  const SpanPtr span_;
  const SpanLabel shape_;
  const uint32_t parity_shards_;
  Status failure_;
  Digest digest_{};
  std::atomic<bool> failed_ = false;
  std::atomic<bool> keeps_parity_ = false;
  std::vector<uint64_t> checksums_;  // of each data shard, without its padding
  std::map<std::pair<uint32_t, uint32_t>, std::string> parity_;
};

// A shard that is yet to be read.
struct ShardOrder {
  std::shared_ptr<CutSpan> span;
  uint32_t stripe = 0;
  uint32_t shard = 0;
  bool out_of_turn = false;  // see CutSpan::add_shard

  // The same for all shards of a sealed span. The few proofs among those count once they are cut.
  uint64_t cost_bytes() const;
};

// A packet that is yet to be made: the XOR of one to kTermsMax different shards.
using PacketOrder = std::vector<ShardOrder>;
// What it will add to its file.
uint64_t cost_bytes(const PacketOrder& order);

struct CutPackets {
  std::vector<Packet> packets;
  std::vector<std::pair<SpanPtr, Status>> failures;  // one for each span
};

// On a lane. A shard that cannot be read is left out of its packet.
CutPackets cut(const std::vector<PacketOrder>& orders, CutBuffers& buffers);
CutPackets cut(const std::vector<PacketOrder>& orders);
// The same, with a plain packet for each shard.
CutPackets cut(const std::vector<ShardOrder>& orders);

// A whole file as pieces to be written in order: the signed head, then each packet's bytes.
std::vector<SharedBytes> pack(const std::string& source, Manifest manifest,
                              const std::vector<Packet>& packets, std::span<const SigningKey> keys);

}  // namespace weir
