#pragma once

#include "store/read/cover.h"

namespace weir::storage {

// Blocks. Writes the rollup of consecutive files of one era. Any `smaller` rollups of theirs spare
// it reading their rows.
Status make_rollup(std::vector<Piece> files, std::span<const RollupPtr> smaller, File& out,
                   Progress progress = {});

// What thinning does to a series' rollups in one file.
enum class RollupFate : uint8_t { as_before, kept, erased };

// Blocks. Of the series that `asked` picks, those that have rollups in the span's annex.
Result<std::vector<SeriesId>> series_in_annex(const Span& span,
                                              absl::FunctionRef<bool(SeriesId)> asked);

// Blocks. The annex that the file gets when it is thinned (kept_rollups.h).
Result<Annex> make_annex(const Stored& file,
                         absl::FunctionRef<RollupFate(const NamedSeries&)> fate_of);

}  // namespace weir::storage
