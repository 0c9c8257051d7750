#include "link/send/window_feed.h"

#include <bit>
#include <ranges>

#include "base/wall.h"

namespace weir {
namespace {

constexpr Duration kRetryAfterMax = 10s;
constexpr int kSealsRemembered = 4;
// A run should hold whole spans, which the office can store as they come. But the longer it is, the
// longer a short outage may have to wait for its next one.
constexpr uint64_t kSpansInARun = 2;
constexpr uint64_t kLayersInARunMax = 8;
// The columns' order moves after this many rounds, or a link that fails once a round would always
// lose the same ones.
constexpr uint64_t kRoundsInOneOrder = 16;
// One in a few listings is of the youngest part of the window, which is what a short outage needs.
constexpr uint64_t kListingsForEachYoung = 4;
constexpr size_t kYoungPart = 8;
constexpr uint64_t kOffsetMax = uint64_t{1} << 59;

// The `present` length stays if it is nearly right, since a change makes the sweep repeat itself.
uint64_t run_bytes(const Stream& stream, uint64_t layer_bytes, uint64_t present) {
  const uint64_t wanted = kSpansInARun * stream.extent().size() / (stream.spans.size() + 1);
  const auto near = [&](uint64_t bytes) {
    return std::clamp(std::bit_floor(bytes), layer_bytes, kLayersInARunMax * layer_bytes);
  };
  return present == near(wanted / 3 * 4) || present == near(wanted / 4 * 3) ? present
                                                                            : near(wanted);
}

}  // namespace

WindowFeed::WindowFeed(const Plan& plan, const Cursor& cursor, double head_start)
    : plan_(plan),
      cursor_(cursor),
      sweep_(
          {{cursor.youngest,
            cursor.young,
            {cursor.swept, -add_saturating(cursor.youngest.owed_bytes, cursor.young.owed_bytes)}}},
          head_start) {}

// Empty if these spans do not fit the places that the stream has given out.
std::optional<Stream::Spans> WindowFeed::continued(const std::vector<SpanPtr>& window,
                                                   bool retries) const {
  const Position start = window.front()->header().after.position;
  auto known = stream_->spans.begin();
  Position after = cursor_.after;
  uint64_t offset = cursor_.offset;
  for (; known != stream_->spans.end() && (*known)->placed().span.range.last <= start; ++known) {
    after = (*known)->placed().span.range.last;
    offset = (*known)->extent().to;
  }
  if (cursor_.stream == 0 || after != start || offset > kOffsetMax) return std::nullopt;
  Stream::Spans spans;
  for (const SpanPtr& span : window) {
    std::shared_ptr<StreamSpan> own = known != stream_->spans.end() ? *known++ : nullptr;
    if (own && own->placed().span != id_of(*span)) return std::nullopt;
    if (!own || own->span() != span || (retries && own->failed())) {
      own = std::make_shared<StreamSpan>(span, offset);
    }
    offset = spans.emplace_back(std::move(own))->extent().to;
  }
  return spans;
}

void WindowFeed::take(const std::vector<SpanPtr>& window, Duration now) {
  const bool retries = now - retried_at_ >= std::min(plan_.turn, kRetryAfterMax);
  if (retries) retried_at_ = now;
  std::optional<Stream::Spans> spans =
      window.empty() ? Stream::Spans() : continued(window, retries);
  if (!spans) {
    // Senders of two diodes that begin with the same span give the stream the same id.
    cursor_.stream = checksum({}, window.front()->fingerprint() + cursor_.stream) | 1;
    cursor_.after = window.front()->header().after.position;
    cursor_.offset = 0;
    stream_ = std::make_shared<Stream>();
    stock_.reset();
    spans = continued(window, retries);
  }
  if (spans != stream_->spans) {
    stream_ = std::make_shared<Stream>(Stream{cursor_.stream, *std::move(spans)});
  }
}

void WindowFeed::expire(Position position) {
  count_as_flown(position);
  auto first = stream_->spans.begin();
  for (; first != stream_->spans.end(); ++first) {
    const PlacedSpan& placed = (*first)->placed();
    const bool stays = placed.span.range.last > position;
    cursor_.after = stays ? placed.span.range.after : placed.span.range.last;
    cursor_.offset = stays ? placed.offset : placed.extent().to;
    if (stays) break;
  }
  if (first != stream_->spans.begin()) {
    stream_ = std::make_shared<Stream>(Stream{stream_->id, {first, stream_->spans.end()}});
  }

  readable_from_ = 0;
  for (const auto& span : stream_->spans) {
    if (span->failed()) readable_from_ = span->extent().to;
  }
  const StreamColumn column = plan_.first_column(stream_->extent().size(), cursor_.layer_bytes);
  cursor_.run_bytes = run_bytes(*stream_, column.layer_bytes, cursor_.run_bytes);
  if (std::exchange(first_column_, column) == column && stock_) return;
  cursor_.layer_bytes = column.layer_bytes;
  stock_ = std::make_shared<MixStock>();
  stocked_columns_ = 0;
}

void WindowFeed::count_as_flown(Position position) {
  if (position <= cursor_.flown) return;
  cursor_.flown = position;
  cursor_.flying_bytes = 0;
}

Stream::Spans::const_iterator WindowFeed::first_unflown() const {
  return std::ranges::partition_point(stream_->spans, [&](const auto& span) {
    return span->placed().span.range.last <= cursor_.flown;
  });
}

ByteRange WindowFeed::flown_extent() const {
  const auto unflown = first_unflown();
  const ByteRange all = stream_->extent();
  return {all.from, unflown == stream_->spans.end() ? all.to : (*unflown)->extent().from};
}

uint64_t WindowFeed::bytes_within(Duration outage, const Age& age) const {
  const auto first = std::ranges::partition_point(stream_->spans, [&](const auto& span) {
    return age(span->span()->header().last.log_time) > outage;
  });
  return first == stream_->spans.end() ? 0 : stream_->extent().to - (*first)->extent().from;
}

SealedDemand WindowFeed::demand(Duration now, const Age& age) const {
  const Stream::Spans& spans = stream_->spans;
  if (spans.empty()) return {.column = first_column_};
  const ByteRange all = stream_->extent();
  const Duration interval = plan_.budget.seal_interval();
  // The span that is being written does not count, so that a rate does not jump with each seal.
  const Duration end = std::max(spans.back()->span()->header().last.log_time, now - interval);
  const auto bytes_per_s_since = [&](const StreamSpan& first) {
    const Duration time = std::max(end - first.span()->header().after.log_time, interval);
    return static_cast<double>(all.to - first.extent().from) / to_seconds(time);
  };
  const auto recent = std::ranges::partition_point(spans, [&](const auto& span) {
    return span->span()->header().last.log_time <= end - kSealsRemembered * interval;
  });
  return {.bytes = static_cast<double>(all.size()),
          .spans = static_cast<double>(spans.size()),
          .core_bytes = static_cast<double>(bytes_within(plan_.window(1), age)),
          .outage_bytes = static_cast<double>(bytes_within(plan_.budget.outage, age)),
          .unflown_bytes = static_cast<double>(all.to - flown_extent().to),
          .new_bytes_per_s = recent == spans.end() ? 0 : bytes_per_s_since(**recent),
          .usual_bytes_per_s = bytes_per_s_since(*spans.front()),
          .history = now - spans.front()->span()->header().last.log_time + interval,
          .column = first_column_};
}

void WindowFeed::set_pace(const SealedPace& pace, const Age& age) {
  pace_ = pace;
  sweep_from_ = stream_->extent().to - bytes_within(pace.sweep_reach, age);
}

std::optional<SliceOrder> WindowFeed::pay_for(std::optional<SliceOrder> order) {
  order ? credit_.spend(order->cost_bytes()) : void(credit_ = {});
  return order;
}

std::optional<SliceOrder> WindowFeed::next(bool may_mix) {
  std::optional<SliceOrder> order = flight_due_ >= 0 ? fly() : std::nullopt;
  const double flown = order ? 1 : 0;
  if (!order) order = repeat(may_mix);
  if (!order) return next_of_first_flight();
  flight_due_ += (pace_.first_flight_share - flown) * static_cast<double>(order->cost_bytes());
  flight_due_ = std::min<double>(flight_due_, 2 * order->cost_bytes());
  return pay_for(std::move(order));
}

std::optional<SliceOrder> WindowFeed::fly() {
  const auto span = first_unflown();
  if (span == stream_->spans.end()) return std::nullopt;
  const PlacedSpan& placed = (*span)->placed();
  const uint64_t offset = placed.offset + cursor_.flying_bytes % placed.span.size_bytes;
  SliceOrder order = SliceOrder::plain(stream_, offset, first_column_.width);
  cursor_.flying_bytes = order.slice.extent.to - placed.offset;
  if (cursor_.flying_bytes == placed.span.size_bytes) count_as_flown(placed.span.range.last);
  return order;
}

std::optional<SliceOrder> WindowFeed::repeat(bool may_mix) {
  const ByteRange flown = flown_extent();
  if (flown.empty()) return std::nullopt;
  // Mixes cannot reach past a damaged span, so the sweep must then bring all that is older.
  const ByteRange mixed = flown.within({readable_from_, flown.to});
  const ByteRange swept = mixed == flown ? flown.within({sweep_from_, flown.to}) : flown;
  const double share = mixed == flown ? pace_.mix_share : pace_.mix_share / 4;
  const bool mixes = may_mix && !mixed.empty() && (mix_due_ >= 0 || swept.empty());
  SliceOrder order = mixes ? mix(mixed) : sweep(swept.empty() ? flown : swept, share);
  mix_due_ += (share - (mixes ? 1 : 0)) * order.slice.size_bytes();
  mix_due_ = std::clamp<double>(mix_due_, -1.0 * first_column_.width, first_column_.layer_bytes);
  return order;
}

SliceOrder WindowFeed::sweep(ByteRange bytes, double mix_share) {
  const ByteRange next =
      sweep_.next({bytes, first_column_.layer_bytes, cursor_.run_bytes, mix_share});
  SliceOrder order = SliceOrder::plain(stream_, next.from, first_column_.width);
  order.slice.extent = order.slice.extent.within(next);
  if (readable_from_ == 0) order = with_riders(std::move(order));
  sweep_.sent_until(next.from + order.slice.size_bytes());
  const auto [youngest, young, old] = sweep_.places();
  cursor_.youngest = youngest;
  cursor_.young = young;
  cursor_.swept = old.offset;
  return order;
}

std::optional<SweepPhase> WindowFeed::phase() const {
  const std::optional<SweepPhase::Parts> parts = sweep_.phase();
  if (!parts || pace_.mix_share == 1) return std::nullopt;
  return SweepPhase{*parts, cursor_.stream, cursor_.layer_bytes, cursor_.run_bytes};
}

// A thin mix of the whole shard that `plain` begins, if any riders are due.
SliceOrder WindowFeed::with_riders(SliceOrder plain) {
  const uint64_t offset = plain.slice.extent.from;
  const auto& [layer_bytes, start, width] = first_column_;
  const uint64_t layer = offset / layer_bytes;
  if (offset % width != 0) return plain;
  const StreamColumn column{layer_bytes, offset % layer_bytes, width};
  Slice slice{.stream = stream_->id,
              .extent = flown_extent(),
              .column = column,
              .layers = sweep_.riders_in(column)};
  slice.layers.insert(slice.layers.begin(), layer);
  for (const auto& span : stream_->spans_in(column.shard(layer))) {
    if (span->extent().from >= offset) slice.spans.push_back(span->placed());
  }
  if (slice.layers.size() == 1 || !slice.well_formed()) return plain;
  return {stream_, std::move(slice)};
}

SliceOrder WindowFeed::mix(ByteRange bytes) {
  StreamColumn column = first_column_;
  const uint64_t columns = column.layer_bytes / column.width;
  const uint64_t shift = checksum({}, cursor_.mixed_bytes / column.layer_bytes / kRoundsInOneOrder);
  column.start = (cursor_.mixed_bytes / column.width + shift) % columns * column.width;
  cursor_.mixed_bytes += column.width;
  // The first batches are of all sizes, so that the columns run out at different times.
  const uint32_t batch =
      stocked_columns_ < columns ? 1 + stocked_columns_++ % pace_.batch : pace_.batch;
  SliceOrder order{stream_, {stream_->id, bytes, column}, stock_, batch};

  const auto spans = stream_->spans_in(bytes);
  // The listings' pace wavers with the order, for the same reason.
  const double haste = 0.5 + static_cast<double>(shift >> 56) / 255;
  listing_due_ = std::min<double>(listing_due_ + haste * pace_.listings_per_mix, kListedSpansMax);
  for (; listing_due_ >= 1; listing_due_ -= 1) {
    const bool is_young = ++listings_ % kListingsForEachYoung == 0;
    const auto among = is_young ? spans.last(spans.size() / kYoungPart + 1) : spans;
    uint64_t& next = is_young ? cursor_.listed_young : cursor_.listed;
    if (next < among.front()->extent().from || next >= bytes.to)
      next = among.front()->extent().from;
    const PlacedSpan& placed = stream_->spans_in({next, next + 1}).front()->placed();
    next = order.slice.spans.emplace_back(placed).extent().to;
  }
  return order;
}

}  // namespace weir
