// Turns the body of a write request into a batch. Runs on the thread that received it.
#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "base/wall.h"
#include "plant/api/name_census.h"
#include "plant/api/series_finder.h"
#include "plant/log/batch.h"

namespace weir {

struct WriteOptions {
  std::string_view db;
  int64_t unit_ns = 1;
  int64_t now_ns = 0;
  // Lines that would take the plant past these are refused. Requests that are in flight together
  // do not see each other's new series, so the log checks again.
  uint64_t series_max = 1'000'000;
  uint64_t retired_series = 0;  // which do not count against that
  uint64_t name_bytes_max = kNameBytesMaxByDefault;
  NameCensus* census = nullptr;  // if set, keeps the last of the room from the largest measurement
  // The client would throw a refused request away. So it may pass the limits below that only save
  // memory, as far as one log entry holds it.
  bool cannot_split = false;
  // Gives no rows, and as many of the new series as one request may have.
  bool names_only = false;
  // Only tells whether the rest would fit once the new series are saved. Its batch is of no use.
  bool without_names = false;
};

// A request is saved whole, so each node holds all of it at once: several copies of its batch, and
// about 50 bytes a sample and 200 a string. These keep that within a node's memory.
inline constexpr uint64_t kRequestSamplesMax = 2'000'000;
inline constexpr uint64_t kRequestStringsMax = 250'000;  // distinct ones, and new series
inline constexpr uint64_t kRequestRowBytesMax = uint64_t{22} << 20;
inline constexpr uint64_t kRequestTextBytesMax = uint64_t{8} << 20;
// Of the series that one request may introduce. A short line can name many long series.
inline constexpr uint64_t kNewNameBytesMax = uint64_t{16} << 20;
// Of rows, strings and names together. No request may pass it.
inline constexpr uint64_t kBatchBytesMax =
    kRequestRowBytesMax + kRequestTextBytesMax + kNewNameBytesMax;

inline constexpr Duration kBackFillAge = 1h;

// Samples that are older than this make way for newer ones on the link.
inline constexpr Duration kBulkAge = 1min;

// Whether a sample that is written at `now_ns` is not of a back-fill's age.
inline bool is_live(int64_t time_ns, int64_t now_ns) {
  return time_ns >= add_saturating(now_ns, -kBackFillAge.count()) &&
         time_ns <= add_saturating(now_ns, kBackFillAge.count());
}

struct ParsedWrite {
  BatchWriter batch;  // the good lines
  uint64_t refused_lines = 0;
  std::string refusals;             // line and cause of the first few, as valid UTF-8
  uint64_t old_rows = 0;            // of the batch: those that are not live
  uint64_t bulk_rows = 0;           // those, and all that are over kBulkAge old
  bool meets_plants_limit = false;  // a line was refused by what this node knows of all series

  bool is_back_fill() const { return old_rows > batch.row_count() / 2; }
  bool is_bulk() const { return bulk_rows > batch.row_count() / 2; }
};

// Fails only if nothing of the request can be kept, for a reason other than its lines.
Result<ParsedWrite> parse_write(std::string_view body, const WriteOptions& options,
                                const Catalog& catalog, Spellings& spellings);

}  // namespace weir
