#include "store/lineage/stretch.h"

#include "span/thinned.h"

namespace weir::storage {

Position earlier_end(const SnapshotParts& parts) {
  Position end;
  for (const EraView& old : std::span(parts.eras).first(parts.eras.size() - 1)) {
    if (old.lineage == parts.eras.back().lineage) end = std::max(end, old.limit);
  }
  return end;
}

// An act closes its tick, so one that an earlier era has too is a shared boundary.
EraPosition last_shared(const SnapshotParts& parts, const LineageBreak& facts, Position through) {
  EraPosition shared{facts.shared_era, facts.shared_through};
  for (const AuditEvent& event : parts.eras.back().notes->audit) {
    if (event.position <= facts.shared_through || event.position > through) continue;
    for (size_t era = 0; era + 1 < parts.eras.size() && shared.position < event.position; ++era) {
      const EraView& old = parts.eras[era];
      if (old.repeated < event.position && event.position <= old.limit &&
          std::ranges::count(old.notes->audit, event) > 0) {
        shared = {era, event.position};
      }
    }
  }
  return shared;
}

bool is_compared(const SnapshotParts& parts, const Doubt& doubt, const Piece& piece) {
  const Range range = piece.stored.range();
  if (piece.era < doubt.era) return parts.eras[piece.era].shown(range.last) > doubt.parted;
  return piece.era == doubt.era && range.last > doubt.repeated &&
         range.after < doubt.stretch.through;
}

const Piece* first_piece_since(const SnapshotParts& parts, const Doubt& doubt) {
  auto first = std::ranges::partition_point(parts.pieces, [&](const Piece& piece) {
    return piece.era < doubt.era &&
           (parts.breaks[piece.era].position <= doubt.parted || !is_compared(parts, doubt, piece));
  });
  if (first != parts.pieces.end() && first->era == doubt.era) {
    first = piece_at(parts, doubt.era, doubt.repeated + 1);
  }
  return first != parts.pieces.end() && is_compared(parts, doubt, *first) ? &*first : nullptr;
}

// A backup does not say how far a former rule had come, but its files do.
Result<std::set<SeriesName>> erased_since(const SnapshotParts& parts, const Doubt& doubt) {
  LostSeries search;
  for (const Piece& piece : parts.pieces) {
    const Stored& stored = piece.stored;
    if (piece.era == doubt.era || stored.header().expired_checksum == 0) continue;
    if (!is_compared(parts, doubt, piece)) continue;
    const Status read = search.look_at(stored.span, [](const SeriesName&) { return true; });
    if (!read.ok()) return stored.blame(read);
  }
  return search.lost();
}

std::shared_ptr<SnapshotParts> with_pieces(const SnapshotParts& parts,
                                           const std::function<bool(const Piece&)>& is_kept) {
  std::vector<Piece> kept;
  std::ranges::copy_if(parts.pieces, std::back_inserter(kept), is_kept);
  auto copy = std::make_shared<SnapshotParts>(parts);
  copy->pieces = {std::make_shared<std::vector<Piece>>(), std::move(kept)};
  copy->was_read = std::make_shared<std::atomic<bool>>();
  copy->memo = nullptr;
  return copy;
}

bool covers(const Deletion& deletion, SampleId sample) {
  return deletion.from_ns <= sample.second && sample.second <= deletion.to_ns &&
         std::ranges::binary_search(deletion.series, sample.first);
}

}  // namespace weir::storage
