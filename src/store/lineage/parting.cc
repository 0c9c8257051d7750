#include "store/lineage/parting.h"

#include <algorithm>

#include "store/common/parting.h"
#include "store/lineage/admitted_runs.h"
#include "store/lineage/history.h"

namespace weir {

using namespace storage;

Range storage::unseen_in(const SnapshotParts& parts, size_t era) {
  const Position floor = parts.eras[era].floor.position;
  if (era == 0) return {{}, floor};
  const LineageBreak& facts = parts.breaks[era - 1].facts;
  if (facts.admitted) return {facts.new_after, floor};
  return {facts.skips_a_gap() ? facts.old_last : std::min(facts.shared_through, facts.new_after),
          floor};
}

bool storage::continues_a_seam(const LineageBreak& facts) {
  return facts.seam && goes_on_past_a_gap(facts);
}

bool storage::is_admitted(const SnapshotParts& parts, size_t era) {
  return run_shown_by(era, facts_in(parts)) != nullptr;
}

const Piece* storage::piece_for(const SnapshotParts& parts, size_t era, Position position) {
  const EraView& view = parts.eras[era];
  if (position <= view.repeated || position > view.limit) return nullptr;
  const auto piece = piece_at(parts, era, position);
  const bool covers =
      piece != parts.pieces.end() && piece->era == era && piece->stored.range().after <= position;
  return covers ? &*piece : nullptr;
}

namespace {

Result<std::optional<Boundary>> find_in(const Stored& stored, const Landmark& landmark) {
  std::vector<Boundary> boundaries{stored.header().last};
  if (landmark.position != stored.range().last) {
    WEIR_ASSIGN(boundaries, all_boundaries(stored));
  }
  const auto found = std::ranges::find(boundaries, landmark, &Boundary::landmark);
  return found == boundaries.end() ? std::nullopt : std::optional(*found);
}

Position seal_at_or_before(const SnapshotParts& parts, size_t era, Position position) {
  for (size_t end = piece_at(parts, era, position + 1) - parts.pieces.begin(); end > 0; --end) {
    const Piece& piece = parts.pieces[end - 1];
    if (piece.era != era) break;
    if (piece.stored.header().closes_seal()) return piece.stored.range().last;
  }
  return parts.eras[era].floor.position;
}

}  // namespace

Result<Parting> Snapshot::parting_from(uint64_t lineage, std::vector<Landmark> landmarks) const {
  const SnapshotParts& parts = *parts_;
  std::vector<size_t> eras;
  std::vector<Range> unseen;
  for (size_t era = 0; era < parts.eras.size(); ++era) {
    if (parts.eras[era].lineage != lineage) continue;
    eras.push_back(era);
    if (const Range range = unseen_in(parts, era); range.after < range.last)
      unseen.push_back(range);
  }

  // Hashes run, so all before a shared boundary is shared too.
  Parting parting{.era = eras.empty() ? 0 : eras.front()};
  std::ranges::sort(landmarks, std::greater());
  for (const Landmark& landmark : landmarks) {
    std::optional<size_t> lacked_by;
    for (const size_t era : eras) {
      const Piece* piece = piece_for(parts, era, landmark.position);
      if (piece == nullptr) continue;
      Result<std::optional<Boundary>> found = find_in(piece->stored, landmark);
      // No peer has another copy of it.
      if (piece->stored.cold && absl::IsDataLoss(found.status())) {
        unseen.push_back(parting.lost.emplace_back(piece->stored.range()));
        continue;
      }
      WEIR_ASSIGN(const std::optional<Boundary> shared, std::move(found));
      if (!shared) {
        lacked_by = era;
        continue;
      }
      parting.shared = landmark;
      parting.shared_boundary = *shared;
      parting.era = era;
      parting.seal = seal_at_or_before(parts, era, landmark.position);
      break;
    }
    if (parting.shared == landmark) break;
    const auto hides = [&](Range range) {
      return range.covers({landmark.position - 1, landmark.position});
    };
    if (!lacked_by || std::ranges::any_of(unseen, hides)) continue;
    parting.apart = landmark;
    parting.from_newest |= *lacked_by + 1 == parts.eras.size();
  }
  std::erase_if(unseen, [&](Range range) { return range.last <= parting.shared.position; });
  if (!unseen.empty()) parting.unseen_after = std::ranges::min(unseen).after;
  return parting;
}

}  // namespace weir
