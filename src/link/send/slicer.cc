#include "link/send/slicer.h"

#include <numeric>
#include <ranges>

#include "base/buffer_pool.h"
#include "base/copy.h"
#include "link/format/galois.h"
#include "link/format/packet_hash.h"

namespace weir {

SliceOrder SliceOrder::plain(std::shared_ptr<const Stream> stream, uint64_t offset,
                             uint32_t shard_bytes) {
  const PlacedSpan& placed = stream->spans_in({offset, offset + 1}).front()->placed();
  const ByteRange shard{offset, offset - offset % shard_bytes + shard_bytes};
  Slice slice{.stream = stream->id, .extent = shard.within(placed.extent()), .spans = {placed}};
  return {std::move(stream), std::move(slice)};
}

uint64_t SliceOrder::cost_bytes() const {
  return slice.size_bytes() + kSliceLabelBytes + slice.layers.size() * kListedLayerBytes +
         slice.spans.size() * (kListingBytes + (has_proofs() ? kProofBytes : 0));
}

template <class T>
Result<T> Slicer::noting_failure(const StreamSpan& span, Result<T> result) {
  if (!result.ok() && std::ranges::count(made_.failures | std::views::keys, span.span()) == 0) {
    made_.failures.emplace_back(span.span(), result.status());
  }
  return result;
}

CutPackets Slicer::cut(const std::vector<SliceOrder>& orders, uint64_t random) {
  random_ = random;
  for (const SliceOrder& order : orders) {
    if (Result<Packet> packet = packet_of(order); packet.ok()) {
      made_.packets.push_back(*std::move(packet));
    } else if (order.stock) {
      order.stock->batches.erase(order.slice.column);
    }
  }
  return std::exchange(made_, {});
}

Result<Packet> Slicer::packet_of(const SliceOrder& order) {
  Packet packet;
  Slice& slice = packet.label.slice.emplace(order.slice);
  for (const PlacedSpan& placed : slice.spans) {
    if (!order.has_proofs()) break;
    StreamSpan& span = *order.stream->spans_in(placed.extent()).front();
    WEIR_ASSIGN(packet.digests.emplace_back(), noting_failure(span, span.digest(buffers_)));
  }
  std::string bytes;
  if (slice.is_thin()) {
    WEIR_ASSIGN(bytes, thin_mix(order, slice.seed));
  } else if (slice.is_mix()) {
    WEIR_ASSIGN(bytes, take_mix(order, slice.seed));
  } else {
    WEIR_ASSIGN(bytes, copy_of(*order.stream, slice.extent, slice.extent));
  }
  packet.label.hash = packet_hash(bytes);
  packet.bytes = share_and_reuse(std::move(bytes));
  return packet;
}

// As `read`, into a packet's own buffer.
Result<std::string> Slicer::copy_of(const Stream& stream, ByteRange shard, ByteRange bytes) {
  std::string buffer = take_buffer(shard.size());
  WEIR_ASSIGN(const std::string_view own, read(stream, shard, bytes, buffer));
  // Whole pages are read, or the span is in memory.
  if (own.data() != buffer.data() || own.size() != buffer.size()) return std::string(own);
  return buffer;
}

Result<std::string> Slicer::take_mix(const SliceOrder& order, uint32_t& seed) {
  const StreamColumn& column = order.slice.column;
  const ByteRange wanted = order.slice.extent;
  MixStock::Batch& batch = order.stock->batches[column];
  const ByteRange& has = batch.extent;
  if (batch.sums.empty() || has.from > wanted.from || has.to > wanted.to || has.to < wanted.from) {
    batch = {order.stream, {wanted.from, wanted.from}};
    for (uint32_t index = 0; index < order.batch; ++index) {
      batch.seeds.push_back(checksum({}, ++random_));
      batch.sums.emplace_back(take_buffer(column.width)).assign(column.width, '\0');
    }
  }
  // The window may have moved on. To add a shard a second time takes it out.
  WEIR_TRY(add_column(*batch.stream, column, {has.from, wanted.from}, batch));
  WEIR_TRY(add_column(*order.stream, column, {has.to, wanted.to}, batch));
  batch.stream = order.stream;
  batch.extent = wanted;

  seed = batch.seeds.back();
  std::string sum = std::move(batch.sums.back());
  batch.seeds.pop_back();
  batch.sums.pop_back();
  if (batch.sums.empty()) order.stock->batches.erase(column);
  return sum;
}

Result<std::string> Slicer::thin_mix(const SliceOrder& order, uint32_t& seed) {
  static_assert(kThinLayersMax <= kSourcesAtOnce);
  const Slice& slice = order.slice;
  // With a factor of one, the oldest shard is read straight into the sum.
  const uint64_t oldest = slice.layers.front();
  do {
    seed = checksum({}, ++random_);
  } while (factor_of(seed, oldest) != 1);
  MixStock::Batch one{.seeds = {seed}};
  WEIR_ASSIGN(one.sums.emplace_back(),
              copy_of(*order.stream, slice.column.shard(oldest), slice.extent));
  WEIR_TRY(add_layers(*order.stream, slice.column, slice.extent, std::span(slice.layers).subspan(1),
                      one));
  return std::move(one.sums.front());
}

Status Slicer::add_column(const Stream& stream, const StreamColumn& column, ByteRange bytes,
                          MixStock::Batch& batch) {
  const LayerRange all = column.layers_in(bytes);
  for (uint64_t first = all.from; first < all.to; first += kSourcesAtOnce) {
    std::vector<uint64_t> layers(std::min(kSourcesAtOnce, all.to - first));
    std::iota(layers.begin(), layers.end(), first);
    WEIR_TRY(add_layers(stream, column, bytes, layers, batch));
  }
  return ok();
}

Status Slicer::add_layers(const Stream& stream, const StreamColumn& column, ByteRange bytes,
                          std::span<const uint64_t> layers, MixStock::Batch& batch) {
  shards_.resize(kSourcesAtOnce);
  std::vector<const char*> shards;
  for (const uint64_t layer : layers) {
    WEIR_ASSIGN(const auto shard, read(stream, column.shard(layer), bytes, shards_[shards.size()]));
    shards.push_back(shard.data());
  }
  std::vector<char*> sums;
  std::vector<uint8_t> factors;
  for (const uint32_t seed : batch.seeds) {
    sums.push_back(batch.sums[sums.size()].data());
    for (const uint64_t layer : layers) factors.push_back(factor_of(seed, layer));
  }
  add_products(shards, factors, sums, column.width);
  return ok();
}

// The shard, with zeros where it lies outside `bytes`.
Result<std::string_view> Slicer::read(const Stream& stream, ByteRange shard, ByteRange bytes,
                                      std::string& buffer) {
  bytes = bytes.within(shard);
  const auto spans = stream.spans_in(bytes);
  if (spans.size() == 1 && bytes == shard) {
    return noting_failure(*spans[0], spans[0]->read(bytes, buffer, buffers_));
  }
  buffer.assign(shard.size(), '\0');
  for (const auto& span : spans) {
    const ByteRange part = bytes.within(span->extent());
    WEIR_ASSIGN(const auto own, noting_failure(*span, span->read(part, buffers_.shard, buffers_)));
    copy_to(own, &buffer[part.from - shard.from]);
  }
  return buffer;
}

}  // namespace weir
