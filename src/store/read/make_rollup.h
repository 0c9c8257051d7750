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

// The history around a file. Without a snapshot, any of its rows may be needed, so all are spared.
struct Surroundings {
  SnapshotPtr snapshot;
  size_t era = 0;
};

// Blocks. Writes to the empty file `out` the annex that `file` gets when it is thinned
// (kept_rollups.h).
Result<Annex> make_annex(const Stored& file, const Surroundings& around,
                         absl::FunctionRef<RollupFate(const NamedSeries&)> fate_of, File& out);

}  // namespace weir::storage
