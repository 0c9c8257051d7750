// Breaks are nearly always added at the end. Giving up a gap in an earlier era puts one in the
// middle, which gives all later eras new numbers.
#pragma once

#include <span>

#include "base/file_system.h"
#include "store/common/lineage_break.h"
#include "store/common/range.h"

namespace weir::storage {

// Stays the same when a break is inserted before this one.
uint64_t id_of(const LineageBreak& facts);

// Whether `ruled` has all of `stored` in order, and others before the last of them.
bool has_inserted_breaks(std::span<const LineageBreak> stored, std::span<const LineageBreak> ruled);

// If so, gives the closed store in `folder` those breaks. Safe to repeat after a crash.
Status adopt_inserted_breaks(FileSystem& fs, const std::string& folder,
                             std::span<const LineageBreak> ruled);

}  // namespace weir::storage
