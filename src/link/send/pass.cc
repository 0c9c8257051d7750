#include "link/send/pass.h"

#include <cmath>

namespace weir {
namespace {

constexpr double kBlockBytesMax = 2e9;
constexpr size_t kBlockSpansMax = 256;
// A span whose plain slices were all lost is known only from these.
constexpr uint64_t kListingsOfASpan = 2;

}  // namespace

std::vector<SpanPtr> Pass::next_spans(size_t count_max) const {
  std::vector<SpanPtr> spans = store_.spans_after(sent_, count_max);
  std::erase_if(spans, [&](const SpanPtr& span) {
    return span->header().kind != SpanKind::sealed || span->header().last.position > range_.last;
  });
  return spans;
}

double Pass::bytes() const {
  // A pass of a few bytes still has its labels and a mix.
  double bytes = 2.0 * plan_.first_column(0).width;
  for (const SpanPtr& span : store_.spans_after(range_.after)) {
    if (span->header().last.position > range_.last) break;
    bytes += static_cast<double>(span->size_bytes());
  }
  return bytes;
}

void Pass::go_on_after(Position position) {
  sent_ = position;
  flying_.reset();
  mending_.reset();
}

bool Pass::holds_any_before(Position position) const {
  const std::optional<Block>& oldest = mending_ ? mending_ : flying_;
  return oldest && oldest->stream->spans.front()->placed().span.range.after < position;
}

bool Pass::is_mostly_before(Position position) const {
  const auto is_before = [&](const std::optional<Block>& block) {
    if (!block) return false;
    uint64_t bytes = 0;
    for (const auto& span : block->stream->spans) {
      if (span->placed().span.range.last <= position) bytes += span->extent().size();
    }
    return 2 * bytes > block->stream->extent().size();
  };
  return is_before(mending_) || is_before(flying_);
}

void Pass::begin_block() {
  const auto stream = std::make_shared<Stream>();
  const double bytes_max = std::min(bytes_per_s_ * to_seconds(kBlockTime), kBlockBytesMax);
  for (Position end; SpanPtr & span : next_spans(kBlockSpansMax)) {
    const uint64_t offset = stream->extent().to;
    const Range range = range_of(span->header());
    if (offset > 0 && (offset >= bytes_max || range.after != end)) break;
    end = range.last;
    stream->spans.push_back(std::make_shared<StreamSpan>(std::move(span), offset));
  }
  if (stream->spans.empty()) return;
  // Blocks that begin with the same span give all others the same places. The window's id is odd.
  stream->id = stream->spans.front()->span()->fingerprint() << 1;
  const uint64_t bytes = stream->extent().size();
  const StreamColumn first = plan_.first_column(bytes);
  const double layers = std::ceil(1.0 * bytes / first.layer_bytes);
  const double rounds = std::ceil(layers * plan_.mending_share(from_seconds(bytes / bytes_per_s_)));
  flying_ = {.stream = stream,
             .first = first,
             .mixes = static_cast<uint64_t>(rounds + 1) * (first.layer_bytes / first.width)};
}

std::optional<SliceOrder> Pass::next(bool may_mix) {
  std::optional<SliceOrder> order = mending_ && may_mix ? next_mix() : next_plain();
  if (flying_ && !mending_ && flying_->offset == flying_->stream->extent().to) {
    mending_ = std::exchange(flying_, std::nullopt);
  }
  order ? credit_.spend(order->cost_bytes()) : void(credit_ = {});
  return order;
}

std::optional<SliceOrder> Pass::next_plain() {
  if (!flying_) begin_block();
  if (!flying_ || flying_->offset == flying_->stream->extent().to) return std::nullopt;
  SliceOrder order = SliceOrder::plain(
      flying_->stream, flying_->offset,
      slices_ == Slices::small ? flying_->first.width : plan_.sealed_shard_bytes_max);
  flying_->offset = order.slice.extent.to;
  const PlacedSpan& placed = order.slice.spans.front();
  if (flying_->offset == placed.extent().to) sent_ = placed.span.range.last;
  return order;
}

SliceOrder Pass::next_mix() {
  auto& [stream, first, offset, mixes, sent, stock] = *mending_;
  const uint64_t columns = first.layer_bytes / first.width;
  SliceOrder order{
      .stream = stream,
      .slice = {.stream = stream->id,
                .extent = stream->extent(),
                .column = {first.layer_bytes, sent % columns * first.width, first.width}},
      .stock = stock,
      .batch = std::min<uint32_t>(mixes / columns - sent / columns, kBatchMax)};
  const uint64_t listings = kListingsOfASpan * stream->spans.size();
  const auto listed_by = [&, all = mixes](uint64_t mix) {
    return (mix * listings + all - 1) / all;
  };
  for (uint64_t index = listed_by(sent);
       index < listed_by(sent + 1) && order.slice.spans.size() < kListedSpansMax; ++index) {
    order.slice.spans.push_back(stream->spans[index % stream->spans.size()]->placed());
  }
  if (++sent == mixes) mending_.reset();
  return order;
}

}  // namespace weir
