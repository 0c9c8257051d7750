#include "store/read/read_ahead.h"

#include "store/cold/cold_file.h"

namespace weir::storage {
namespace {

constexpr size_t kSeriesMax = 64;
// A whole window then takes a quarter of the cache.
constexpr uint64_t kRunBytesMax = uint64_t{1} << 20;

Status read_start(const SpanPtr& span, const BlockFilter& filter, ReadAhead::Part part) {
  const ColdReach only_what_is_read(0);
  SpanReader reader(span);
  reader.seek(filter);
  WEIR_ASSIGN(const BlockInfo* block, reader.next_block());
  if (block == nullptr || part == ReadAhead::Part::index) return ok();
  const uint64_t size = std::min(reader.wanted_until() - block->offset, kRunBytesMax);
  return span->read(block->offset, size).status();
}

}  // namespace

void ReadAhead::fetch(const Stored& stored, const Slice& slice, size_t choice, Part part) {
  if (!stored.cold->store() || !may_hold(stored.header(), slice) || is_ruled_out(stored, slice))
    return;
  const auto first = slice.lineage_ids.begin() + static_cast<ptrdiff_t>(choice);
  const auto count =
      static_cast<ptrdiff_t>(std::min(slice.lineage_ids.size() - choice, kSeriesMax));
  stored.cold->store()->read_ahead([span = stored.span, series = std::vector(first, first + count),
                                    from_ns = slice.from_ns, to_ns = slice.to_ns, part] {
    read_start(span, {series, from_ns, to_ns}, part).IgnoreError();  // the reader finds out
  });
}

}  // namespace weir::storage
