// Whether a row or an act of such a stretch is read:
// - A write whose value the old history has next, or later in the stretch, for that series and
//   timestamp: no, until one comes that it does not have, or a deletion of that sample.
// - A write more than 10 s after the first boundary that the old history lacks: yes, whatever its
//   value. Breaks of release 0.2.0 or earlier lack this rule.
// - A write at a position that the old history has given up: only if that history has neither
//   written nor deleted the sample after the gap.
// - An act that the old history has at the same position: no, nor anything before it.
// - A write or deletion at or after an election that the break names: as if made at that election,
//   which may have dropped it.
// - Anything else: yes, as new. A deletion from before the ruling reaches only the series that it
//   lists.
#include "compat/store/doubt.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "store/common/parting.h"
#include "store/lineage/history.h"
#include "store/read/versions.h"

namespace weir::storage {
namespace {

// Past the parting, both histories have a write only if its request was under way then. A plant
// takes or refuses a request within half of this.
constexpr Duration kUnderWayFor = 10s;

// Breaks of earlier releases must go on giving their answers, unless the gap was given up later.
std::vector<std::pair<Range, Position>> given_up_since(const SnapshotParts& parts, size_t era,
                                                       const LineageBreak& ruling) {
  std::vector<std::pair<Range, Position>> gaps;
  for (const ShownBreak& shown : std::span(parts.breaks).subspan(era)) {
    const LineageBreak& facts = shown.facts;
    if (!goes_on_past_a_gap(facts)) break;
    if (ruling.log_time != 0ns || facts.wall_ns > ruling.wall_ns)
      gaps.emplace_back(Range{facts.old_last, facts.new_after}, shown.position);
  }
  return gaps;
}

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
    if (doubt.stretch.resumed_after(position - doubt.offset)) return;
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

// In each earlier era of the lineage, the shown positions up to the end of the tick that was open
// where the stretch ends. No later row can be shared.
Result<std::vector<Range>> earlier_stretches(const SnapshotParts& parts, Position through) {
  std::vector<Range> stretches;
  for (size_t era = 0; era + 1 < parts.eras.size(); ++era) {
    const EraView& old = parts.eras[era];
    if (old.lineage != parts.eras.back().lineage) continue;
    Position end = std::min(through, old.limit);
    const auto piece = piece_at(parts, era, end);
    if (piece != parts.pieces.end() && piece->era == era && piece->stored.range().after < end) {
      WEIR_ASSIGN(end, end_of_tick(piece->stored, end));
    }
    stretches.push_back({old.shown(old.floor.position), old.shown(end)});
  }
  return stretches;
}

// The era's first boundary in the stretch that the earlier history is known to lack.
Result<std::optional<Boundary>> first_apart(const SnapshotParts& parts, const Doubt& doubt,
                                            Position last) {
  const auto before = std::make_shared<SnapshotParts>(parts);
  before->eras.pop_back();
  const Snapshot earlier(before);
  Status read;
  const auto may_be_shared = [&](const Boundary& boundary) {
    if (boundary.position > doubt.stretch.through) return false;
    const Result<Parting> parting =
        earlier.parting_from(parts.eras.back().lineage, {boundary.landmark()});
    read.Update(parting.status());
    return parting.ok() && !parting->apart;
  };
  const auto end = piece_at(parts, doubt.era, last + 1);
  const auto piece = std::partition_point(
      piece_at(parts, doubt.era, doubt.repeated + 1), end,
      [&](const Piece& one) { return may_be_shared(one.stored.header().last); });
  WEIR_TRY(read);
  if (piece == end) return std::nullopt;
  WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(piece->stored));
  const Boundary first =
      *std::partition_point(boundaries.begin() + 1, boundaries.end() - 1, may_be_shared);
  WEIR_TRY(read);
  return first.position <= doubt.stretch.through ? std::optional(first) : std::nullopt;
}

// The span's last position that may hold a repeat. Hashes place the parting to the tick.
Result<Position> end_of_doubt(const SnapshotParts& parts, const Doubt& doubt, const Stored& span) {
  WEIR_ASSIGN(const Position tick_end, end_of_tick(span, doubt.stretch.through));
  if (!doubt.ends_soon || doubt.stretch.election) return tick_end;
  WEIR_ASSIGN(const std::optional<Boundary> apart, first_apart(parts, doubt, span.range().last));
  if (!apart) return tick_end;
  WEIR_ASSIGN(const std::vector<Boundary> boundaries, all_boundaries(span));
  const auto later =
      std::ranges::upper_bound(boundaries.begin() + 1, boundaries.end(),
                               apart->log_time + kUnderWayFor, {}, &Boundary::log_time);
  return std::min(tick_end, std::prev(later)->position);
}

Status follow(Versions& versions, const Doubt& doubt, std::span<const Range> stretches,
              Trails& trails) {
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

// A deletion that both histories have ends what is repeated, so one in the stretch is the era's
// own. It has hidden the earlier history's write, and a later write must not pass for that one.
bool follows_own(const Doubt& doubt, const Deletion& deletion, SampleId sample, Position position) {
  return doubt.era_begins <= deletion.position && deletion.position < position &&
         covers(deletion, sample);
}

// The era's acts that are requests which an earlier lineage took again, after its election.
std::vector<Position> retried_acts(const SnapshotParts& parts, const Doubt& doubt) {
  std::vector<Position> retried;
  std::optional<std::vector<AuditEvent>> all;
  for (const AuditEvent& event : parts.eras.back().notes->audit) {
    if (event.position > doubt.stretch.through) break;
    if (!doubt.stretch.may_be_dropped(event.position)) continue;
    if (!all) all = Snapshot(std::make_shared<SnapshotParts>(parts)).audit();
    const auto is_retry = [&](const AuditEvent& other) {
      return other.position > doubt.stretch.elected && other.position < doubt.era_begins &&
             other.actor == event.actor && other.action == event.action &&
             other.detail == event.detail;
    };
    if (std::ranges::any_of(*all, is_retry)) retried.push_back(event.position);
  }
  return retried;
}

}  // namespace

std::optional<Doubt> find_doubt(SnapshotParts& parts, const LineageBreak& facts) {
  EraView& era = parts.eras.back();
  const size_t index = parts.eras.size() - 1;
  const Position through = std::min(facts.doubted_through, earlier_end(parts));
  if (through <= era.repeated) return std::nullopt;
  const EraPosition shared = last_shared(parts, facts, facts.doubted_through);
  const EraView& parent = parts.eras.at(shared.era);
  // Once what it may repeat has expired, so has the stretch.
  era.repeated = parent.floor.position > shared.position ? through : shared.position;
  if (through <= era.repeated) return std::nullopt;

  Doubt doubt{.era = index,
              .repeated = era.repeated,
              .parted = parent.shown(std::min(shared.position, parent.limit)),
              .era_begins = parts.breaks.back().position,
              .offset = era.offset,
              .stretch = {.through = through, .given_up = given_up_since(parts, shared.era, facts)},
              .ends_soon = facts.log_time != 0ns};
  if (facts.election.position > Position{}) {
    doubt.stretch.election = facts.election.position;
    doubt.stretch.elected = parts.eras.at(facts.election.era).shown(facts.election.position);
    doubt.stretch.retried_acts = retried_acts(parts, doubt);
  }
  return doubt;
}

Result<StretchJudge> StretchJudge::make(const SnapshotParts& parts, const Doubt& doubt,
                                        const Stored& span, Position limit, Progress progress) {
  const std::shared_ptr<SnapshotParts> since =
      with_pieces(parts, [&](const Piece& piece) { return is_compared(parts, doubt, piece); });
  StretchJudge judge;
  judge.doubt_ = doubt;
  judge.limit_ = limit;
  WEIR_ASSIGN(judge.erased_, erased_since(parts, doubt));
  WEIR_ASSIGN(judge.tick_end_, end_of_doubt(parts, doubt, span));
  WEIR_ASSIGN(judge.earlier_stretches_, earlier_stretches(*since, doubt.stretch.through));
  judge.since_ = since;
  judge.progress_ = std::move(progress);
  return judge;
}

// The earlier history's deletions overrule the rows that may have been dropped. Such a deletion of
// the era's own ranks at the election, so no reader applies it to the era's rows. All shown.
bool StretchJudge::is_erased(const Deletion& deletion, Position position) const {
  const EraView& era = since_->eras.back();
  if (deletion.position >= doubt_.era_begins) {
    return position <= deletion.position && deletion.position <= era.shown(limit_);
  }
  return deletion.position > doubt_.stretch.elected &&
         doubt_.stretch.may_be_dropped(position - era.offset);
}

Result<std::vector<size_t>> StretchJudge::overruled(const Rows& rows) const {
  if (progress_) WEIR_TRY(progress_());
  const EraView& era = since_->eras.back();
  // A sealed span's rows are not checked on arrival, so one may have no name.
  const auto doubted_sample = [&](size_t row) -> std::optional<SampleId> {
    const std::optional<SeriesId> series = era.ids->to_store(rows.series[row]);
    if (!series || rows.position[row] <= doubt_.repeated || rows.position[row] > tick_end_) {
      return std::nullopt;
    }
    return SampleId(*series, rows.time_ns[row]);
  };
  Trails trails;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (const std::optional<SampleId> sample = doubted_sample(row)) trails.try_emplace(*sample);
  }
  const Selection selection = selection_of(trails);
  Versions versions(since_, selection, {.positions = true}, {}, progress_);
  WEIR_TRY(follow(versions, doubt_, earlier_stretches_, trails));

  std::vector<Deletion> deletions = deletions_of(*since_, selection.series);
  std::erase_if(deletions, [&](const Deletion& deletion) {
    return deletion.position <= doubt_.parted || deletion.to_ns < selection.from_ns ||
           deletion.from_ns > selection.to_ns;
  });
  const auto is_overruled = [&](SampleId sample, Position plant_position) {
    const Trail& trail = trails.at(sample);
    const Position position = era.shown(plant_position);
    const std::optional<Position> resumed = doubt_.stretch.resumed_after(plant_position);
    const auto deletes_since = [&](const Deletion& deletion) {
      return deletion.position > *resumed && deletion.position < doubt_.era_begins &&
             covers(deletion, sample);
    };
    const bool has_match = !resumed || trail.last_earlier() > *resumed ||
                           std::ranges::any_of(deletions, deletes_since);
    const bool repeats = has_match && trail.repeats(position) &&
                         std::ranges::none_of(deletions, [&](const Deletion& deletion) {
                           return follows_own(doubt_, deletion, sample, position);
                         });
    return repeats || (doubt_.expired && doubt_.expired(sample.first)) ||
           (!erased_.empty() && erased_.contains(since_->catalog->name(sample.first).copy())) ||
           (doubt_.stretch.may_be_dropped(plant_position) &&
            trail.last_earlier() > doubt_.stretch.elected) ||
           std::ranges::any_of(deletions, [&](const Deletion& deletion) {
             return is_erased(deletion, position) && covers(deletion, sample);
           });
  };
  std::vector<size_t> found;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (rows.position[row] > tick_end_) continue;
    const std::optional<SampleId> sample = doubted_sample(row);
    if (!sample || is_overruled(*sample, rows.position[row])) found.push_back(row);
  }
  return found;
}

}  // namespace weir::storage
