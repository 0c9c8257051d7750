#include "store/read/doubt.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "store/read/versions.h"

namespace weir::storage {
namespace {

using SampleId = std::pair<SeriesId, int64_t>;  // a store id, and a time

// One sample's writes since the last shared boundary, given in order: the earlier history's, then
// the new one's. Those of the new one are repeats until one has a value that the earlier history
// does not have next, or later in the stretch.
class Trail {
 public:
  void add(const Doubt& doubt, std::span<const Range> stretches, const Rows& rows, size_t row) {
    const Position position = rows.position[row];
    if (position <= doubt.parted || first_new_) return;
    const bool text = rows.type[row] == ValueType::string;
    Value value{rows.type[row], text ? 0 : rows.bits[row], text ? rows.texts[rows.bits[row]] : ""};
    if (position < doubt.era_begins) {
      const auto has = [&](Range stretch) { return stretch.covers({position - 1, position}); };
      if (std::ranges::any_of(stretches, has)) earlier_.push_back(std::move(value));
      last_earlier_ = position;
      return;
    }
    const auto same = std::ranges::find(earlier_, value);
    if (same == earlier_.end()) {
      first_new_ = position;
    } else {
      earlier_.erase(earlier_.begin(), same + 1);
    }
  }

  bool repeats(Position position) const { return !first_new_ || position < *first_new_; }
  Position last_earlier() const { return last_earlier_; }

 private:
  using Value = std::tuple<ValueType, uint64_t, std::string>;

  std::vector<Value> earlier_;  // not yet matched
  Position last_earlier_;
  std::optional<Position> first_new_;
};

using Trails = absl::flat_hash_map<SampleId, Trail>;

Selection selection_of(const Trails& trails) {
  Selection selection{.from_ns = INT64_MAX, .to_ns = INT64_MIN};
  for (const auto& [sample, trail] : trails) {
    selection.series.push_back(sample.first);
    selection.from_ns = std::min(selection.from_ns, sample.second);
    selection.to_ns = std::max(selection.to_ns, sample.second);
  }
  std::ranges::sort(selection.series);
  selection.series.erase(std::ranges::unique(selection.series).begin(), selection.series.end());
  return selection;
}

// In each earlier era of the lineage, the shown positions up to the end of the tick that was open
// where the stretch ends. No later row can be shared.
Result<std::vector<Range>> earlier_stretches(const Doubt& doubt) {
  const SnapshotParts& parts = *doubt.since;
  std::vector<Range> stretches;
  for (size_t era = 0; era + 1 < parts.eras.size(); ++era) {
    const EraView& old = parts.eras[era];
    if (old.lineage != parts.eras.back().lineage) continue;
    Position end = std::min(doubt.through, old.limit);
    const auto piece = piece_at(parts, era, end);
    if (piece != parts.pieces.end() && piece->era == era && piece->stored.range().after < end) {
      WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(piece->stored));
      end = std::ranges::lower_bound(boundaries, end, {}, &Boundary::position)->position;
    }
    stretches.push_back({old.shown(old.floor.position), old.shown(end)});
  }
  return stretches;
}

Status follow(const Doubt& doubt, const Selection& selection, Trails& trails) {
  WEIR_ASSIGN(const std::vector<Range> stretches, earlier_stretches(doubt));
  Versions versions(doubt.since, selection, {.positions = true}, {});
  for (std::vector<RunSummary> none; !versions.finished();) {
    Rows rows;
    WEIR_TRY(versions.fill(rows, none));
    for (size_t row = 0; row < rows.size(); ++row) {
      const auto trail = trails.find({rows.series[row], rows.time_ns[row]});
      if (trail != trails.end()) trail->second.add(doubt, stretches, rows, row);
    }
  }
  return ok();
}

bool covers(const Deletion& deletion, SampleId sample) {
  return deletion.from_ns <= sample.second && sample.second <= deletion.to_ns &&
         std::ranges::binary_search(deletion.series, sample.first);
}

// A deletion that both histories have ends what is repeated, so one in the stretch is the era's
// own. It has hidden the earlier history's write, and a later write must not pass for that one.
bool follows_own(const Doubt& doubt, const Deletion& deletion, SampleId sample, Position position) {
  return doubt.era_begins <= deletion.position && deletion.position < position &&
         covers(deletion, sample);
}

// The earlier history's deletions overrule the rows that may have been dropped. Such a deletion of
// the era's own ranks at the election, so no other reader applies it to the era's rows.
bool is_erased(const EraView& era, const Deletion& deletion, SampleId sample, Position position) {
  const Doubt& doubt = era.doubt.value();
  const bool ranks_above =
      deletion.position < doubt.era_begins
          ? deletion.position > doubt.elected && era.may_be_dropped(position - era.offset)
          : position <= deletion.position && deletion.position <= era.shown(era.limit);
  return ranks_above && covers(deletion, sample);
}

// An act closes its tick, so one that an earlier era has too is a shared boundary.
EraPosition last_shared(const SnapshotParts& parts, const LineageBreak& facts) {
  EraPosition shared{facts.shared_era, facts.shared_through};
  for (const AuditEvent& event : parts.eras.back().notes->audit) {
    if (event.position <= facts.shared_through || event.position > facts.doubted_through) continue;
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

}  // namespace

void add_doubt(SnapshotParts& parts, const LineageBreak& facts) {
  EraView& era = parts.eras.back();
  const size_t index = parts.eras.size() - 1;
  Position earlier_end;
  for (const EraView& old : std::span(parts.eras).first(index)) {
    if (old.lineage == era.lineage) earlier_end = std::max(earlier_end, old.limit);
  }
  const Position through = std::min(facts.doubted_through, earlier_end);
  if (through <= era.repeated) return;
  const EraPosition shared = last_shared(parts, facts);
  const EraView& parent = parts.eras.at(shared.era);
  // Once what it may repeat has expired, so has the stretch.
  era.repeated = parent.floor.position > shared.position ? through : shared.position;
  if (through <= era.repeated) return;

  Doubt doubt{.through = through,
              .parted = parent.shown(shared.position),
              .era_begins = parts.breaks.back().position};
  if (facts.election.position > Position{}) {
    doubt.election = facts.election.position;
    doubt.elected = parts.eras.at(facts.election.era).shown(facts.election.position);
  }
  auto since = std::make_shared<SnapshotParts>(parts);
  std::erase_if(since->pieces, [&](const Piece& piece) {
    const Range range = piece.stored.range();
    if (piece.era == index) return range.last <= era.repeated || range.after >= through;
    return parts.eras[piece.era].shown(range.last) <= doubt.parted;
  });
  doubt.since = std::move(since);
  era.doubt = std::move(doubt);
}

Result<std::vector<size_t>> overruled_rows(const EraView& era, const Rows& rows,
                                           std::span<const size_t> doubted) {
  std::vector<size_t> found;
  if (doubted.empty()) return found;
  const Doubt& doubt = era.doubt.value();
  const auto sample_at = [&](size_t row) {
    return SampleId(era.ids->to_store(rows.series[row]).value(), rows.time_ns[row]);
  };
  Trails trails;
  for (const size_t row : doubted) trails.try_emplace(sample_at(row));
  const Selection selection = selection_of(trails);
  WEIR_TRY(follow(doubt, selection, trails));

  std::vector<Deletion> deletions = deletions_of(*doubt.since, nullptr);
  std::erase_if(deletions, [&](const Deletion& deletion) {
    return deletion.position <= doubt.parted || deletion.to_ns < selection.from_ns ||
           deletion.from_ns > selection.to_ns;
  });
  for (const size_t row : doubted) {
    const SampleId sample = sample_at(row);
    const Trail& trail = trails.at(sample);
    const Position position = rows.position[row];
    const bool repeats =
        trail.repeats(position) && std::ranges::none_of(deletions, [&](const Deletion& deletion) {
          return follows_own(doubt, deletion, sample, position);
        });
    if (repeats || (doubt.expired && doubt.expired(sample.first)) ||
        (era.may_be_dropped(position - era.offset) && trail.last_earlier() > doubt.elected) ||
        std::ranges::any_of(deletions, [&](const Deletion& deletion) {
          return is_erased(era, deletion, sample, position);
        })) {
      found.push_back(row);
    }
  }
  return found;
}

bool was_retried(const EraView& era, const AuditEvent& event) {
  if (!era.may_be_dropped(event.position) || event.position > era.doubt->through) return false;
  const Doubt& doubt = *era.doubt;
  return std::ranges::any_of(Snapshot(doubt.since).audit(), [&](const AuditEvent& other) {
    return other.position > doubt.elected && other.position < doubt.era_begins &&
           other.actor == event.actor && other.action == event.action &&
           other.detail == event.detail;
  });
}

}  // namespace weir::storage
