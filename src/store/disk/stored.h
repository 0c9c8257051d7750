// A span inside a store, and what is read from it on the way in so that applying it needs no disk.
#pragma once

#include "span/span.h"
#include "store/common/catalog.h"
#include "store/common/id_map.h"
#include "store/disk/span_file.h"

namespace weir::storage {

// A boundary, with the counts that go on from it.
struct Mark {
  Boundary boundary;
  uint64_t seals = 0;
  SeriesId series = 0;

  Position position() const { return boundary.position; }
  bool operator==(const Mark&) const = default;
};

inline Mark start_of(const SpanHeader& header) {
  return {header.after, header.seals_before, header.series_before};
}
inline Mark end_of(const SpanHeader& header) {
  return {header.last, header.seals_after, header.series_after};
}

class ColdFile;
class ColdStore;

struct Stored {
  SpanPtr span;
  std::shared_ptr<const SpanFile> file;  // null for a span in memory
  std::shared_ptr<const ColdFile> cold;  // if `file` is only a stub (cold/cold_file.h)

  const SpanHeader& header() const { return span->header(); }
  Range range() const { return range_of(header()); }
  uint64_t local_bytes() const;

  // Returns `failure`, and has the store check the file.
  Status blame(const Status& failure) const;
};

// These two leave `file` to the caller. The first blocks.
Result<Stored> open_span_or_stub(const std::shared_ptr<const File>& file,
                                 std::shared_ptr<ColdStore> store);
Stored open_stub(std::shared_ptr<const File> file, uint64_t stub_bytes, std::string key,
                 SpanOutline outline, std::shared_ptr<ColdStore> store);

struct Arrival {
  Stored stored;
  SpanNotes notes;
  std::vector<NamedSeries> names;  // those that the span registers, or names otherwise than known
  std::vector<SeriesId> unnamed;   // used by a live span, and registered in a skipped gap
  // The runs of ids, each from its first to its last, that it names just as they are presumed.
  std::vector<std::pair<SeriesId, SeriesId>> bears_out;
};

// What a store takes a lineage's ids to stand for.
struct KnownNames {
  const Catalog& catalog;
  const IdMap& ids;

  bool has(const NamedSeries& named) const;
};

// `known` is given only in a lineage that began past a skipped gap, where any span may use or name
// series that are not yet known. Reads the disk.
Result<Arrival> read_arrival(Stored stored, const KnownNames* known);

}  // namespace weir::storage
