#include "store/read/cover.h"

#include <ranges>

#include "span/annex.h"

namespace weir::storage {
namespace {

Status add_spare_rows(const SnapshotParts& parts, Cover& annex) {
  const EraView& era = parts.eras[annex.era];
  // The rows of a stretch are read only as far as the earlier history's rows allow.
  if (!parts.reads_spare_rows_of ||
      (era.stretch && annex.rollup->name().range.after < era.stretch->through)) {
    return ok();
  }
  const std::optional<SeriesId> id = era.ids->to_lineage(*parts.reads_spare_rows_of);
  if (!id) return ok();
  WEIR_ASSIGN(std::vector<SpareRows> all, spare_rows_of(*annex.rollup));
  for (SpareRows& spare : all) {
    if (!spare.times.contains(*id)) continue;
    annex.spare_rows = spare.span;
    annex.spare_times = std::move(spare.times[*id]);
  }
  return ok();
}

}  // namespace

RollupName name_of(std::span<const Piece> pieces) {
  const Boundary& last = pieces.back().stored.header().last;
  RollupName name{{pieces.front().stored.range().after, last.position}, last.hash};
  for (const Piece& piece : pieces) {
    name.row_checksum +=
        piece.stored.header().row_checksum - piece.stored.header().expired_checksum;
    if (has_annex(*piece.stored.span)) name.row_checksum += 1 + piece.stored.file->name().thinned;
  }
  return name;
}

std::shared_ptr<const std::vector<Cover>> find_covers(std::span<const Piece> pieces,
                                                      std::span<const RollupPtr> rollups) {
  const auto first_after = [&](size_t era, Position position) -> size_t {
    const auto end_of = [](const Piece& one) {
      return std::pair(one.era, one.stored.range().last);
    };
    return std::ranges::upper_bound(pieces, std::pair(era, position), {}, end_of) - pieces.begin();
  };
  std::vector<Cover> found;
  for (const RollupPtr& rollup : rollups | std::views::reverse) {
    const RollupName& name = rollup->name();
    for (size_t era = 0; !pieces.empty() && era <= pieces.back().era; ++era) {
      Cover cover{rollup, era, first_after(era, name.range.after),
                  first_after(era, name.range.last)};
      if (cover.begin >= cover.end || rollup->is_damaged()) continue;
      const auto own = pieces.subspan(cover.begin, cover.end - cover.begin);
      if (own.back().stored.header().last.hash != name.hash || name_of(own) != name) continue;
      for (const Piece& piece : own) {
        cover.min_time_ns = std::min(cover.min_time_ns, piece.stored.header().min_time_ns);
        cover.max_time_ns = std::max(cover.max_time_ns, piece.stored.header().max_time_ns);
        if (!has_annex(*piece.stored.span)) continue;
        cover.min_time_ns = INT64_MIN;
        cover.max_time_ns =
            std::max(cover.max_time_ns, plausible_until(piece.stored.header().last.wall_ns));
      }
      found.push_back(std::move(cover));
    }
  }
  std::ranges::stable_sort(found, {},
                           [](const Cover& one) { return std::pair(one.begin, ~one.end); });
  auto covers = std::make_shared<std::vector<Cover>>();
  for (Cover& cover : found) {
    if (covers->empty() || covers->back().end <= cover.begin) covers->push_back(std::move(cover));
  }
  return covers;
}

std::span<const Cover> covers_in(const SnapshotParts& parts, size_t begin, size_t end) {
  return {std::ranges::upper_bound(*parts.covers, begin, {}, &Cover::end),
          std::ranges::lower_bound(*parts.covers, end, {}, &Cover::begin)};
}

Range plainly_read(const EraView& era) {
  return {era.stretch ? std::max(era.repeated, era.stretch->through) : era.repeated, era.limit};
}

// A snapshot that was made from another may lack some of its pieces, or have them in another order.
std::vector<const Cover*> covers_of(const SnapshotParts& parts, int64_t from_ns, int64_t to_ns) {
  std::vector<const Cover*> found;
  if (!parts.covers) return found;
  for (const Cover& cover : *parts.covers) {
    if (cover.min_time_ns > to_ns || cover.max_time_ns < from_ns ||
        cover.end > parts.pieces.size() || cover.rollup->is_damaged()) {
      continue;
    }
    const Range range = cover.rollup->name().range;
    const Piece& first = parts.pieces[cover.begin];
    const Piece& last = parts.pieces[cover.end - 1];
    if (first.era == cover.era && last.era == cover.era &&
        range == Range{first.stored.range().after, last.stored.range().last} &&
        plainly_read(parts.eras[cover.era]).covers(range)) {
      found.push_back(&cover);
    }
  }
  return found;
}

RollupName annex_name_of(const SpanHeader& header) {
  return {range_of(header), header.last.hash, header.row_checksum};
}

Result<std::vector<Cover>> annexes_of(const SnapshotParts& parts,
                                      std::span<const Cover* const> covers, int64_t from_ns,
                                      int64_t to_ns) {
  std::vector<Cover> found;
  for (const size_t index : pieces_outside(parts, covers)) {
    const auto& [stored, era] = parts.pieces[index];
    if (!has_annex(*stored.span) || plausible_until(stored.header().last.wall_ns) < from_ns)
      continue;
    const Result<OpenAnnex> annex = open_annex(*stored.span);
    if (!annex.ok()) return stored.blame(annex.status());
    if (annex->note.min_time_ns > to_ns || annex->note.max_time_ns < from_ns) continue;
    found.push_back({std::make_shared<Rollup>(annex_name_of(stored.header()), annex->file, nullptr),
                     era, index, index, annex->note.min_time_ns, annex->note.max_time_ns});
    if (const Status read = add_spare_rows(parts, found.back()); !read.ok())
      return stored.blame(read);
  }
  return found;
}

std::vector<size_t> pieces_outside(const SnapshotParts& parts,
                                   std::span<const Cover* const> covers) {
  std::vector<size_t> indexes;
  size_t next = 0;
  for (const Cover* cover : covers) {
    while (next < cover->begin) indexes.push_back(next++);
    next = cover->end;
  }
  while (next < parts.pieces.size()) indexes.push_back(next++);
  return indexes;
}

Snapshot narrowed_to(const Snapshot& snapshot, const Selection& selection,
                     std::span<const Cover* const> left_out) {
  const PieceList& all = snapshot.parts().pieces;
  const auto pieces = std::make_shared<std::vector<Piece>>();
  for (const size_t index : pieces_outside(snapshot.parts(), left_out)) {
    const SpanHeader& header = all[index].stored.header();
    if (header.min_time_ns <= selection.to_ns && header.max_time_ns >= selection.from_ns)
      pieces->push_back(all[index]);
  }
  auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  parts->pieces = {pieces, {}};
  parts->covers = nullptr;
  return Snapshot(std::move(parts), snapshot.progress());
}

Snapshot with_rollups(const Snapshot& snapshot, bool are_used) {
  auto parts = std::make_shared<SnapshotParts>(snapshot.parts());
  if (!are_used) parts->covers = nullptr;
  parts->prefers_rollups = are_used;
  parts->memo = nullptr;
  return Snapshot(std::move(parts), snapshot.progress());
}

}  // namespace weir::storage
