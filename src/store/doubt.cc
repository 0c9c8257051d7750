#include "store/doubt.h"

#include <algorithm>
#include <map>

namespace weir::storage {
namespace {

// Indexes of rows, by store id and time.
using Samples = std::multimap<std::pair<SeriesId, int64_t>, size_t>;

Selection selection_of(const Samples& samples) {
  Selection selection{.from_ns = samples.begin()->first.second,
                      .to_ns = samples.begin()->first.second};
  for (const auto& [sample, row] : samples) {
    const auto [series, time_ns] = sample;
    if (selection.series.empty() || selection.series.back() != series) {
      selection.series.push_back(series);
    }
    selection.from_ns = std::min(selection.from_ns, time_ns);
    selection.to_ns = std::max(selection.to_ns, time_ns);
  }
  return selection;
}

bool erases(const Deletion& deletion, SeriesId series, int64_t time_ns) {
  return deletion.from_ns <= time_ns && time_ns <= deletion.to_ns &&
         std::ranges::binary_search(deletion.series, series);
}

// The stretch's own deletions rank at the parting, so no other reader applies them to its rows.
bool is_erased_in_stretch(const EraView& era, const Rows& rows, size_t row) {
  return std::ranges::any_of(era.notes->deletions, [&](const Deletion& deletion) {
    return era.doubts(deletion.position) && era.shown(deletion.position) >= rows.position[row] &&
           erases(deletion, rows.series[row], rows.time_ns[row]);
  });
}

Status find_rewritten(const Doubt& doubt, const Samples& samples, std::vector<size_t>& found) {
  const std::unique_ptr<Scan> scan =
      Snapshot(doubt.since).scan(selection_of(samples), {.positions = true, .values = false});
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, scan->next(rows));
    if (!more) return ok();
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows.position[row] <= doubt.parted) continue;
      const auto [begin, end] = samples.equal_range({rows.series[row], rows.time_ns[row]});
      for (auto same = begin; same != end; ++same) found.push_back(same->second);
    }
  }
}

}  // namespace

void add_doubt(EraView& era, const LineageBreak& facts, const SnapshotParts& earlier) {
  if (facts.doubted_through == Position{}) return;
  // The earlier lineage went on with an election, which closed the last tick of shared rows.
  const Position election = facts.shared_through + 1;
  const auto parent =
      std::find_if(earlier.eras.rbegin(), earlier.eras.rend(), [&](const auto& old) {
        return election <= old.limit &&
               std::ranges::count(old.notes->epochs, election, &Epoch::first);
      });
  if (parent == earlier.eras.rend() || parent->floor.position > election) {
    era.repeated = facts.doubted_through;  // as old as what has expired, which overruled it
    return;
  }
  const Position parted = parent->shown(election);
  auto since = std::make_shared<SnapshotParts>(earlier);
  std::erase_if(since->pieces, [&](const Piece& piece) {
    return earlier.eras[piece.era].shown(piece.stored.range().last) <= parted;
  });
  era.doubt = {facts.doubted_through, parted, std::move(since)};
}

Result<std::vector<size_t>> overruled_rows(const EraView& era, const Rows& rows,
                                           std::span<const size_t> doubted) {
  std::vector<size_t> found;
  if (doubted.empty()) return found;
  const Doubt& doubt = era.doubt.value();
  std::vector<Deletion> deletions = deletions_of(*doubt.since, nullptr);
  std::erase_if(deletions, [&](const Deletion& one) { return one.position <= doubt.parted; });
  Samples samples;
  for (const size_t row : doubted) {
    const std::optional<SeriesId> series = era.ids->to_store(rows.series[row]);
    if (!series) continue;
    const auto hides = [&](const Deletion& one) { return erases(one, *series, rows.time_ns[row]); };
    if (std::ranges::any_of(deletions, hides) || is_erased_in_stretch(era, rows, row)) {
      found.push_back(row);
    } else {
      samples.emplace(std::pair(*series, rows.time_ns[row]), row);
    }
  }
  if (!samples.empty()) WEIR_TRY(find_rewritten(doubt, samples, found));
  return found;
}

bool was_retried(const EraView& era, const AuditEvent& event) {
  if (!era.doubt || !era.doubts(event.position)) return false;
  const Position parted = era.doubt->parted;
  return std::ranges::any_of(Snapshot(era.doubt->since).audit(), [&](const AuditEvent& other) {
    return other.position > parted && other.actor == event.actor && other.action == event.action &&
           other.detail == event.detail;
  });
}

}  // namespace weir::storage
