// The steps on single files that writing, restoring and verifying a backup share. All block.
#pragma once

#include "store/disk/segment_folder.h"

namespace weir::storage {

Status copy_bytes(const File& from, File& to);
// Its checksums, decoding no rows.
Status check_span_file(const std::shared_ptr<const File>& file);
// Durably, and checks the copy.
Status copy_span_file(const Stored& stored, SegmentFolder& to);

// The file that says how far a backup goes, so that the loss of its newest files shows.
inline constexpr const char* kExtentFileName = "extent";
// The start of the first era if the file is missing, as it is until a backup is complete.
Result<EraPosition> read_extent(FileSystem& fs, const std::string& folder);
Status write_extent(FileSystem& fs, const std::string& folder, EraPosition extent);

}  // namespace weir::storage
