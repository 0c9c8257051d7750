#include "link/format/manifest.h"

#include <algorithm>

namespace weir {

bool PacketLabel::well_formed() const {
  return span.range.after < span.range.last && span.kind <= SpanKind::sealed &&
         span.size_bytes <= kSpanBytesMax && span.data_shards >= 1 &&
         span.data_shards <= kDataShardsMax && span.shard_bytes >= 1 &&
         span.shard_bytes <= kShardBytesMax && span.stripes() <= kStripesMax &&
         stripe < span.stripes() && shard < kShardsMax;
}

bool Manifest::still_sends(Range gap) const {
  const Range older{gap.after, std::min(gap.last, sending_after)};
  return gap.after >= sending_after ||
         std::ranges::any_of(resending, [&](Range asked) { return asked.covers(older); });
}

}  // namespace weir
