// One series' summaries from all of a snapshot's rollups, in time order.
#pragma once

#include "store/read/cover.h"
#include "store/read/deletion_index.h"

namespace weir::storage {

struct ListedSummary {
  const Summary* summary = nullptr;
  const Track* track = nullptr;
  bool is_clean = true;  // as in series_fold.h, but for rows outside the rollups
  bool is_kept = false;  // its rows may be gone
  const Cover* cover = nullptr;
  const SpareTime* spare = nullptr;  // if it is kept, and spare rows are read in place of its own

  bool lacks_rows() const { return is_kept && spare == nullptr; }
};

class SummaryLister {
 public:
  // What the rollups' indexes tell of a series in the time range. These are guesses.
  struct Outlook {
    double rows = 0;
    double files = 0;       // that a scan would look into
    double summaries = 0;   // in its tracks, also outside that range
    bool has_kept = false;  // this is sure
  };

  // The arguments must outlive it.
  SummaryLister(const SnapshotParts& parts, const Selection& selection,
                std::span<const Cover* const> covers, const DeletionIndex& deletions);

  // These two block. `list` is of the series that was sought last, and valid until its next call.
  Result<Outlook> seek(SeriesId series);
  Result<std::span<const ListedSummary>> list();

 private:
  struct Source {
    const Cover* cover = nullptr;
    RollupReader reader;
    const RollupEntry* entry = nullptr;
    Track track;
  };

  bool is_in_range(const Summary& summary) const;
  double share_in_range(int64_t first_ns, int64_t last_ns) const;
  Status blame(const Cover& cover, const Status& failure) const;
  void find_overlaps();

  const SnapshotParts& parts_;
  const Selection& selection_;
  const DeletionIndex& deletions_;
  std::vector<Source> sources_;
  SeriesId series_ = 0;
  std::vector<ListedSummary> listed_;
};

}  // namespace weir::storage
