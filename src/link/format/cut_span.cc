#include "link/format/cut_span.h"

#include <algorithm>
#include <ranges>

#include "link/format/packet_hash.h"
#include "link/format/reed_solomon.h"

namespace weir {
namespace {

// A packet is as long as its longest term, so shards should be of one size. A span has full ones
// if that gives it `kFewShards`. A smaller one would then spend too much on parity, so it has that
// many smaller shards, down to this part of a full one.
constexpr uint32_t kFewShards = 16;
constexpr uint32_t kShardSizeRange = 8;

constexpr uint64_t kKeptBufferBytes = 32 << 20;

uint64_t divide_up(uint64_t size, uint64_t part) { return (size + part - 1) / part; }

void add_to(std::string& sum, std::string_view term) {
  if (sum.empty()) {
    sum = term;
  } else {
    xor_into(sum, term);
  }
}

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

Status use_verified(const SpanPtr& span, CutBuffers& buffers,
                    absl::FunctionRef<void(std::string_view)> use) {
  const auto buffer =
      span->size_bytes() <= kKeptBufferBytes ? buffers.span : std::make_shared<std::string>();
  WEIR_ASSIGN(const std::string_view bytes, span->view(0, span->size_bytes(), *buffer));
  const bool copied = bytes.data() == buffer->data();
  WEIR_ASSIGN(const SpanPtr copy, copied ? Span::open(SharedBytes(buffer)) : span);
  if (copy->fingerprint() != span->fingerprint()) return corrupt("the span's file has changed");
  WEIR_TRY(verify_bytes(*copy));
  use(bytes);
  return ok();
}

CutSpan::CutSpan(SpanPtr span, uint32_t shard_bytes_max, uint32_t parity_shards)
    : span_(std::move(span)),
      shape_(shape_of(*span_, shard_bytes_max)),
      parity_shards_(parity_shards) {}

Status CutSpan::add_shard(uint32_t stripe, uint32_t shard, std::string& sum, CutBuffers& buffers,
                          bool out_of_turn) {
  if (failure_.ok() && checksums_.empty()) failure_ = check(buffers);
  if (failure_.ok()) {
    failure_ = shard < shape_.data_shards
                   ? add_data(uint64_t{stripe} * shape_.data_shards + shard, sum, buffers)
                   : add_parity(stripe, shard, sum, buffers, out_of_turn);
  }
  failed_ = !failure_.ok();
  return failure_;
}

Status CutSpan::check(CutBuffers& buffers) {
  if (!Term{.span = shape_}.well_formed()) {
    return too_large("a span of {} bytes cannot cross the link", shape_.size_bytes);
  }
  return use_verified(span_, buffers, [&](std::string_view bytes) {
    digest_ = packet_hash(bytes);
    for (uint64_t index = 0; index < shape_.stripes() * shape_.data_shards; ++index) {
      checksums_.push_back(checksum(piece_of(bytes, index, shape_.shard_bytes)));
    }
  });
}

Status CutSpan::add_data(uint64_t index, std::string& sum, CutBuffers& buffers) const {
  WEIR_ASSIGN(const std::string_view bytes, read_data(index, 1, buffers.shard));
  add_to(sum, bytes);
  sum.resize(std::max<size_t>(sum.size(), shape_.shard_bytes));
  return ok();
}

Status CutSpan::add_parity(uint32_t stripe, uint32_t shard, std::string& sum, CutBuffers& buffers,
                           bool out_of_turn) {
  const bool keep = keeps_parity_;
  if (!parity_.contains({stripe, shard})) {
    std::string& data = buffers.stripe;
    WEIR_ASSIGN(const std::string_view bytes,
                read_data(uint64_t{stripe} * shape_.data_shards, shape_.data_shards, data));
    if (bytes.data() != data.data()) data = bytes;
    data.resize(shape_.stripe_bytes());
    uint32_t index = shape_.data_shards;
    for (std::string& parity : make_parity(data, shape_.data_shards, parity_shards_)) {
      // They are asked for in order, so earlier ones would wait for a whole turn.
      if (keep || index == shard || (index > shard && !out_of_turn))
        parity_[{stripe, index}] = std::move(parity);
      ++index;
    }
  }
  add_to(sum, parity_.at({stripe, shard}));
  if (!keep) parity_.erase({stripe, shard});
  return ok();
}

Result<std::string_view> CutSpan::read_data(uint64_t first, uint32_t count,
                                            std::string& buffer) const {
  const uint64_t offset = std::min(first * shape_.shard_bytes, shape_.size_bytes);
  const uint64_t size = std::min(uint64_t{count} * shape_.shard_bytes, shape_.size_bytes - offset);
  WEIR_ASSIGN(const std::string_view bytes, span_->view(offset, size, buffer));
  for (uint32_t index = 0; index < count; ++index) {
    if (checksum(piece_of(bytes, index, shape_.shard_bytes)) != checksums_[first + index]) {
      return corrupt("the span is damaged after offset {}", (first + index) * shape_.shard_bytes);
    }
  }
  return bytes;
}

uint64_t ShardOrder::cost_bytes() const {
  const SpanLabel& shape = span->shape();
  const bool has_proof = shape.kind == SpanKind::live && span->carries_proof(stripe, shard);
  const uint64_t proof_bytes = shape.stripes() == 1 ? kSignatureBytes : kProofBytes;
  return shape.shard_bytes + kLabelBytes + (has_proof ? proof_bytes : 0);
}

uint64_t cost_bytes(const PacketOrder& order) {
  return std::ranges::max(order, {}, &ShardOrder::cost_bytes).cost_bytes() +
         (order.size() - 1) * kTermBytes;
}

CutPackets cut(const std::vector<PacketOrder>& orders, CutBuffers& buffers) {
  CutPackets made;
  for (const PacketOrder& order : orders) {
    uint32_t size_bytes = 0;
    for (const ShardOrder& term : order) {
      size_bytes = std::max(size_bytes, term.span->shape().shard_bytes);
    }
    std::string sum;
    sum.reserve(size_bytes);
    PacketLabel label;
    std::vector<SpanDigest> digests;
    for (const auto& [span, stripe, shard, out_of_turn] : order) {
      if (const Status added = span->add_shard(stripe, shard, sum, buffers, out_of_turn);
          added.ok()) {
        label.terms.push_back({span->shape(), stripe, shard});
        if (span->carries_proof(stripe, shard)) digests.push_back(span->digest());
      } else if (std::ranges::count(made.failures | std::views::keys, span->span()) == 0) {
        made.failures.emplace_back(span->span(), added);
      }
    }
    if (label.terms.empty()) continue;
    label.hash = label.is_whole_span() ? std::exchange(digests, {}).at(0).digest : packet_hash(sum);
    made.packets.push_back({std::move(label), share(std::move(sum)), std::move(digests)});
  }
  return made;
}

CutPackets cut(const std::vector<PacketOrder>& orders) {
  CutBuffers buffers;
  return cut(orders, buffers);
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
