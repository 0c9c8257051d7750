// The directory as the board carries it. Its entries are those of directory_file.h: a whole
// directory, and then patches. The board's members, replicas and rulings are derived from it, in
// the same edit, so the two never differ.
#pragma once

#include "board/edit.h"
#include "board/tally.h"
#include "office/cluster/directory.h"

namespace weir::office {

// What this node brings to the founding: the directory of its settings, of a backup, or of a
// release without a board. Its seats give the first keepers: in such a release they had its last
// change.
board::Seed seed_of(const Directory& directory);

// The edit that makes `patch` on `last`, whose directory is `directory`. It is `unavailable` if the
// patch is for another version, or has a lineage break before a point that the board has reached.
// The directory goes whole once its patches outweigh it by `patch_bytes_max`.
Result<board::Edit> edit_of(Patch patch, const Directory& directory, const board::Board& last,
                            std::optional<uint64_t> patch_bytes_max);

// The edit that takes `last`, whose directory is `directory`, to the later directory `next`.
Result<board::Edit> edit_to(Directory next, const Directory& directory, const board::Board& last);

// `unavailable` if that patch of the planner's ends a move while the replicas that stay lack the
// board's point. The planner goes by reports, which are older than the tally.
Status check_moves(const Patch& patch, const Directory& directory, const board::Board& last,
                   const board::Tally& tally);

// Follows settled boards, at the cost of what is new in each.
class BoardDirectory {
 public:
  // True if the directory has changed. After an error it is as it was.
  Result<bool> follow(const board::Board& settled);
  // The same object for as long as this one lives.
  const Directory& get() const { return directory_; }

 private:
  std::vector<SharedBytes> entries_;
  Directory directory_;
};

}  // namespace weir::office
