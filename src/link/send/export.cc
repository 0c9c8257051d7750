#include "link/send/export.h"

#include "base/wire.h"
#include "link/format/cut_span.h"
#include "link/format/resend_code.h"
#include "link/send/describe.h"
#include "link/send/live_feed.h"
#include "link/send/slicer.h"

namespace weir {
namespace {

constexpr uint64_t kExportFileBytes = 16 << 20;
// A slice with a proof takes as much of a file's head as this many terms.
constexpr size_t kLabelsOfASlice = 4;

}  // namespace

Result<Export> Export::prepare(const Store& store, std::vector<SigningKey> keys,
                               std::string_view code, std::vector<SpanPtr> stranded) {
  WEIR_ASSIGN(const Range asked, parse_resend_code(store.source(), store.lineage(), code));
  std::erase_if(stranded,
                [&](const SpanPtr& span) { return !range_of(span->header()).overlaps(asked); });
  const Result<Range> kept = range_asked(store, code);
  if (stranded.empty()) WEIR_TRY(kept.status());
  const Range range = kept.value_or(Range{});
  Export made;
  made.keys_ = std::move(keys);
  made.source_ = store.source();
  made.manifest_ = describe(store);
  made.manifest_.standing = Standing::exported;
  made.manifest_.session = checksum(wire::encode(range), store.lineage());
  made.spans_ = store.spans_after(range.after);
  std::erase_if(made.spans_,
                [&](const SpanPtr& span) { return span->header().after.position >= range.last; });
  // The session names the files, and another node's or history's export may go into the same
  // folder.
  if (!made.spans_.empty()) made.manifest_.session ^= made.spans_.back()->header().last.hash;
  for (const SpanPtr& span : stranded) {
    made.manifest_.session =
        checksum(wire::encode(range_of(span->header())), made.manifest_.session);
  }
  made.spans_.insert(made.spans_.begin(), stranded.begin(), stranded.end());
  return made;
}

Status Export::write(const std::function<Status(std::string_view piece)>& sink,
                     const std::function<void(Range)>& unreadable) const {
  Manifest manifest = manifest_;
  std::vector<Packet> packets;
  FileRoom room(kExportFileBytes);
  const auto flush = [&] {
    ++manifest.counter;
    for (const SharedBytes& piece : pack(source_, manifest, packets, keys_)) WEIR_TRY(sink(*piece));
    packets.clear();
    room = FileRoom(kExportFileBytes);
    return ok();
  };

  const auto add = [&](uint64_t cost_bytes, CutPackets made) -> Status {
    if (!made.failures.empty()) {
      unreadable(range_of(made.failures.front().first->header()));
      return made.failures.front().second;
    }
    while (!room.take(cost_bytes, kLabelsOfASlice)) WEIR_TRY(flush());
    packets.push_back(std::move(made.packets.front()));
    return ok();
  };

  Slicer slicer;
  uint64_t offset = 0;
  for (const SpanPtr& span : spans_) {
    if (span->header().kind == SpanKind::live) {
      const auto pieces = std::make_shared<CutSpan>(span, kShardBytesMax);
      for (ShardOrder order{pieces}; order.stripe < pieces->shape().stripes(); ++order.stripe) {
        WEIR_TRY(add(order.cost_bytes(), cut({order})));
      }
      continue;
    }
    // An even id says that all of the stream comes plain.
    const auto stream = std::make_shared<Stream>(Stream{
        static_cast<uint32_t>(manifest.session) * 2, {std::make_shared<StreamSpan>(span, offset)}});
    while (offset < stream->extent().to) {
      const SliceOrder order = SliceOrder::plain(stream, offset, kShardBytesMax);
      WEIR_TRY(add(order.cost_bytes(), slicer.cut({order}, 0)));
      offset = order.slice.extent.to;
    }
  }
  return flush();
}

}  // namespace weir
