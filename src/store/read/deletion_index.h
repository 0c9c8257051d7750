// The deletions that a scan must heed, arranged so that their number hardly affects its cost.
//
// Deletions mostly repeat one set of series, such as a measurement's, with other times. All those
// of one set become one timeline, and each series points to the timelines of the sets that hold it.
// Deleting times 1 to 9 at position 20, and then 4 to 5 at position 30, gives the timeline
// {1, 3, 20}, {4, 5, 30}, {6, 9, 20}.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "store/read/snapshot_parts.h"

namespace weir::storage {

// Rows at these times are gone, unless they were written after `position`, a shown position.
struct DeletedRange {
  int64_t from_ns = 0;
  int64_t to_ns = 0;
  Position position;
  Position spares;  // or no later than this one, at which an era begins
};

// In order of time, without overlaps. All its ranges spare the same rows.
using Timeline = std::vector<DeletedRange>;

std::span<const DeletedRange> overlapping(std::span<const DeletedRange> timeline, int64_t from_ns,
                                          int64_t to_ns);

class DeletionIndex {
 public:
  // Rows that retention has expired count as deleted. Reads the disk if a seam may have a deletion.
  static Result<DeletionIndex> of_all(const SnapshotParts& parts, const Selection& selection,
                                      const Progress& progress);
  static DeletionIndex of_expired(const SnapshotParts& parts, const Selection& selection);

  DeletionIndex() = default;
  DeletionIndex(DeletionIndex&&) noexcept = default;
  DeletionIndex& operator=(DeletionIndex&&) noexcept = default;

  // All timelines in one, to rule a block out without looking at its series.
  const Timeline& of_any_series() const { return of_any_series_; }
  std::span<const Timeline* const> of(SeriesId store_id) const;
  // Of a series' rows at these times, which were written in this range of shown positions.
  enum class Hidden : uint8_t { none, perhaps, all };
  Hidden hidden(SeriesId store_id, int64_t from_ns, int64_t to_ns, Range written) const;

 private:
  // Gives the shown positions whose rows a deletion of one era hides. They begin alike for all.
  using Rank = std::function<Range(const AppliedDeletion&)>;

  static Result<std::vector<Rank>> ranks_in(const SnapshotParts& parts, size_t index,
                                            const Progress& progress);
  void add_era(const EraView& era, const Selection& selection, const Rank& rank);
  void add_forgotten(const SnapshotParts& parts, size_t era, const Selection& selection,
                     const Rank& rank);
  void finish(const SnapshotParts& parts, const Selection& selection);
  Timeline& add_timeline(std::span<const SeriesId> store_ids);

  std::deque<Timeline> timelines_;
  Timeline of_any_series_;
  absl::flat_hash_map<SeriesId, absl::InlinedVector<const Timeline*, 2>> by_series_;
};

}  // namespace weir::storage
