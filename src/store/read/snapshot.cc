#include "store/read/snapshot.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/wall.h"
#include "span/delete_pattern.h"
#include "store/read/erased_rows.h"
#include "store/read/listed_series.h"

namespace weir {

using namespace storage;

namespace {

Boundary shown(const EraView& era, Boundary boundary) {
  boundary.position = era.shown(boundary.position);
  return boundary;
}

size_t era_at(const SnapshotParts& parts, Position position) {
  return std::ranges::upper_bound(parts.breaks, position, {}, &ShownBreak::position) -
         parts.breaks.begin();
}

SnapshotPtr with_guard(SnapshotParts parts, ErasedRows::Ptr guard) {
  parts.guard = std::move(guard);
  return std::make_shared<const Snapshot>(std::make_shared<SnapshotParts>(std::move(parts)));
}

// Reads a piece's boundaries only when a position lies inside it, and once for a run of these.
class BoundaryFinder {
 public:
  explicit BoundaryFinder(const SnapshotParts& parts) : parts_(parts) {}

  Result<Boundary> at_or_before(Position position) {
    const size_t era = era_at(parts_, position);
    const EraView& view = parts_.eras[era];
    const Position wanted = std::min(position - view.offset, view.limit);
    const auto piece = piece_at(parts_, era, wanted);
    if (piece == parts_.pieces.end() || piece->era != era ||
        wanted <= piece->stored.range().after) {
      if (wanted < view.floor.position) return refused("position {} has expired", position);
      return shown(view, view.floor);
    }
    if (wanted == piece->stored.range().last) return shown(view, piece->stored.header().last);
    if (loaded_ != &*piece) {
      WEIR_ASSIGN(boundaries_, all_boundaries(piece->stored));
      loaded_ = &*piece;
    }
    const Boundary& found =
        *--std::ranges::upper_bound(boundaries_, wanted, {}, &Boundary::position);
    // An era's start stays as it was shown before a file came that reaches back past it.
    return shown(view, found.position == view.floor.position ? view.floor : found);
  }

 private:
  const SnapshotParts& parts_;
  const Piece* loaded_ = nullptr;
  std::vector<Boundary> boundaries_;
};

}  // namespace

const std::string& Snapshot::source() const { return parts_->source; }
uint64_t Snapshot::lineage() const { return parts_->lineage; }
const Boundary& Snapshot::last() const { return parts_->last; }
const Catalog& Snapshot::catalog() const { return *parts_->catalog; }
std::shared_ptr<const Catalog> Snapshot::shared_catalog() const { return parts_->catalog; }
SeriesId Snapshot::series_count() const { return parts_->series_count; }
bool Snapshot::has_plant_ids() const { return parts_->has_plant_ids; }
SeriesId Snapshot::registered() const { return parts_->registered; }
std::vector<ShownBreak> Snapshot::breaks() const { return parts_->breaks; }

std::vector<Deletion> Snapshot::deletions(const std::vector<SeriesId>& series) const {
  return deletions_of(*parts_, series);
}

std::span<const SeriesId> Snapshot::absent() const {
  return parts_->absent ? *parts_->absent : std::span<const SeriesId>();
}

bool Snapshot::has_series(SeriesId id) const {
  return id < series_count() && !std::ranges::binary_search(absent(), id);
}

uint64_t Snapshot::erasure() const { return parts_->stamp.pack(); }
const std::vector<uint32_t>& Snapshot::rule_sets() const { return parts_->rule_sets_used; }

Result<SnapshotPtr> Snapshot::for_query(const std::optional<MarkedErasure>& marked) const {
  WEIR_ASSIGN(ErasedRows::Ptr guard, ErasedRows::for_query(*parts_, marked));
  return guard ? with_guard(*parts_, std::move(guard)) : std::make_shared<const Snapshot>(parts_);
}

Result<SnapshotPtr> Snapshot::guarded(Status lack, std::string remedy, int64_t through_ns) const {
  WEIR_ASSIGN(ErasedRows::Ptr guard,
              ErasedRows::of(*parts_, std::move(lack), std::move(remedy), through_ns));
  return with_guard(*parts_, std::move(guard));
}

Snapshot Snapshot::overlaid(const RowOverlay& overlay) const {
  Snapshot copy = *this;
  copy.overlay_ = &overlay;
  return copy;
}

Result<Rows> Snapshot::newest(const Selection& selection) const {
  if (is_overlaid()) return overlay_->newest(selection);
  const bool is_open_ended = selection.to_ns == std::numeric_limits<int64_t>::max();
  WEIR_ASSIGN(PlausibleRows found, find_newest(selection, is_open_ended));
  return std::move(found.rows);
}

Result<PlausibleRows> Snapshot::newest_plausible(const Selection& selection) const {
  return find_newest(selection, true);
}

Result<SnapshotPtr> Snapshot::as_of(Position position) const {
  if (position > last().position) {
    return refused("{} has not reached position {}", source(), position);
  }
  auto parts = std::make_shared<SnapshotParts>(*parts_);
  WEIR_ASSIGN(parts->last, BoundaryFinder(*parts_).at_or_before(position));
  const size_t era = era_at(*parts, position);
  parts->eras.resize(era + 1);
  parts->breaks.resize(era);
  const Position limit = parts->eras[era].limit = parts->last.position - parts->eras[era].offset;
  const auto first_later = std::ranges::lower_bound(
      parts->pieces, std::pair(era, limit), {},
      [](const Piece& piece) { return std::pair(piece.era, piece.stored.range().after); });
  parts->pieces.keep_first(first_later - parts->pieces.begin());
  parts->memo = nullptr;
  return std::make_shared<const Snapshot>(std::move(parts));
}

Result<SnapshotPtr> Snapshot::rewound(Position position, SeriesId registered) const {
  WEIR_ASSIGN(const SnapshotPtr earlier, as_of(position));
  auto parts = std::make_shared<SnapshotParts>(earlier->parts());
  parts->registered = registered;
  if (has_plant_ids()) {
    parts->series_count = std::min(series_count(), registered);
  } else {
    WEIR_TRY(list_earlier_series(*parts));
  }
  return std::make_shared<const Snapshot>(std::move(parts));
}

std::vector<AuditEvent> Snapshot::audit() const {
  std::vector<AuditEvent> events;
  for (const EraView& era : parts_->eras) {
    for (AuditEvent event : era.notes->audit) {
      if (event.position > era.limit) break;
      if (event.position <= era.repeated || is_pattern_event(event)) continue;
      if (era.stretch && std::ranges::count(era.stretch->retried_acts, event.position) > 0)
        continue;
      event.position = era.shown(event.position);
      events.push_back(std::move(event));
    }
  }
  return events;
}

Result<std::vector<Boundary>> Snapshot::boundaries_at(
    const std::vector<Position>& positions) const {
  std::vector<size_t> order(positions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return positions[index]; });
  std::vector<Boundary> boundaries(positions.size());
  BoundaryFinder finder(*parts_);
  for (const size_t index : order) {
    Result<Boundary> boundary = finder.at_or_before(positions[index]);
    if (absl::IsFailedPrecondition(boundary.status())) {
      boundary = Boundary{.position = positions[index]};
    }
    WEIR_ASSIGN(boundaries[index], std::move(boundary));
  }
  return boundaries;
}

std::vector<Selection> split(const Selection& selection, size_t count) {
  const std::vector<SeriesId>& series = selection.series;
  count = std::min(std::max<size_t>(count, 1), series.size());
  std::vector<Selection> parts;
  parts.reserve(count);
  for (size_t part = 0; part < count; ++part) {
    parts.push_back({{series.begin() + series.size() * part / count,
                      series.begin() + series.size() * (part + 1) / count},
                     selection.from_ns,
                     selection.to_ns});
  }
  return parts;
}

}  // namespace weir
