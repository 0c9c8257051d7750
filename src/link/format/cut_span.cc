#include "link/format/cut_span.h"

#include <algorithm>

#include "link/format/reed_solomon.h"

namespace weir {
namespace {

// A span gets a further data shard for each this part of the largest shard.
constexpr uint32_t kShardSizeRange = 8;

uint64_t divide_up(uint64_t size, uint64_t part) { return (size + part - 1) / part; }

SpanLabel shape_of(const Span& span, uint32_t shard_bytes_max) {
  const SpanHeader& header = span.header();
  SpanLabel shape = cut_of(header.kind, span.size_bytes(), shard_bytes_max);
  shape.range = range_of(header);
  shape.last_hash = header.last.hash;
  shape.fingerprint = span.fingerprint();
  return shape;
}

}  // namespace

SpanLabel cut_of(SpanKind kind, uint64_t size_bytes, uint32_t shard_bytes_max) {
  SpanLabel cut{.kind = kind, .size_bytes = size_bytes};
  if (kind == SpanKind::sealed) {
    cut.data_shards = std::min<uint64_t>(divide_up(size_bytes, shard_bytes_max / kShardSizeRange),
                                         kDataShardsMax);
  }
  const uint64_t stripes = divide_up(size_bytes, uint64_t{cut.data_shards} * shard_bytes_max);
  cut.shard_bytes = divide_up(size_bytes, stripes * cut.data_shards);
  return cut;
}

CutSpan::CutSpan(SpanPtr span, uint32_t shard_bytes_max, uint32_t parity_shards)
    : span_(std::move(span)),
      shape_(shape_of(*span_, shard_bytes_max)),
      parity_shards_(parity_shards) {}

Result<SharedBytes> CutSpan::shard(uint32_t stripe, uint32_t shard) {
  if (!checked_) checked_ = check();
  WEIR_TRY(*checked_);
  return shard_bytes(stripe, shard);
}

Status CutSpan::check() const {
  if (!Term{.span = shape_}.well_formed()) {
    return too_large("a span of {} bytes cannot cross the link", shape_.size_bytes);
  }
  return verify_bytes(*span_);
}

Result<SharedBytes> CutSpan::shard_bytes(uint32_t stripe, uint32_t shard) {
  if (shard == 0 && shape_.shard_bytes == shape_.size_bytes) return span_->bytes();
  const uint64_t start = stripe * shape_.stripe_bytes();
  if (shard < shape_.data_shards) {
    WEIR_ASSIGN(std::string bytes,
                read_padded(start + uint64_t{shard} * shape_.shard_bytes, shape_.shard_bytes));
    return share(std::move(bytes));
  }
  if (!parity_.contains({stripe, shard})) {
    WEIR_ASSIGN(const std::string data, read_padded(start, shape_.stripe_bytes()));
    uint32_t index = shape_.data_shards;
    for (std::string& bytes : make_parity(data, shape_.data_shards, parity_shards_)) {
      parity_[{stripe, index++}] = std::move(bytes);
    }
  }
  return share(std::move(parity_.extract({stripe, shard}).mapped()));
}

Result<std::string> CutSpan::read_padded(uint64_t offset, size_t size) const {
  offset = std::min(offset, shape_.size_bytes);
  WEIR_ASSIGN(std::string bytes, span_->read(offset, std::min(size, shape_.size_bytes - offset)));
  bytes.resize(size);
  return bytes;
}

CutPackets cut(const std::vector<PacketOrder>& orders) {
  CutPackets made;
  for (const PacketOrder& order : orders) {
    Packet packet;
    std::string sum;
    for (const auto& [span, stripe, shard] : order) {
      Result<SharedBytes> bytes = span->shard(stripe, shard);
      if (!bytes.ok()) {
        made.failures.emplace_back(span->span(), bytes.status());
        break;
      }
      packet.label.terms.push_back({span->shape(), stripe, shard});
      packet.bytes = *std::move(bytes);
      if (order.size() > 1) xor_into(sum, *packet.bytes);
    }
    if (packet.label.terms.size() < order.size()) continue;
    if (order.size() > 1) packet.bytes = share(std::move(sum));
    packet.label.hash = sha256(*packet.bytes);
    made.packets.push_back(std::move(packet));
  }
  return made;
}

CutPackets cut(const std::vector<ShardOrder>& orders) {
  std::vector<PacketOrder> plain;
  plain.reserve(orders.size());
  for (const ShardOrder& order : orders) plain.push_back({order});
  return cut(plain);
}

std::vector<SharedBytes> pack(const std::string& source, Manifest manifest,
                              const std::vector<Packet>& packets,
                              std::span<const SigningKey> keys) {
  std::vector<SharedBytes> pieces(1);
  for (const Packet& packet : packets) {
    manifest.packets.push_back(packet.label);
    pieces.push_back(packet.bytes);
  }
  pieces.front() = share(write_head(source, manifest, keys));
  return pieces;
}

}  // namespace weir
