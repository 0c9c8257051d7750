// What a Snapshot is made of.
#pragma once

#include <mutex>
#include <span>

#include "store/disk/stored.h"
#include "store/read/snapshot.h"

namespace weir::storage {

// See doubt.h.
struct Doubt {
  Position through;                  // a plant position
  Position parted;                   // the last shared boundary, as an earlier era shows it
  Position era_begins;               // a shown position
  std::optional<Position> election;  // LineageBreak::election, as a plant position
  Position elected;                  // and as shown
  // The earlier eras from `parted` on, and the stretch itself with all its rows.
  std::shared_ptr<const SnapshotParts> since;
  // If set: whether a retention rule has expired this series at `parted`, and so in the stretch.
  std::function<bool(SeriesId)> expired;
};

// One lineage, in its own plant positions.
struct EraView {
  uint64_t lineage = 0;
  uint64_t offset = 0;  // from plant positions to shown ones
  Boundary floor;
  Position repeated;  // rows and notes up to here are read from an earlier era instead
  Position limit;     // later rows and notes are not part of the snapshot
  std::shared_ptr<const IdMap> ids;
  std::shared_ptr<const SpanNotes> notes;
  std::optional<Doubt> doubt;  // of what follows `repeated`

  Position shown(Position position) const { return position + offset; }
  // The last position that is repeated or doubted.
  Position new_after() const { return doubt ? doubt->through : repeated; }
  // Of a position in the doubted stretch: whether an earlier lineage's election may have dropped
  // it.
  bool may_be_dropped(Position position) const {
    return doubt && doubt->election && position >= *doubt->election;
  }
};

struct Piece {
  Stored stored;
  size_t era = 0;
};

// Series that a retention rule has expired up to a shown position, and that files may still hold.
struct Lapse {
  Position through;
  std::function<bool(const SeriesView&)> expired;
};

// One sample, or none.
struct Sample {
  bool found = false;
  ValueType type = ValueType::float64;
  int64_t time_ns = 0;
  uint64_t bits = 0;
  std::string text;
};

// Each series' newest sample as earlier readers found it, so that the next one reads only the spans
// applied since. Shared by a store's snapshots, and replaced whenever rows may have gone.
struct NewestMemo {
  struct Entry {
    Position through;
    Sample sample;
  };

  std::mutex mutex;
  std::vector<Entry> by_series;
};

struct SnapshotParts {
  std::string source;
  uint64_t lineage = 0;
  Boundary last;
  std::shared_ptr<const Catalog> catalog;
  SeriesId series_count = 0;
  SeriesId registered = 0;
  bool has_plant_ids = true;
  std::vector<EraView> eras;
  std::vector<ShownBreak> breaks;  // one before each era but the first
  std::vector<Piece> pieces;       // in write order
  std::vector<Lapse> lapses;
  std::shared_ptr<NewestMemo> memo;             // may be null
  std::shared_ptr<std::atomic<bool>> was_read;  // tells the store that bundles are worth making
};

// Those that the snapshot reads from this era, in its plant positions and lineage ids.
std::span<const Deletion> deletions_in(const EraView& era);
// In shown positions and store ids. If `series` is given, each lists only those among them.
std::vector<Deletion> deletions_of(const SnapshotParts& parts, const std::vector<SeriesId>* series);

// These take and give sorted ids.
std::vector<SeriesId> lineage_ids_of(const EraView& era, std::span<const SeriesId> store_ids);
// The `ids` from the first of `others` to the last.
std::span<const SeriesId> within_bounds_of(std::span<const SeriesId> ids,
                                           std::span<const SeriesId> others);
std::vector<SeriesId> store_ids_in_both(const EraView& era, std::span<const SeriesId> lineage_ids,
                                        std::span<const SeriesId> other_lineage_ids);

// The first piece that is in `era` and ends at or after `plant_position`, or is in a later era.
std::vector<Piece>::const_iterator piece_at(const SnapshotParts& parts, size_t era,
                                            Position plant_position);

// The span's boundaries from `after` to `last`, in plant positions.
Result<std::vector<Boundary>> all_boundaries(const Stored& stored);

}  // namespace weir::storage
