// Feeds a computation one series at a time: from rollups where they are the whole truth and it can
// use them, and from raw rows elsewhere.
//
// A summary is **clean** if it lies in the selection's time range, and no other summary, no row
// outside the rollups and no deletion falls within its times. It then stands for exactly the rows
// that a scan gives there.
#pragma once

#include "store/read/snapshot.h"
#include "store/rollup/summary.h"

namespace weir {

class SeriesFold {
 public:
  virtual ~SeriesFold() = default;

  // For every selected series, even one without rows: `begin`, its rows in time order, `end`.
  virtual void begin(SeriesId series) = 0;
  virtual Status add(const Rows& rows, size_t begin, size_t end) = 0;
  virtual Status end() = 0;

  // Whether `take` would do what adding the rows of this clean summary does. It is asked ahead of
  // time, after `begin`. Only if the summary `is_in_rhythm` are the samples before it those that it
  // was made after, and so only then do its kind and its hold say how long values last.
  virtual bool can_take(const Summary& /*summary*/, bool /*is_in_rhythm*/) const { return false; }
  virtual Status take(const Summary& /*summary*/) { return ok(); }
  // A fold that follows the polling period is told the last times of the summaries that it has
  // taken, as PollingPeriod::last_times_ns, before it gets rows again. So it is before `end`, if
  // they were the last of a rollup.
  virtual bool follows_rhythm() const { return false; }
  virtual void resume(std::span<const int64_t> /*last_times_ns*/) {}

  // These two are only for a snapshot that reads kept rollups (kept_rollups.h), where `resume` may
  // also get no times. The first says that the series has some. The second takes the place of rows
  // that were needed, and are gone.
  virtual void meet_kept_rollups() {}
  virtual Status lack(const Summary& /*hole*/) { return refused("those rows have expired"); }
};

// A rollup that cannot be read is done without.
Status fold_rows(const Snapshot& snapshot, const Selection& selection, SeriesFold& fold);

// Whether rollups have all but a few of the rows in these times.
bool is_mostly_rolled_up(const Snapshot& snapshot, int64_t from_ns, int64_t to_ns);

// How many rows all folds of this process were spared by summaries.
uint64_t rows_taken_from_rollups();

}  // namespace weir
