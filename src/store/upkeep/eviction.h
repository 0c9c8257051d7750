// The steps that take one file to the cold store, and that check and mend its object. All block.
//
// No replica waits for another's word. Each reads the object back in full, and only then writes its
// own stub. A crash at any step leaves the file, or a stub of a sound object, or both.
#pragma once

#include <set>

#include "base/object_store.h"
#include "store/disk/segment_folder.h"

namespace weir::storage {

// Publishes the stub that is to take the place of `file`. It names any object of `office` with the
// same rows. If there is none, the file is uploaded, or without `may_upload` it is `not_found`.
Result<Stored> evict(const Stored& file, SegmentFolder& folder, const std::string& office,
                     bool may_upload);

enum class ColdCheck : uint8_t { stub, ends, whole };

// `corrupt` if the stub's object is missing or damaged.
Status check_object(const Stored& stub, ColdCheck depth);

// A stub from before level 6 lacks its TimeMap. Gives a new one that has it, or else `stub`.
Stored with_time_map(const Stored& stub, SegmentFolder& folder);
// `unavailable` unless this is a store that the writer of `key` or `office` has confirmed. A share
// that is not mounted seems to have lost every object, and takes whatever it is given.
Status check_is_the_store_of(const std::string& key, ObjectStore& objects,
                             const std::string& office);
// Publishes a stub of another object in that one's place: one that was put back, or that a peer has
// thinned to one of `stages`. `not_found` if there is none.
Result<Stored> find_other_object(const Stored& stub, SegmentFolder& folder,
                                 const std::string& office, const std::set<uint64_t>& stages);
// Uploads `copy` for the stub's object, if it is sound and has the same rows.
Status put_back(const Stored& stub, const std::shared_ptr<const File>& copy,
                const std::string& office);

}  // namespace weir::storage
