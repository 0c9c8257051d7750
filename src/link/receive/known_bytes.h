// All that a receiver has of the spans that come as slices: whole ones on the shelf, and growing
// ones. Blocks, and belongs to one lane, but `growing` may be called by its helper threads.
#pragma once

#include <set>

#include "link/receive/growing_span.h"
#include "link/receive/shelf.h"

namespace weir {

class KnownBytes {
 public:
  KnownBytes(FileSystem& fs, SpanShelf& shelf, std::string folder)
      : fs_(fs), shelf_(shelf), folder_(std::move(folder)) {}

  // Call it first.
  Status recover();

  bool has(const SpanId& span, ByteRange bytes) const;
  // Adds the known bytes of that span, as offsets in its stream.
  void add_to(ByteSet& known, const PlacedSpan& placed) const;
  // Of the file with the span's known bytes.
  std::optional<std::string> path_of(const SpanId& span) const;

  // Begins the span, if need be.
  GrowingSpan& grow(const SpanId& span);
  const GrowingSpan& growing(const SpanId& span) const { return spans_.at(span).file; }
  // `was_solved` says that the bytes rest on others, which may be wrong.
  Status note(const SpanId& span, const GrowingSpan::Receipt& receipt, bool was_solved);

  // The growing spans that have all their bytes, oldest first.
  const std::set<SpanId>& complete() const { return complete_; }
  // Moves a finished one to the shelf, or else drops it.
  Status shelve(const SpanId& span);
  void drop(const SpanId& span);
  // Each says whether it has dropped any.
  bool retain(SpanFilter stays);
  bool drop_solved();
  bool drop_newest_after(const SpanId& span);

  size_t growing_spans() const { return spans_.size(); }
  uint64_t growing_bytes() const { return bytes_; }

 private:
  struct Growing {
    GrowingSpan file;
    bool has_solved_bytes = false;
  };

  FileSystem& fs_;
  SpanShelf& shelf_;
  std::string folder_;
  std::map<SpanId, Growing> spans_;
  std::set<SpanId> complete_;
  uint64_t bytes_ = 0;
};

}  // namespace weir
