#include "store/lineage/conflicts.h"

#include "store/lineage/parting.h"
#include "store/lineage/stretch.h"

namespace weir {

using namespace storage;

namespace {

constexpr size_t kGroupSeries = 1024;

// Steps through a scan row by row.
class Cursor {
 public:
  Cursor(const Snapshot& snapshot, const Selection& selection)
      : scan_(snapshot.scan(selection, {.positions = true})) {}

  // The next sample, or none at the end.
  Result<std::optional<SampleId>> peek() {
    if (row_ == rows_.size() && !has_ended_) {
      row_ = 0;
      WEIR_ASSIGN(const bool more, scan_->next(rows_));
      has_ended_ = !more;
    }
    if (has_ended_) return std::nullopt;
    return SampleId(rows_.series[row_], rows_.time_ns[row_]);
  }

  // After `peek`: passes that sample if it is the next, and gives it with its position.
  std::pair<Sample, Position> take(SampleId id) {
    if (has_ended_ || SampleId(rows_.series[row_], rows_.time_ns[row_]) != id) return {};
    Sample sample{true, rows_.type[row_], id.second, rows_.bits[row_]};
    if (sample.type == ValueType::string) sample.text = rows_.texts[std::exchange(sample.bits, 0)];
    return {std::move(sample), rows_.position[row_++]};
  }

 private:
  std::unique_ptr<Scan> scan_;
  Rows rows_;
  size_t row_ = 0;
  bool has_ended_ = false;
};

bool are_alike(const Sample& one, const Sample& other) {
  return std::tie(one.found, one.type, one.bits, one.text) ==
         std::tie(other.found, other.type, other.bits, other.text);
}

struct Seam {
  size_t era = 0;
  SeamPlace place;
  Selection reach;  // the times of its spans' rows, and no series
  Stretch::Expired expired;
  bool has_later_runs = false;
};

bool is_of(const Seam& seam, const Piece& piece) {
  return piece.era == seam.era &&
         piece.stored.range().overlaps({seam.place.shared, seam.place.end});
}

void widen(Selection& selection, int64_t from_ns, int64_t to_ns) {
  selection.from_ns = std::min(selection.from_ns, from_ns);
  selection.to_ns = std::max(selection.to_ns, to_ns);
}

class Finder {
 public:
  Finder(const SnapshotParts& parts, const Progress& progress)
      : parts_(parts), progress_(progress) {}

  Status find_seams();
  bool has_seams() const { return !seams_.empty(); }
  // The part of `group` that a seam may have written or deleted.
  Selection narrow(const Selection& group) const;
  Status compare(const Selection& selection, absl::FunctionRef<Status(const Conflict&)> take);

 private:
  std::shared_ptr<SnapshotParts> since_the_partings() const;

  const SnapshotParts& parts_;
  const Progress& progress_;
  std::vector<Seam> seams_;
};

Status Finder::find_seams() {
  for (size_t era = 0; era < parts_.eras.size(); ++era) {
    const std::optional<Stretch>& stretch = parts_.eras[era].stretch;
    if (!stretch || !stretch->locate) continue;
    WEIR_ASSIGN(const SeamPlace place, stretch->locate(progress_));
    Seam& seam = seams_.emplace_back(era, place, Selection{{}, INT64_MAX, INT64_MIN});
    seam.place.end = std::min(place.end, parts_.eras[era].limit);
    for (auto piece = piece_at(parts_, era, place.shared + 1);
         piece != parts_.pieces.end() && is_of(seam, *piece); ++piece) {
      widen(seam.reach, piece->stored.header().min_time_ns, piece->stored.header().max_time_ns);
    }
  }
  return ok();
}

Selection Finder::narrow(const Selection& group) const {
  Selection narrowed{group.series, INT64_MAX, INT64_MIN};
  const auto add = [&](int64_t from_ns, int64_t to_ns) {
    if (from_ns > group.to_ns || to_ns < group.from_ns) return;
    widen(narrowed, std::max(from_ns, group.from_ns), std::min(to_ns, group.to_ns));
  };
  const std::vector<Deletion> deletions = deletions_of(parts_, group.series);
  for (const Seam& seam : seams_) {
    if (seam.reach.from_ns <= seam.reach.to_ns) add(seam.reach.from_ns, seam.reach.to_ns);
    for (const Deletion& deletion : deletions) {
      const EraView& era = parts_.eras[seam.era];
      if (!deletion.series.empty() && deletion.position > parts_.breaks[seam.era - 1].position &&
          deletion.position <= era.shown(seam.place.end)) {
        add(deletion.from_ns, deletion.to_ns);
      }
    }
  }
  return narrowed;
}

// What came before every parting is the same in both readings.
std::shared_ptr<SnapshotParts> Finder::since_the_partings() const {
  const Position first =
      std::ranges::min(seams_, {}, [](const Seam& seam) { return seam.place.parted; }).place.parted;
  std::shared_ptr<SnapshotParts> since = with_pieces(parts_, [&](const Piece& piece) {
    return parts_.eras[piece.era].shown(piece.stored.range().last) > first;
  });
  since->guard = nullptr;  // for the caller, who knows which samples it needs
  return since;
}

Status Finder::compare(const Selection& selection,
                       absl::FunctionRef<Status(const Conflict&)> take) {
  // The usual reading, and then two for each seam: with it ranked at its parting, and with it
  // last. An admitted run is not known to be later than a seam, so it settles none of its
  // conflicts.
  std::vector<Cursor> cursors;
  const std::shared_ptr<const SnapshotParts> usual = since_the_partings();
  cursors.emplace_back(Snapshot(usual, progress_), selection);
  for (Seam& seam : seams_) {
    if (!seam.expired) {
      WEIR_ASSIGN(seam.expired, parts_.eras[seam.era].stretch->expired(progress_));
    }
    auto other = std::make_shared<SnapshotParts>(*usual);
    for (size_t era = seam.era + 1; era < other->eras.size(); ++era) {
      if (!is_admitted(*other, era)) continue;
      other->eras[era].stretch.reset();
      other->eras[era].repeated = other->eras[era].limit;
      seam.has_later_runs = true;
    }
    if (seam.has_later_runs)
      cursors.emplace_back(Snapshot(std::make_shared<SnapshotParts>(*other), progress_), selection);
    other->eras[seam.era].stretch.reset();
    other->eras[seam.era].repeated = seam.place.shared;
    cursors.emplace_back(Snapshot(std::move(other), progress_), selection);
  }
  for (;;) {
    std::optional<SampleId> next;
    for (Cursor& cursor : cursors) {
      WEIR_ASSIGN(const std::optional<SampleId> id, cursor.peek());
      if (id && (!next || *id < *next)) next = id;
    }
    if (!next) return ok();
    const Sample shown = cursors.front().take(*next).first;
    auto cursor = std::next(cursors.begin());
    for (const Seam& seam : seams_) {
      const Sample winner = seam.has_later_runs ? (cursor++)->take(*next).first : shown;
      const auto [lost, position] = (cursor++)->take(*next);
      if (are_alike(winner, lost) || are_alike(shown, lost)) continue;
      if (lost.found && seam.expired(next->first, position - parts_.eras[seam.era].offset))
        continue;
      WEIR_TRY(
          take({next->first, next->second, shown, lost, parts_.breaks[seam.era - 1].position}));
    }
  }
}

}  // namespace

Status for_each_conflict(const Snapshot& snapshot, const Selection& selection,
                         const Progress& progress,
                         absl::FunctionRef<Status(const Conflict&)> take) {
  Finder finder(snapshot.parts(), progress);
  WEIR_TRY(finder.find_seams());
  if (!finder.has_seams()) return ok();
  for (const Selection& group : split(selection, 1 + selection.series.size() / kGroupSeries)) {
    const Selection narrowed = finder.narrow(group);
    if (narrowed.from_ns <= narrowed.to_ns) WEIR_TRY(finder.compare(narrowed, take));
  }
  return ok();
}

}  // namespace weir
