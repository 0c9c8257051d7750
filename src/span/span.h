// The one thing that is stored and shipped (docs/internals/formats/span.md). See encode.h and
// merge.h for making one, and reader.h for its rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/file_system.h"
#include "span/header.h"

namespace weir {

struct SpanLayout;
struct SpanOutline;

using NameVisitor = absl::FunctionRef<void(const NamedSeries&)>;
class Span;
using SpanPtr = std::shared_ptr<const Span>;

// Immutable and thread-safe. Over a file, only an outline of about 1 kB stays
// in memory. Every read checks a checksum, and any bytes at all give a value or an error:
// `corrupt`, or `too_new` for a later format.
class Span {
 public:
  static Result<SpanPtr> open(SharedBytes bytes);
  static Result<SpanPtr> open(std::shared_ptr<const File> file);
  // Reads nothing. If the file is not the one that was outlined, its reads fail their checksums.
  static SpanPtr open(std::shared_ptr<const File> file, SpanOutline outline);
  ~Span();

  const SpanOutline& outline() const { return *outline_; }
  const SpanHeader& header() const;
  uint32_t version() const;  // of its format

  // These are read and decoded on each call.
  Result<SpanNotes> notes() const;
  // Those strictly between `after` and `last`, in order.
  Result<std::vector<Boundary>> inner_boundaries() const;
  // Sorted by id. A live span names the series that it registers; a sealed span also those that
  // its rows use and, if a merge made it, those that its deletions list.
  Result<std::vector<NamedSeries>> names() const;
  // The same, one at a time and without allocating for each. It may fail after some have been
  // visited.
  Status for_each_name(NameVisitor visit) const;

  // The encoded form, for shipping. Its fingerprint is the checksum that vouches for every byte, so
  // two spans with the same one have the same bytes.
  uint64_t fingerprint() const;
  uint64_t size_bytes() const;
  Result<std::string> read(uint64_t offset, size_t size) const;
  // All of it; without a copy if the span was opened over bytes.
  Result<SharedBytes> bytes() const;

  // For the rest of this module.
  const SpanLayout& layout() const;                // as in the outline
  uint64_t instance() const { return instance_; }  // of no other span over a file in this process
  // Points into the span's own bytes, or else into `buffer`.
  Result<std::string_view> view(uint64_t offset, size_t size, std::string& buffer) const;

 private:
  explicit Span(std::shared_ptr<const File> file);
  Status load_trailer(uint64_t size_bytes);

  SharedBytes bytes_;
  std::shared_ptr<const File> file_;
  uint64_t instance_ = 0;
  std::unique_ptr<SpanOutline> outline_;
};

// Checks every stored checksum, decoding no rows: finds damage at the speed of the disk.
Status verify_bytes(const Span& span);

// Also decodes everything, and checks the order of the rows, the index, the summaries, the names
// and the row checksum against the header. Takes bounded memory.
Status verify(const Span& span);

}  // namespace weir
