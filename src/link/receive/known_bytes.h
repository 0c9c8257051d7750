// All that a receiver has of the spans that come in pieces: whole ones on the shelf, and growing
// ones. Blocks, and belongs to one lane.
//
// Other threads work on open files. A file that is dropped meanwhile has lost its name, so nothing
// that they do to it can reach a later file of the same span.
#pragma once

#include <set>

#include "link/receive/growing_span.h"
#include "link/receive/shelf.h"

namespace weir {

class KnownBytes {
 public:
  // The right to write to a growing span. No span is finished while another lease on it is out.
  struct Lease {
    SpanId span;
    uint64_t birth = 0;  // tells it from a span of that name which was begun later
    std::shared_ptr<File> file;
  };

  KnownBytes(FileSystem& fs, FolderShelf& shelf, std::string folder)
      : fs_(fs), shelf_(shelf), folder_(std::move(folder)) {}

  // Call it first.
  Status recover();

  bool has(const SpanId& span, ByteRange bytes) const;
  // Adds the known bytes of that span, as offsets in its stream.
  void add_to(ByteSet& known, const PlacedSpan& placed) const;
  // Of the file with the span's known bytes.
  std::optional<std::string> path_of(const SpanId& span) const;

  // Begins the span, if need be. Give each lease back.
  Result<Lease> lease(const SpanId& span);
  void give_back(const Lease& lease);
  // Null if the span has been dropped since.
  GrowingSpan* find(const Lease& lease);
  // `was_solved` says that the bytes rest on others, which may be wrong.
  Status note(const Lease& lease, const GrowingSpan::Written& written, bool was_solved);
  // All of the above, for bytes that came plain.
  Status write(const SpanId& span, uint64_t offset, std::string_view bytes, PartHasher& hasher);

  // The growing spans that have been written to since the last call.
  std::vector<SpanId> take_unsynced();
  // The kernel reports a lost write to one sync alone, so a replica that linked such a file would
  // trust it wrongly. Hence a file that is being synced, or whose sync has failed, is `in_doubt`.
  // The lease is only for `end_sync`, and holds up nothing.
  Result<Lease> begin_sync(const SpanId& span);
  void end_sync(const Lease& lease, const Status& synced);
  bool is_in_doubt(const SpanId& span) const { return spans_.at(span).doubts > 0; }
  std::string copy_path(const SpanId& span) const;

  // The oldest growing span that has all its bytes, and no lease out.
  std::optional<SpanId> next_complete() const;
  // Moves a finished one to the shelf, or else drops it.
  Status shelve(const SpanId& span, const Digest& digest, bool takes_the_copy = false);
  void drop(const SpanId& span);
  // Each says whether it has dropped any.
  bool retain(SpanFilter stays);
  bool drop_solved();
  bool drop_newest_after(const SpanId& span);

  const std::string& folder() const { return folder_; }
  size_t growing_spans() const { return spans_.size(); }
  uint64_t growing_bytes() const { return bytes_; }

 private:
  struct Growing {
    GrowingSpan span;
    uint64_t birth = 0;
    bool has_solved_bytes = false;
    size_t leases = 0;
    bool is_unsynced = true;
    size_t doubts = 0;
  };

  std::string growing_path(const SpanId& span) const;

  FileSystem& fs_;
  FolderShelf& shelf_;
  std::string folder_;
  std::map<SpanId, Growing> spans_;
  std::set<SpanId> complete_;
  uint64_t births_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace weir
