#include "link/send/export.h"

#include "base/wire.h"
#include "link/format/cut_span.h"
#include "link/send/describe.h"
#include "link/send/live_feed.h"

namespace weir {
namespace {

constexpr uint64_t kExportFileBytes = 16 << 20;

}  // namespace

Result<Export> Export::prepare(const Store& store, std::vector<SigningKey> keys,
                               std::string_view code) {
  WEIR_ASSIGN(const Range range, range_asked(store, code));
  Export made;
  made.keys_ = std::move(keys);
  made.source_ = store.source();
  made.manifest_ = describe(store);
  made.manifest_.standing = Standing::exported;
  made.manifest_.session = checksum(wire::encode(range), store.lineage());
  made.spans_ = store.spans_after(range.after);
  std::erase_if(made.spans_,
                [&](const SpanPtr& span) { return span->header().after.position >= range.last; });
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

  for (const SpanPtr& span : spans_) {
    const auto cut_span = std::make_shared<CutSpan>(span, kShardBytesMax, 0);
    const SpanLabel& shape = cut_span->shape();
    for (uint32_t shard = 0; shard < shape.stripes() * shape.data_shards; ++shard) {
      while (!room.take(shape.shard_bytes + kLabelBytes)) WEIR_TRY(flush());
      CutPackets made = cut(
          std::vector{ShardOrder{cut_span, shard / shape.data_shards, shard % shape.data_shards}});
      if (!made.failures.empty()) {
        unreadable(shape.range);
        return made.failures.front().second;
      }
      packets.push_back(std::move(made.packets.front()));
    }
  }
  return flush();
}

}  // namespace weir
