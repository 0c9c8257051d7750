// The rows of recent spans, by series, for scans of a few series.
//
// A minute of one series lies in some thirty spans, in each within a block that it shares with
// thousands of others. Finding and decoding those blocks takes far longer than its rows do. Readers
// ask for the same series again and again, and a trend scans several times. So what they find is
// kept, under the span's `instance`. A span never changes, and nothing kept can go stale.
#pragma once

#include "base/lru_cache.h"
#include "span/reader.h"

namespace weir {

// Thread-safe.
class SeriesCache {
 public:
  using Blocks = std::shared_ptr<const std::vector<BlockInfo>>;

  explicit SeriesCache(size_t bytes_max) : pages_(bytes_max / 4), rows_(bytes_max / 4 * 3) {}

  // `read` gives the index page at that offset.
  Result<Blocks> page(const Span& span, uint64_t offset, absl::FunctionRef<Result<Blocks>()> read);
  // As SpanReader::decode. `decode_block` is that without a cache, and puts its rows into `rows`.
  Status decode(const Span& span, const BlockInfo& block, const Columns& columns, Rows& rows,
                absl::FunctionRef<Status()> decode_block);

 private:
  LruCache<std::pair<uint64_t, uint64_t>, const std::vector<BlockInfo>> pages_;
  LruCache<std::tuple<uint64_t, uint64_t, SeriesId>, const Rows> rows_;
};

// While one of these lives, the scans on its thread are short ones that others wait for. They use
// the cache, which long scans, merges and checks would only flood. And they fail where they would
// wait for the cold store.
class ShortReads {
 public:
  enum class Reach : uint8_t { disk, memory };

  explicit ShortReads(SeriesCache& cache, Reach reach = Reach::disk);
  ShortReads(const ShortReads&) = delete;
  ~ShortReads();

  // Whether a scan has wanted more than its reach. What it gave must then be thrown away.
  bool fell_short() const { return fell_short_; }

  // Null unless this thread has one.
  static SeriesCache* cache();
  // Call it before a read of a file. It is `unavailable` if this thread must stay in memory, as
  // one must that could not otherwise leave a hung disk.
  static Status check_disk_is_in_reach();
  // Whether that has failed, so that a failed read says nothing about its file.
  static bool has_refused();

 private:
  SeriesCache& cache_;
  const Reach reach_;
  bool fell_short_ = false;
  ShortReads* const before_;
};

}  // namespace weir
