// Where a store goes on with another history of its source.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "store/common/range.h"

namespace weir {

// When the old history made its last write. What the new one saved before that is in its seam.
struct OldLastWrite {
  Duration log_time{};  // of the new history
  // Log time stands still before an election, so the stamps date what precedes the last one.
  Position last_election;
  int64_t wall_ns = 0;
  Position otherwise_through;  // SeamBounds::through, for a history that saved nothing before it

  bool follows(const Boundary& boundary) const {
    return boundary.log_time < log_time ||
           (boundary.position < last_election && boundary.wall_ns < wall_ns);
  }
  bool operator==(const OldLastWrite&) const = default;
};

// How far the seam of a new history may reach (lineage/seam.h).
struct SeamBounds {
  Position through;  // it ends with the tick that is open here, at the latest
  // The histories were written side by side, so it does not end sooner. `through` is a boundary.
  bool is_exact = false;
  std::optional<OldLastWrite> old_last_write;

  bool operator==(const SeamBounds&) const = default;
};

// Of an era that shows a run of spans which a ruling had left out. All of it is a seam.
struct AdmittedRun {
  SeriesId shared_series = 0;   // so many are numbered as in the era that it parted from
  bool is_of_followed = false;  // it lies in a range that the followed history had given up
  // The ends of the runs of its own history that come before it, and were admitted before it. It
  // overrules those wherever they parted, and may take the names of series from them.
  std::vector<Landmark> goes_on_from;

  bool operator==(const AdmittedRun&) const = default;
};

// An operator's decision to go on with another history of the source, or past a gap for good.
struct LineageBreak {
  static constexpr size_t kPackedFields = 12;

  Position old_last;     // the earlier lineage is read up to this plant position
  uint64_t lineage = 0;  // of the spans to take from now on; it may equal the earlier one
  Position new_after;    // 0, or the plant position after which a span begins
  int64_t wall_ns = 0;
  std::string actor;
  std::string reason;
  // A restored plant repeats what earlier lineages hold, at least up to this boundary. That part is
  // not read again, since it would undo their later corrections and deletions.
  Position shared_through;
  uint64_t shared_era = 0;  // the first that has that boundary
  // The two parted after it, and no later than the tick that was open here.
  Position doubted_through;
  // Only without a seam, and unless at 0: an earlier lineage had this election by then. It may have
  // dropped what the new one has from there on, so that overrules nothing written since.
  EraPosition election;
  // The earlier lineage's hash at `old_last`. 0 if it is empty, or if the break is from a release
  // that did not record it.
  uint64_t old_hash = 0;
  // How far the new history had come at the ruling. 0 past a gap, and from those releases.
  Duration log_time{};
  // Empty past a gap, and from releases up to 0.3.0, which compared values (lineage/doubt.h).
  std::optional<SeamBounds> seam;
  // A file that comes later may begin before `new_after`, while other replicas have taken live
  // spans from there on. So its earlier rows are not read. Releases up to 0.3.0 did read them.
  bool hides_earlier_rows = false;
  // An admission makes a break for each run, and a last one that goes on with `shared_era`.
  std::optional<AdmittedRun> admitted;
  bool resumes = false;

  Landmark old_end() const { return {old_last, old_hash}; }
  bool is_of_an_admission() const { return admitted || resumes; }
  // The new era shows only what follows this boundary.
  Position read_after() const {
    return hides_earlier_rows && new_after > shared_through ? new_after : shared_through;
  }
  // Up to here, what the new history has may not simply be read after the earlier ones.
  Position stretch_end() const { return seam ? seam->through : doubted_through; }
  bool skips_a_gap() const {
    return new_after > old_last && doubted_through == Position{} && !is_of_an_admission();
  }
  bool operator==(const LineageBreak&) const = default;
};

struct ShownBreak {
  Position position;  // later than every row before the break, and earlier than every row after
  LineageBreak facts;
};

}  // namespace weir
