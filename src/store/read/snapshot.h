// A source's history up to one boundary. Positions here are shown positions (holdings.h), and
// series ids are those of `catalog()`: the same on every replica unless there was a lineage break.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "span/header.h"
#include "store/common/catalog.h"
#include "store/common/range.h"

namespace weir {

struct Parting;     // store/common/parting.h
struct ShownBreak;  // store/common/lineage_break.h

// Bounds are inclusive.
struct Selection {
  std::vector<SeriesId> series;  // sorted; empty selects nothing
  int64_t from_ns = std::numeric_limits<int64_t>::min();
  int64_t to_ns = std::numeric_limits<int64_t>::max();
};

// Stands for consecutive final rows of one series that were not decoded.
struct RunSummary {
  SeriesId series = 0;
  int64_t first_ns = 0;
  int64_t last_ns = 0;
  uint64_t row_count = 0;
  BlockSummary values;
};

struct ScanOptions {
  bool positions = false;  // fill in Rows::position, which costs time
  // If set, a run of rows may come as a RunSummary when it returns true (say, because its times
  // lie in one bucket).
  std::function<bool(const RunSummary&)> summarizes;
  bool values = true;  // fill in Rows::type, bits and texts
  // With `positions`: rows that were written up to here may be left out.
  std::optional<Position> written_after;
};

// One row per series and time, with its last written value and without those deleted, in order of
// series, then time. Memory is bounded. For one thread at a time.
class Scan {
 public:
  virtual ~Scan() = default;

  // Replaces `rows` with the next few thousand. False at the end, and `rows` is then empty.
  // With ScanOptions::summarizes, also read `summaries()` after each true; `rows` may be empty.
  virtual Result<bool> next(Rows& rows) = 0;
  virtual const std::vector<RunSummary>& summaries() const = 0;
};

// Row i of `before` was replaced by row i of `after`, which has another value. Both have positions.
struct Corrections {
  Rows before;
  Rows after;
};

// In order of series, time and position. For one thread at a time.
class CorrectionScan {
 public:
  virtual ~CorrectionScan() = default;
  virtual Result<bool> next(Corrections& corrections) = 0;
};

// A read calls this for each block that it visits, whether or not that gives rows. An error ends
// it.
using Progress = std::function<Status()>;

// In place of the rule sets of a mark that release 0.3.0 gave after a rule had expired rows. No
// site can tell whether those rules were its own.
inline constexpr uint32_t kUnnamedRules = 0;

// What Snapshot::erasure was when a mark was taken.
struct MarkedErasure {
  uint64_t erasure = 0;
  bool of_earlier_release = false;  // 0.2.0 gave a mere hash, and 0.1.0 always 0
  bool is_of_this_site = false;     // of such a mark, by its user's word
  std::vector<uint32_t> rule_sets;  // as Snapshot::rule_sets, or just kUnnamedRules
};

struct PlausibleRows {
  Rows rows;
  // For each series that has later rows, which lead their writes by too much: the last one's time.
  std::map<SeriesId, int64_t> passed_over_ns;
};

class Snapshot;
using SnapshotPtr = std::shared_ptr<const Snapshot>;

// Gives some series other rows than their stored ones, as for a sensor that was renamed.
class RowOverlay {
 public:
  virtual ~RowOverlay() = default;
  // As those of Snapshot, but never with positions or summaries.
  virtual std::unique_ptr<Scan> scan(const Selection& selection) const = 0;
  virtual Result<Rows> newest(const Selection& selection) const = 0;
};

namespace storage {
struct SnapshotParts;
}

// Immutable and thread-safe; methods that return a Result read the disk. It keeps its span files
// from being removed, and so does a scan, which may outlive it. Damage gives `corrupt`, never rows.
class Snapshot {
 public:
  // A sample stamped later than this after it was written is from a device with a wrong clock.
  static constexpr Duration kClockLeadMax = 26h;

  explicit Snapshot(std::shared_ptr<const storage::SnapshotParts> parts, Progress progress = {})
      : parts_(std::move(parts)), progress_(std::move(progress)) {}

  // The same snapshot, for a reader that must show that it is alive, or may want to give up.
  Snapshot reporting_to(Progress progress) const { return Snapshot(parts_, std::move(progress)); }
  const Progress& progress() const { return progress_; }
  // The same snapshot, but `scan` and `newest` ask `overlay`, which must outlive it. Nothing else
  // here knows of its rows.
  Snapshot overlaid(const RowOverlay& overlay) const;
  const RowOverlay* overlay() const { return overlay_; }
  bool is_overlaid() const { return overlay_ != nullptr; }

  const std::string& source() const;
  uint64_t lineage() const;
  const Boundary& last() const;
  Position position() const { return last().position; }

  // The catalog goes on growing; this snapshot's series are the ids below `series_count`, but for
  // the `absent` ones (sorted), which only a store with a lineage break has.
  const Catalog& catalog() const;
  std::shared_ptr<const Catalog> shared_catalog() const;
  SeriesId series_count() const;
  std::span<const SeriesId> absent() const;
  bool has_series(SeriesId id) const;
  // Whether the ids are the plant's, and so the same on every replica. Once the store has a break
  // they are not, even as of an earlier position.
  bool has_plant_ids() const;
  // How many series the newest lineage had registered when the store gave this snapshot. Unlike
  // `series_count`, it is the same on every replica.
  SeriesId registered() const;

  // Says what retention has taken out (erasure_stamp.h), and is 0 until it has. Replicas may differ
  // in it.
  uint64_t erasure() const;
  // A hash of each retention setting that has rules and has taken rows out. Sorted.
  const std::vector<uint32_t>& rule_sets() const;
  // A read of the result is `refused` if it may reach a stored row that has expired by
  // a retention that is not confirmed. With `marked`, the reader wants the answers that it got
  // under that erasure. If that has changed, a read is also refused if it may reach a row that was
  // missing then, or has ever been erased, since such rows cannot say when they went.
  Result<SnapshotPtr> for_query(const std::optional<MarkedErasure>& marked) const;
  // Each read of the result that may reach an erased row fails as `lack` does, and names `remedy`.
  // The caller may know that none of the rows that matter is later than `through_ns`.
  Result<SnapshotPtr> guarded(Status lack, std::string remedy, int64_t through_ns) const;

  // What a reader saw at the last boundary at or before `position`. `refused` if `position` is
  // beyond this snapshot, or has expired.
  Result<SnapshotPtr> as_of(Position position) const;
  // The same, and without the series that came later, given what `registered` was there.
  Result<SnapshotPtr> rewound(Position position, SeriesId registered) const;

  std::unique_ptr<Scan> scan(const Selection& selection, ScanOptions options = {}) const;
  std::unique_ptr<CorrectionScan> corrections(const Selection& selection) const;

  // For each selected series that has any, its latest row in the time range: the value in force at
  // `to_ns`. By series, without positions. If `to_ns` is left open, a row that leads its write by
  // more than kClockLeadMax counts only in a series that has no other.
  Result<Rows> newest(const Selection& selection) const;
  // The same, with that rule whatever `to_ns` is (write_times.h).
  Result<PlausibleRows> newest_plausible(const Selection& selection) const;

  // In order of position. Every deletion is there, and lists those of `series` (sorted) that it
  // hit.
  std::vector<Deletion> deletions(const std::vector<SeriesId>& series) const;
  std::vector<AuditEvent> audit() const;
  std::vector<ShownBreak> breaks() const;

  // For each of `positions` (any order), the last boundary at or before it: a row's write time.
  // One that has expired comes back with only its position.
  Result<std::vector<Boundary>> boundaries_at(const std::vector<Position>& positions) const;

  // `landmarks` are of one history of `lineage`, in plant positions and any order.
  Result<Parting> parting_from(uint64_t lineage, std::vector<Landmark> landmarks) const;

  // For the rest of this module.
  const storage::SnapshotParts& parts() const { return *parts_; }

 private:
  Result<PlausibleRows> find_newest(const Selection& selection, bool plausible_first) const;

  std::shared_ptr<const storage::SnapshotParts> parts_;
  Progress progress_;
  const RowOverlay* overlay_ = nullptr;
};

// Up to `count` selections of consecutive series that together equal `selection`, for threads.
std::vector<Selection> split(const Selection& selection, size_t count);

}  // namespace weir
