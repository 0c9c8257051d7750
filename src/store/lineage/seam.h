// The seam is the start of a new history, which cannot be proved to be later than what the earlier
// ones have after the parting. So it ranks at the parting, and reads go in this order:
//
//     the shared part, the seam, the rest of the earlier eras, the rest of the new history
//
// It follows the last boundary that is proved to be shared. It ends where the break says, or else
// 10 s after the first boundary that is proved to differ. Whether a position is in it depends on
// nothing that comes after that position, so no answer changes as the era grows.
#pragma once

#include <mutex>

#include "store/lineage/stretch.h"

namespace weir::storage {

// For the last era of `parts`, which `facts` began. Also sets how far that era is merely repeated.
// Reads no disk.
std::optional<Doubt> find_seam(SnapshotParts& parts, const LineageBreak& facts);

// Follows one era's boundaries to the end of its seam, and remembers how far it has come. Any
// thread may call.
class SeamFinder {
 public:
  // `parts` are as `find_seam` left them. Blocks on the disk.
  Result<SeamPlace> locate(const SnapshotParts& parts, const Doubt& doubt,
                           const Progress& progress);
  std::optional<Position> known_end() const;

 private:
  struct Walk;
  struct Found {
    SeamPlace place;
    Position seen;                     // the last boundary that was looked at
    std::optional<Duration> apart_at;  // the log time of the first that differs

    bool has_ended() const { return place.end != SeamPlace().end; }
  };

  mutable std::mutex mutex_;
  std::optional<Found> found_;
};

// Gives the rising indexes of the rows that are not to be read. They have the era's own ids and
// positions. Blocks on the disk.
using RowJudge = std::function<Result<std::vector<size_t>>(const Rows&)>;

// Both block on the disk.
Result<RowJudge> judge_of_seam(const SnapshotParts& parts, const Doubt& doubt,
                               const SeamPlace& place, Progress progress);
Result<Stretch::Expired> expired_in_seam(const SnapshotParts& parts, const Doubt& doubt,
                                         const SeamPlace& place);

}  // namespace weir::storage
