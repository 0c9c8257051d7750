// The steps on single files that writing, restoring and verifying a backup share. All block.
#pragma once

#include "base/object_store.h"
#include "store/disk/segment_folder.h"

namespace weir::storage {

// Its checksums, decoding no rows.
Status check_span_file(const std::shared_ptr<const File>& file);
// Durably, and checks the copy.
Status copy_span_file(const Stored& stored, SegmentFolder& to);

// Differs once a rule has taken other rows out of a span, or has erased rollups that it had kept.
// That of adjacent spans is the sum of theirs. Reads nothing.
uint64_t erasure_of(const Stored& stored);

// The era's folder in that of a store with these breaks.
std::string era_folder_in(const std::string& folder, std::span<const LineageBreak> breaks,
                          size_t era);
Status write_breaks(FileSystem& fs, const std::string& folder,
                    std::span<const LineageBreak> breaks);

// Where a backup is put together before it takes the name `folder`.
std::string draft_of_backup(const std::string& folder);
// Durably.
Status rename_backup(FileSystem& fs, const std::string& from, const std::string& to);

inline bool is_before(const EraPosition& one, const EraPosition& other) {
  return std::pair(one.era, one.position) < std::pair(other.era, other.position);
}

// What a backup has, so that the loss of any file shows.
struct Extent {
  struct Run {
    uint64_t era = 0;
    Range range;

    bool operator==(const Run&) const = default;
  };

  struct PoolList {
    std::vector<std::string> names;

    bool operator==(const PoolList&) const = default;
  };

  EraPosition whole;      // nothing is missing up to here
  std::vector<Run> held;  // the files beyond a gap
  bool has_retention_file = false;
  std::optional<PoolList> pool;  // releases up to 0.4.0 kept none
  bool has_expired = false;      // it was set aside with nothing that a prune would have kept

  static constexpr size_t kPackedFields = 3;

  bool operator==(const Extent&) const = default;
};

inline constexpr const char* kExtentFileName = "extent";
// Empty if the file is missing, as it is until a backup is first complete.
Result<std::optional<Extent>> read_extent(FileSystem& fs, const std::string& folder);
// Sets `has_retention_file` by what is in the folder.
Status write_extent(FileSystem& fs, const std::string& folder, Extent extent);

}  // namespace weir::storage
