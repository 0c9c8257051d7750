#include "link/format/cut_span.h"

#include <algorithm>
#include <ranges>

#include "link/format/reed_solomon.h"

namespace weir {
namespace {

// A packet is as long as its longest term, so shards should be of one size. A span has full ones
// if that gives it `kFewShards`. A smaller one would then spend too much on parity, so it has that
// many smaller shards, down to this part of a full one.
constexpr uint32_t kFewShards = 16;
constexpr uint32_t kShardSizeRange = 8;

uint64_t divide_up(uint64_t size, uint64_t part) { return (size + part - 1) / part; }

// Short or empty at the end of `bytes`.
std::string_view piece_of(std::string_view bytes, uint64_t index, uint64_t size) {
  return bytes.substr(std::min(index * size, bytes.size()), size);
}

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
  uint64_t shards = divide_up(size_bytes, shard_bytes_max);
  uint64_t stripes = shards;
  if (kind == SpanKind::sealed) {
    const uint64_t smallest = divide_up(size_bytes, shard_bytes_max / kShardSizeRange);
    shards = std::max(shards, std::min<uint64_t>(smallest, kFewShards));
    stripes = divide_up(shards, kDataShardsMax);
  }
  cut.data_shards = divide_up(shards, stripes);
  cut.shard_bytes = divide_up(size_bytes, stripes * cut.data_shards);
  return cut;
}

CutSpan::CutSpan(SpanPtr span, uint32_t shard_bytes_max, uint32_t parity_shards)
    : span_(std::move(span)),
      shape_(shape_of(*span_, shard_bytes_max)),
      parity_shards_(parity_shards) {}

Result<SharedBytes> CutSpan::shard(uint32_t stripe, uint32_t shard) {
  WEIR_TRY(failure_);
  Result<SharedBytes> bytes = checked_shard(stripe, shard);
  failure_ = bytes.status();
  failed_ = !bytes.ok();
  return bytes;
}

Status CutSpan::check() {
  if (!Term{.span = shape_}.well_formed()) {
    return too_large("a span of {} bytes cannot cross the link", shape_.size_bytes);
  }
  // From one copy in memory, so that the bytes that are verified are those that are summed.
  WEIR_ASSIGN(const SharedBytes bytes, span_->bytes());
  WEIR_ASSIGN(const SpanPtr copy, Span::open(bytes));
  if (copy->fingerprint() != shape_.fingerprint) return corrupt("the span's file has changed");
  WEIR_TRY(verify_bytes(*copy));
  for (uint64_t index = 0; index < shape_.stripes() * shape_.data_shards; ++index) {
    checksums_.push_back(checksum(piece_of(*bytes, index, shape_.shard_bytes)));
  }
  return ok();
}

Result<SharedBytes> CutSpan::checked_shard(uint32_t stripe, uint32_t shard) {
  if (checksums_.empty()) WEIR_TRY(check());
  if (shape_.kind == SpanKind::live && shape_.stripes() == 1) return span_->bytes();  // in memory
  if (shard >= shape_.data_shards) return parity_shard(stripe, shard);
  WEIR_ASSIGN(std::string bytes,
              read_data_shards(uint64_t{stripe} * shape_.data_shards + shard, 1));
  return share(std::move(bytes));
}

Result<SharedBytes> CutSpan::parity_shard(uint32_t stripe, uint32_t shard) {
  const bool keep = keeps_parity_;
  if (!parity_.contains({stripe, shard})) {
    WEIR_ASSIGN(const std::string data,
                read_data_shards(uint64_t{stripe} * shape_.data_shards, shape_.data_shards));
    uint32_t index = shape_.data_shards;
    for (std::string& bytes : make_parity(data, shape_.data_shards, parity_shards_)) {
      // They are asked for in order, so earlier ones would wait for a whole turn.
      if (keep || index >= shard) parity_[{stripe, index}] = share(std::move(bytes));
      ++index;
    }
  }
  return keep ? parity_.at({stripe, shard}) : parity_.extract({stripe, shard}).mapped();
}

Result<std::string> CutSpan::read_data_shards(uint64_t first, uint32_t count) const {
  const uint64_t size = uint64_t{count} * shape_.shard_bytes;
  const uint64_t offset = std::min(first * shape_.shard_bytes, shape_.size_bytes);
  WEIR_ASSIGN(std::string bytes, span_->read(offset, std::min(size, shape_.size_bytes - offset)));
  for (uint32_t index = 0; index < count; ++index) {
    if (checksum(piece_of(bytes, index, shape_.shard_bytes)) != checksums_[first + index]) {
      return corrupt("the span is damaged after offset {}", (first + index) * shape_.shard_bytes);
    }
  }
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
      if (bytes.ok()) {
        packet.label.terms.push_back({span->shape(), stripe, shard});
        packet.bytes = *std::move(bytes);
        if (order.size() > 1) xor_into(sum, *packet.bytes);
      } else if (std::ranges::count(made.failures | std::views::keys, span->span()) == 0) {
        made.failures.emplace_back(span->span(), bytes.status());
      }
    }
    if (packet.label.terms.empty()) continue;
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
