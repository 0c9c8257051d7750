#include "store/read/deleted_samples.h"

#include <algorithm>

#include "span/rows.h"
#include "store/read/versions.h"

namespace weir::storage {
namespace {

using Place = std::pair<SeriesId, int64_t>;

// Walks the samples that one snapshot's writes and another's deletions leave.
class Survivors {
 public:
  static Result<std::unique_ptr<Survivors>> of(const Snapshot& written, const Snapshot& deleted,
                                               const Selection& selection,
                                               const Progress& progress) {
    WEIR_ASSIGN(DeletionIndex index, DeletionIndex::of_all(deleted.parts(), selection, progress));
    return std::make_unique<Survivors>(written.parts(), selection, std::move(index), progress);
  }

  Survivors(const SnapshotParts& parts, const Selection& selection, DeletionIndex deletions,
            const Progress& progress)
      : versions_(std::make_shared<SnapshotParts>(parts), selection, {.values = false},
                  std::move(deletions), progress) {}

  // Goes on to the first sample that `passes` does not pass over.
  Result<std::optional<Place>> skip(const auto& passes) {
    while (true) {
      for (; row_ < rows_.size(); ++row_) {
        if (const Place place(rows_.series[row_], rows_.time_ns[row_]); !passes(place))
          return place;
      }
      if (versions_.finished()) return std::nullopt;
      clear_rows(rows_);
      row_ = 0;
      std::vector<RunSummary> none;
      WEIR_TRY(versions_.fill(rows_, none));
    }
  }

 private:
  Versions versions_;
  Rows rows_;
  size_t row_ = 0;
};

constexpr auto kComesLater = [](const auto& a, const auto& b) { return a->next > b->next; };

}  // namespace

// Of one deletion. It reads nothing until the merge has reached it.
struct DeletedSamples::Stream {
  Selection selection;
  DeletedSample next;  // unless `is_found`, only a lower bound
  bool is_found = false;
  std::optional<Place> last;
  std::unique_ptr<Survivors> before;
  // These two are for a deletion that may lie in a seam. The seam's copy already lacks the writes
  // that it hides, and it spares what the earlier history wrote after the parting.
  std::unique_ptr<Survivors> a_tick_before;
  std::unique_ptr<Survivors> spared;

  Status open(const Snapshot& snapshot) {
    WEIR_ASSIGN(const SnapshotPtr with, snapshot.as_of(next.position));
    WEIR_ASSIGN(const SnapshotPtr without, with->as_of(next.position - 1));
    WEIR_ASSIGN(before, Survivors::of(*with, *without, selection, snapshot.progress()));
    const EraView& era = with->parts().eras.back();
    if (!era.stretch || without->position() >= era.shown(era.stretch->through)) return ok();
    WEIR_ASSIGN(a_tick_before, Survivors::of(*without, *without, selection, snapshot.progress()));
    WEIR_ASSIGN(spared, Survivors::of(*with, *with, selection, snapshot.progress()));
    return ok();
  }

  // False at the end.
  Result<bool> advance() {
    const auto is_past = [&](Place place) { return place <= last; };
    while (true) {
      WEIR_ASSIGN(std::optional<Place> found, before->skip(is_past));
      if (a_tick_before) {
        WEIR_ASSIGN(const std::optional<Place> other, a_tick_before->skip(is_past));
        if (other && (!found || other < found)) found = other;
      }
      if (!found) return false;
      last = found;
      std::optional<Place> kept;
      if (spared) {
        WEIR_ASSIGN(kept, spared->skip([&](Place place) { return place < last; }));
      }
      if (kept != last) break;
    }
    std::tie(next.series, next.time_ns) = *last;
    return is_found = true;
  }
};

DeletedSamples::DeletedSamples(Snapshot snapshot, Position since, const Selection& selection)
    : snapshot_(std::move(snapshot)) {
  for (Deletion& deletion : deletions_of(snapshot_.parts(), selection.series, since)) {
    Selection hit{std::move(deletion.series), std::max(deletion.from_ns, selection.from_ns),
                  std::min(deletion.to_ns, selection.to_ns)};
    if (hit.series.empty() || hit.from_ns > hit.to_ns) continue;
    const DeletedSample bound{hit.series.front(), hit.from_ns, deletion.position};
    heap_.push_back(std::make_unique<Stream>(std::move(hit), bound));
  }
  std::ranges::make_heap(heap_, kComesLater);
}

DeletedSamples::~DeletedSamples() = default;

Result<const DeletedSample*> DeletedSamples::peek() {
  while (!heap_.empty() && !heap_.front()->is_found) {
    std::ranges::pop_heap(heap_, kComesLater);
    Stream& stream = *heap_.back();
    if (!stream.before) WEIR_TRY(stream.open(snapshot_));
    WEIR_ASSIGN(const bool more, stream.advance());
    more ? void(std::ranges::push_heap(heap_, kComesLater)) : heap_.pop_back();
  }
  return heap_.empty() ? nullptr : &heap_.front()->next;
}

void DeletedSamples::pop() { heap_.front()->is_found = false; }

}  // namespace weir::storage
