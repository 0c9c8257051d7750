#include "link/format/cut_span.h"

#include <algorithm>
#include <ranges>

#include "base/copy.h"
#include "link/format/packet_hash.h"

namespace weir {
namespace {

uint64_t divide_up(uint64_t size, uint64_t part) { return (size + part - 1) / part; }

SpanLabel shape_of(const Span& span, uint32_t shard_bytes_max) {
  const SpanHeader& header = span.header();
  SpanLabel shape = cut_of(span.size_bytes(), shard_bytes_max);
  shape.kind = header.kind;
  shape.range = range_of(header);
  shape.last_hash = header.last.hash;
  shape.fingerprint = span.fingerprint();
  return shape;
}

}  // namespace

SpanLabel cut_of(uint64_t size_bytes, uint32_t shard_bytes_max) {
  const uint64_t shards = divide_up(size_bytes, shard_bytes_max);
  return {.size_bytes = size_bytes,
          .shard_bytes = static_cast<uint32_t>(divide_up(size_bytes, shards))};
}

CutSpan::CutSpan(SpanPtr span, uint32_t shard_bytes_max)
    : bytes_(std::move(span), 0), shape_(shape_of(*bytes_.span(), shard_bytes_max)) {}

Result<Packet> CutSpan::packet_of(uint32_t stripe, uint32_t shard) {
  Packet packet{.label = {.terms = {{shape_, stripe, shard}}}};
  if (!packet.label.well_formed()) {
    return too_large("a span of {} bytes cannot cross the link", shape_.size_bytes);
  }
  CutBuffers buffers;
  WEIR_ASSIGN(const SpanDigest digest, bytes_.digest(buffers));
  const uint64_t offset = stripe * shape_.stripe_bytes() + uint64_t{shard} * shape_.shard_bytes;
  const ByteRange own = bytes_.extent().within({offset, offset + shape_.shard_bytes});
  std::string bytes(shape_.shard_bytes, '\0');
  if (!own.empty()) {
    WEIR_ASSIGN(const std::string_view read, bytes_.read(own, buffers.shard, buffers));
    copy_to(read, bytes.begin());
  }
  const bool is_whole = packet.label.is_whole_span();
  packet.label.hash = is_whole ? digest.digest : packet_hash(bytes);
  if (offset == 0 && !is_whole) packet.digests = {digest};
  packet.bytes = share(std::move(bytes));
  return packet;
}

uint64_t ShardOrder::cost_bytes() const {
  const SpanLabel& shape = span->shape();
  const uint64_t proof_bytes = shape.stripes() == 1 ? kSignatureBytes : kProofBytes;
  return shape.shard_bytes + kLabelBytes + (stripe == 0 ? proof_bytes : 0);
}

CutPackets cut(const std::vector<ShardOrder>& orders) {
  CutPackets made;
  for (const auto& [span, stripe, shard] : orders) {
    if (Result<Packet> packet = span->packet_of(stripe, shard); packet.ok()) {
      made.packets.push_back(*std::move(packet));
    } else if (std::ranges::count(made.failures | std::views::keys, span->span()) == 0) {
      made.failures.emplace_back(span->span(), packet.status());
    }
  }
  return made;
}

std::vector<SharedBytes> pack(const std::string& source, Manifest manifest,
                              const std::vector<Packet>& packets,
                              std::span<const SigningKey> keys) {
  std::vector<SharedBytes> pieces(1);
  std::vector<SpanDigest> digests;
  for (const Packet& packet : packets) {
    manifest.packets.push_back(packet.label);
    pieces.push_back(packet.bytes);
    digests.insert(digests.end(), packet.digests.begin(), packet.digests.end());
  }
  pieces.front() = share(write_head(source, manifest, keys, kDiodeFileVersion, std::move(digests)));
  return pieces;
}

}  // namespace weir
