#include "store/read/given_up_files.h"

#include "store/cold/cold_file.h"

namespace weir::storage {

bool is_given_up(std::span<const LineageBreak> breaks, const Stored& stored) {
  return stored.cold && std::ranges::any_of(breaks, [&](const LineageBreak& facts) {
           return facts.given_up.contains(stored.cold->object().key);
         });
}

// Without names it has no annex. Its checksums fit no rollup that was made with its rows.
Stored without_rows(Stored stub) {
  SpanOutline outline = stub.span->outline();
  SpanHeader& header = outline.layout.header;
  header.row_count = 0;
  header.row_checksum = header.expired_checksum;
  header.min_time_ns = INT64_MAX;
  header.max_time_ns = INT64_MIN;
  outline.layout.names = {};
  outline.layout.pages.clear();
  outline.chapters.clear();
  stub.span = Span::open(stub.cold, std::move(outline));
  return stub;
}

Snapshot always_without_given_up_files(const Snapshot& snapshot) {
  if (std::ranges::none_of(snapshot.parts().breaks, gives_up_files)) return snapshot;
  auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  for (ShownBreak& shown : parts->breaks) shown.facts.given_up.clear();
  return Snapshot(std::move(parts), snapshot.progress());
}

void need_files_again(std::span<const ShownBreak> breaks, SnapshotParts& parts) {
  if (std::ranges::none_of(breaks, gives_up_files)) return;
  const auto pieces =
      std::make_shared<std::vector<Piece>>(parts.pieces.begin(), parts.pieces.end());
  for (Piece& piece : *pieces) {
    for (const ShownBreak& shown : breaks) {
      if (piece.given_up && is_given_up({&shown.facts, 1}, piece.stored))
        piece.stored.span = std::exchange(piece.given_up, nullptr);
    }
  }
  parts.pieces = {pieces, {}};
  parts.covers = nullptr;
}

}  // namespace weir::storage
