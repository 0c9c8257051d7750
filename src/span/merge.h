// Sealing and compaction: many adjacent spans become one, with no row lost.
#pragma once

#include <atomic>
#include <functional>
#include <span>

#include "span/encode.h"

namespace weir {

struct Annex;

struct MergeOptions {
  SpanKind kind = SpanKind::sealed;
  // Names a series of a row or a deletion that no input names; sealing live spans needs it. Called
  // on the merging thread, in rising order of id.
  std::function<Result<SeriesName>(SeriesId)> name_of;
  // Retention: the rows of a series for which this is true are left out.
  std::function<bool(SeriesId)> expired;
  // The merger remembers the times of those that are later than this (ahead.h).
  int64_t ahead_after_ns = std::numeric_limits<int64_t>::max();
  // Given some of the rows at a time, with their positions: the rising indexes of those to leave
  // out. Rows with one series, time and position must fare alike. Not together with `expired`.
  std::function<Result<std::vector<size_t>>(const Rows&)> left_out;
  // Once this is true, the merge soon fails with `unavailable`.
  const std::atomic<bool>* cancelled = nullptr;
  // For the merger (annex.h). Those of the inputs are left out.
  const Annex* annex = nullptr;
  // Lets large blocks pass without their values being decoded. The rows are then not
  // compared with their checksum, so the caller must `verify` the merger.
  bool copies_blocks = false;
};

// `inputs` are one or more spans of one lineage, each beginning where the one before ends
// (otherwise `invalid`). Writes the merger to the empty file `out`, without syncing it, and returns
// its header. Fails with `corrupt` unless the rows read match the inputs' row checksums.
//
// Holds about a block per input, plus the names and boundaries, however many rows there are.
Result<SpanHeader> merge_spans(std::span<const SpanPtr> inputs, const MergeOptions& options,
                               File& out);

// The same, into memory.
Result<SpanPtr> merge_spans(std::span<const SpanPtr> inputs, const MergeOptions& options);

// What the merger holds besides rows and names. Its header has the row checksum too.
Result<SpanContents> merged_contents(std::span<const SpanPtr> inputs, SpanKind kind);

}  // namespace weir
