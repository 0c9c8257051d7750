// What a Snapshot is made of.
#pragma once

#include <mutex>
#include <span>

#include "store/common/applied_notes.h"
#include "store/disk/ledger.h"
#include "store/read/erasure_stamp.h"
#include "store/read/piece_list.h"
#include "store/read/snapshot.h"

namespace weir::storage {

// Where an era's seam lies (lineage/seam.h). It holds for every position that the era has so far.
struct SeamPlace {
  Position shared;           // the seam follows this boundary
  Position parted;           // the same, as an earlier era shows it. The seam ranks there
  Position repeats_end;      // no later row can be one that an earlier history has too
  Position end{UINT64_MAX};  // a boundary, once the era has come that far
};

// What a reader must know of the stretch with which an era begins (lineage/stretch.h), in plant
// positions.
struct Stretch {
  // Whether a rule has expired a row of this series, by its store id, at this position.
  using Expired = std::function<bool(SeriesId, Position)>;

  // Whether an earlier lineage's election may have dropped what the era has at this position.
  bool may_be_dropped(Position position) const { return election && position >= *election; }
  // Where the earlier history goes on, if it has given up this position.
  std::optional<Position> resumed_after(Position position) const;

  Position through;
  // For a seam: what its own history had before it, but shows only after the parting. These shown
  // positions are of admitted runs, or of the seam's part before a gap. Each range begins an era.
  std::vector<Range> inherited;
  // These four are for a break without a seam.
  std::optional<Position> election;
  Position elected;                    // the election's shown position, at which such entries rank
  std::vector<Position> retried_acts;  // that an earlier lineage took again
  // What the earlier history has given up since the parting, each with the shown position at which
  // it goes on. A row from there cannot be looked up. It counts as a repeat if the earlier history
  // has written or deleted its sample since, and else takes the lost one's place.
  std::vector<std::pair<Range, Position>> given_up;
  // Blocks. Gives what to read in place of a span that begins before `through`, for a snapshot with
  // this EraView::limit: a copy that lacks the repeated and overruled rows.
  std::function<Result<Stored>(const Stored&, Position limit, const Progress&)> resolve;
  // These two block, and are set only for a seam.
  std::function<Result<SeamPlace>(const Progress&)> locate;
  std::function<Result<Expired>(const Progress&)> expired;
};

// One lineage, in its own plant positions.
struct EraView {
  uint64_t lineage = 0;
  uint64_t offset = 0;  // from plant positions to shown ones
  Boundary floor;
  Position repeated;  // rows and notes up to here are read from an earlier era instead
  Position limit;     // later rows and notes are not part of the snapshot
  std::shared_ptr<const IdMap> ids;
  std::shared_ptr<const IdMap> used_ids;  // these two as Era gives them
  std::shared_ptr<const std::vector<FirstUse>> first_uses;
  std::shared_ptr<const AppliedNotes> notes;
  std::shared_ptr<const std::vector<StampedAhead>> erased_ahead;  // of its expired spans
  std::shared_ptr<const std::vector<Boundary>> epoch_ends;        // the same
  std::optional<Stretch> stretch;                                 // of what follows `repeated`

  Position shown(Position position) const { return position + offset; }
};

// Series that a retention rule has expired up to a shown position, and that files may still hold.
struct Lapse {
  Position through;
  std::function<bool(const SeriesView&)> expired;
  std::function<bool(const SeriesView&)> keeps_rollups;  // may be null
};

// Rows that retention may have erased: those of some series, up to a time.
struct Erased {
  int64_t through_ns = 0;
  SeriesId series_end = 0;                         // later series had no rows by then
  std::function<bool(const SeriesView&)> expired;  // null for all
};

// A file whose expired rows are hidden but not yet erased, and that may have some stamped ahead.
struct HiddenAhead {
  Piece piece;
  int64_t after_ns = 0;
};

class ErasedRows;
struct Cover;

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
    int64_t passed_over_ns = INT64_MIN;  // the latest implausible row's time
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
  std::shared_ptr<const std::vector<SeriesId>> absent;  // null without a lineage break
  SeriesId registered = 0;
  bool has_plant_ids = true;
  std::vector<EraView> eras;
  std::vector<ShownBreak> breaks;  // one before each era but the first
  PieceList pieces;
  std::shared_ptr<const std::vector<Cover>> covers;  // its rollups (cover.h); may be null
  bool prefers_rollups = false;                      // even where raw rows are quicker
  std::vector<Lapse> lapses;
  std::vector<Erased> erased;
  std::vector<Erased> rolled_up;  // those whose rollups a rule keeps (kept_rollups.h)
  bool reads_kept_rollups = false;
  std::optional<SeriesId> reads_spare_rows_of;
  std::vector<HiddenAhead> hidden_ahead;
  uint64_t erasure = 0;  // a hash of where `erased` ends, which is all that a mark of 0.2.0 has
  ErasureStamp stamp;
  Position thinned_through;  // shown: the end of the last file that lacks rows
  Position revived_through;  // as in RetentionRecord
  bool has_had_rules = false;
  std::vector<Lapse> lifted;  // what settings with rules would hide that are not in force
  std::vector<uint32_t> rule_sets_used;   // as Snapshot::rule_sets
  std::vector<uint32_t> rule_sets_known;  // those, and all others that are on record
  // These three have each lapse with the stage that is in the name of a file that it has thinned.
  std::vector<std::pair<Lapse, uint64_t>> formerly_hidden;  // among `lapses`, by former settings
  std::vector<std::pair<Lapse, uint64_t>> due;  // by the setting in force, beyond its floors
  // What a retention that waits to be confirmed may have hidden before. Longest first.
  std::vector<std::pair<Lapse, uint64_t>> unconfirmed;
  std::vector<uint64_t> known_stages;           // of all settings that are on record
  std::shared_ptr<const ErasedRows> guard;      // see Snapshot::guarded
  std::shared_ptr<NewestMemo> memo;             // may be null
  std::shared_ptr<std::atomic<bool>> was_read;  // tells the store that bundles are worth making
};

// Those that the snapshot reads from this era, in its plant positions and lineage ids.
std::span<const AppliedDeletion> deletions_in(const EraView& era);
// In shown positions and store ids. Each lists those of `series` (sorted) that it covers.
std::vector<Deletion> deletions_of(const SnapshotParts& parts, const std::vector<SeriesId>& series,
                                   Position after = {});

// These take and give sorted ids.
std::vector<SeriesId> lineage_ids_of(const EraView& era, std::span<const SeriesId> store_ids);
// The `ids` from the first of `others` to the last.
std::span<const SeriesId> within_bounds_of(std::span<const SeriesId> ids,
                                           std::span<const SeriesId> others);
std::vector<SeriesId> store_ids_in_both(const EraView& era, std::span<const SeriesId> lineage_ids,
                                        std::span<const SeriesId> other_lineage_ids);

// The first piece that is in `era` and ends at or after `plant_position`, or is in a later era.
PieceList::Iterator piece_at(const SnapshotParts& parts, size_t era, Position plant_position);

// The latest time that a sound clock gives a sample written at `wall_ns`.
int64_t plausible_until(int64_t wall_ns);

// The span's boundaries from `after` to `last`, in plant positions.
Result<std::vector<Boundary>> all_boundaries(const Stored& stored);
// The first of them at or after `plant_position`, or else the last.
Result<Position> end_of_tick(const Stored& stored, Position plant_position);

}  // namespace weir::storage
