// What a store has, in terms that can be sent to a peer or shown to a person.
//
// A *plant position* is an index in the log of one lineage; spans and boundaries carry these. A
// *shown position* counts on across lineage breaks, so it never goes backward. Until the first
// break the two are equal.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "span/header.h"

namespace weir {

// The plant positions (after, last].
struct Range {
  Position after;
  Position last;

  bool has(Position position) const { return after < position && position <= last; }
  bool covers(const Range& other) const { return after <= other.after && other.last <= last; }
  bool overlaps(const Range& other) const { return after < other.last && other.after < last; }
  auto operator<=>(const Range&) const = default;
};

inline Range range_of(const SpanHeader& header) {
  return {header.after.position, header.last.position};
}

struct Gap {
  Boundary after;
  Boundary last;

  bool operator==(const Gap&) const = default;
};

// What the receiver rule makes of a span.
enum class Verdict : uint8_t {
  discard,  // already here or on its way to the disk, expired, or too far ahead for the space
  apply,
  hold,  // beyond a gap
  fork,  // from another history
};

struct EraPosition {
  uint64_t era = 0;   // how many breaks come before its lineage
  Position position;  // a plant position

  bool operator==(const EraPosition&) const = default;
};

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

// A break as releases 0.1.0 and 0.2.0 stored it.
struct UnhashedBreak {
  Position old_last;
  uint64_t lineage = 0;
  Position new_after;
  int64_t wall_ns = 0;
  std::string actor;
  std::string reason;
  Position shared_through;
  uint64_t shared_era = 0;
  Position doubted_through;
  EraPosition election;

  LineageBreak upgraded() const {
    return {old_last, lineage,        new_after,  wall_ns,         actor,
            reason,   shared_through, shared_era, doubted_through, election};
  }
};

// What a history's landmarks say of where it parted from a store's.
struct Parting {
  Landmark shared;                // the last that both have, or none
  uint64_t era = 0;               // the first that has it, or else the lineage
  Position seal;                  // at or before it, where a sealed span begins
  std::optional<Landmark> apart;  // the first that the store does not have, although it would
  bool from_newest = false;       // one of those is missing from its newest lineage
  // Past `shared`, where a range begins that has expired or was given up.
  std::optional<Position> unseen_after;
  Boundary shared_boundary;  // `shared` with its times
  std::vector<Range> lost;   // the files past `shared` that the cold store has lost, as far as seen
};

// What is read of one lineage.
struct LineageExtent {
  uint64_t lineage = 0;
  std::vector<Epoch> epochs;  // that begin in it
  Position last;              // a plant position
};

// Of the first lineage that is not complete, which is nearly always the newest.
struct Holdings {
  uint64_t breaks = 0;            // how many the store knows of
  uint64_t era = 0;               // how many of them come before this lineage
  Position applied;               // plant position; all before it is here, or has expired
  std::vector<Range> held;        // the first few runs beyond `applied`, in order
  std::vector<Range> held_files;  // the same, of sealed spans alone
  std::vector<Range> damaged;     // the first few applied ranges that wait for a sound copy

  bool operator==(const Holdings&) const = default;
};

}  // namespace weir
