#include "store/lineage/expired_rows.h"

#include "base/hash.h"
#include "base/wire.h"
#include "span/annex.h"
#include "store/common/retention_setting.h"
#include "store/lineage/hidden_rows.h"
#include "store/lineage/history.h"
#include "store/lineage/standstill.h"
#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

auto expired_at(const Retention& retention, Duration age) {
  return [retention, age](const SeriesView& name) { return retention.expired(name, age); };
}

auto rolled_up_at(const Retention& retention, Duration age) {
  return [retention, age](const SeriesView& name) { return retention.has_only_rollups(name, age); };
}

void add_rolled_up(const std::vector<HiddenRows>& floors, SnapshotParts& parts) {
  for (const HiddenRows& rows : floors) {
    if (std::ranges::none_of(rows.setting.rules, keeps_rollups)) continue;
    parts.rolled_up.push_back({plausible_until(rows.wall_ns), parts.series_count,
                               rolled_up_at(Retention(rows.setting), rows.age)});
  }
}

bool is_thinned(const Stored& stored, const std::set<uint64_t>& stages) {
  return stored.file && stages.contains(stored.file->name().thinned);
}

// A plant that was retired may have gone on with its open seal, which is then younger than the rows
// from before the standstill. Gives where those end, if `next` begins that seal and they are as old
// as `age`.
std::optional<Boundary> expired_in_a_seal(const History& history, const Piece& next, Duration age) {
  const Position applied = history.ingesters()[next.era]->era().applied().position();
  std::optional<Boundary> end;
  for (const Standstill& standstill : history.context().standstills) {
    const Boundary last{.position = standstill.at.position,
                        .log_time = standstill.written_at,
                        .wall_ns = standstill.wall_ns};
    if (standstill.at.era == next.era && last.position > next.stored.range().after &&
        last.position <= applied && is_of(history, standstill) &&
        history.age_of(next.era, {.last = last}) >= age) {
      end = last;
    }
  }
  return end;
}

// The marks of an upgraded office also name the former meaning of its patterns. The series which
// that has erased sooner are due with no stage, since no file here has been thinned of them.
void add_due_by_former_meaning(const RetentionSetting& setting, SnapshotParts& parts) {
  const RetentionSetting former = with_former_meaning(setting);
  if (former == setting) return;
  const auto goes_sooner = [then = Retention(former),
                            now = Retention(setting)](const SeriesView& name) {
    return then.keep_of(name) < now.keep_of(name);
  };
  parts.due.push_back({{Position{UINT64_MAX}, goes_sooner}, 0});
}

void raise(Position& position, Position to) { position = std::max(position, to); }

}  // namespace

void ExpiredRows::set_facts(Facts facts) {
  facts_ = std::move(facts);
  known_stages_.clear();
  for (const RetentionSetting& setting : facts_.so_far) {
    const Retention retention(setting);
    for (const Duration age : retention.lengths()) known_stages_.push_back(retention.stage(age));
  }
  list_rule_sets();
}

// A restore forgets the floors of former settings, but not the files that they have thinned.
void ExpiredRows::list_rule_sets() {
  std::set<uint32_t> used;
  const auto add = [](const RetentionSetting& setting, std::set<uint32_t>& hashes) {
    if (!setting.rules.empty())
      hashes.insert(static_cast<uint32_t>(checksum(wire::encode(setting))));
  };
  for (const HiddenRows& rows : facts_.hidden) add(rows.setting, used);
  for (const RetentionSetting& setting : history_.context().retention_so_far) {
    const Retention retention(setting);
    for (const Duration age : retention.lengths()) {
      if (files_.stages.contains(retention.stage(age))) add(setting, used);
    }
  }
  std::set<uint32_t> known = used;
  for (const RetentionSetting& setting : facts_.so_far) {
    add(setting, known);
    add(with_former_meaning(setting), known);
  }
  rule_sets_used_.assign(used.begin(), used.end());
  rule_sets_known_.assign(known.begin(), known.end());
}

void ExpiredRows::note_files(const std::vector<Piece>& files) {
  const auto last_thinned = std::find_if(files.rbegin(), files.rend(), [](const Piece& piece) {
    return piece.stored.header().expired_checksum != 0;
  });
  files_ = {.thinned_count = static_cast<size_t>(files.rend() - last_thinned)};
  for (const Piece& piece : std::span(files).first(files_.thinned_count)) {
    if (piece.stored.file && piece.stored.header().expired_checksum != 0)
      files_.stages.insert(piece.stored.file->name().thinned);
    if (has_annex(*piece.stored.span)) files_.annexed_count = &piece - files.data() + 1;
  }
  list_rule_sets();
}

void ExpiredRows::add_to(SnapshotParts& parts) {
  if (hides()) add_lapses(parts);
  add_floor(parts);
  add_erasures(parts);
  facts_.unconfirmed ? add_unconfirmed(parts) : add_formerly_hidden(parts);
  if (files_.thinned_count > 0) {
    parts.thinned_through = shown_end(parts.pieces[files_.thinned_count - 1]);
    raise(parts.stamp.by_rules, parts.thinned_through);
  }
  add_rolled_up(facts_.hidden, parts);
  add_rolled_up_without_floors(parts);
  parts.revived_through = facts_.revived_through;
  parts.rule_sets_used = rule_sets_used_;
  parts.rule_sets_known = rule_sets_known_;
  // Two settings may have reached the same positions.
  parts.known_stages = known_stages_;
  parts.stamp.hash = checksum(wire::encode(own_setting().rules), parts.erasure);
}

// A restore forgets the floors, but neither the settings nor the rollups that those have kept. If
// the settings are lost too, any series may have some.
void ExpiredRows::add_rolled_up_without_floors(SnapshotParts& parts) const {
  const auto add = [&](size_t count, std::function<bool(const SeriesView&)> picks) {
    count = std::min(count, files_.annexed_count);
    if (count == 0) return;
    parts.rolled_up.push_back(
        {plausible_until(parts.pieces[count - 1].stored.header().last.wall_ns), parts.series_count,
         std::move(picks)});
  };
  if (files_.annexed_count == 0) return;
  for (const RetentionSetting& setting : facts_.so_far) {
    if (std::ranges::none_of(setting.rules, keeps_rollups) ||
        std::ranges::count(facts_.hidden, setting, &HiddenRows::setting) > 0) {
      continue;
    }
    const Retention retention(setting);
    for (const Duration age : retention.lengths()) {
      add(count_as_old_as(parts.pieces, age), rolled_up_at(retention, age));
    }
  }
  if (parts.rolled_up.empty()) add(parts.pieces.size(), [](const SeriesView&) { return true; });
}

RetentionSetting ExpiredRows::own_setting() const {
  const StoreOptions& options = history_.context().options;
  return {options.retention, options.retention_rules};
}

Position ExpiredRows::shown_end(const Piece& piece) const {
  return history_.shown(piece.era, piece.stored.range().last);
}

// The damaged file for which `piece` stands in, or else itself.
const Stored& ExpiredRows::whole_of(const Piece& piece) const {
  const Era::Entries& entries = history_.ingesters()[piece.era]->era().entries();
  const auto whole = entries.lower_bound(piece.stored.range().last);
  return whole != entries.end() ? whole->second.stored : piece.stored;
}

Duration ExpiredRows::age_of(const Piece& piece) const {
  return history_.age_of(piece.era, whole_of(piece).header());
}

size_t ExpiredRows::count_as_old_as(const PieceList& pieces, Duration age) const {
  const auto is_as_old = [&](const Piece& piece) { return age_of(piece) >= age; };
  return std::ranges::partition_point(pieces, is_as_old) - pieces.begin();
}

// Whole seals only, or rows would come back when their live spans became one younger file. But
// the last seal of a retired chain never closes.
size_t ExpiredRows::count_expired(const PieceList& pieces, Duration age) const {
  size_t count = count_as_old_as(pieces, age);
  if (count == pieces.size() && !history_.context().standstills.empty()) return count;
  while (count > 0 && !pieces[count - 1].stored.file &&
         !pieces[count - 1].stored.header().closes_seal() &&
         (count == pieces.size() || pieces[count].era == pieces[count - 1].era)) {
    --count;
  }
  return count;
}

// The pieces that lie wholly under a floor of the setting in force, for all series that it keeps no
// longer than `age`.
size_t ExpiredRows::count_hidden(const PieceList& pieces, Duration age) const {
  const RetentionSetting own = own_setting();
  const auto lengths = Retention(own).lengths();
  const auto length = lengths.lower_bound(age);
  if (length == lengths.end()) return 0;
  Position through;
  for (const HiddenRows& rows : facts_.hidden) {
    if (rows.age >= *length && rows.setting == own) raise(through, hidden_end(history_, rows));
  }
  const auto is_under = [&](const Piece& piece) {
    return history_.shown_end(piece.era, piece.stored.range().last) <= through;
  };
  return std::ranges::partition_point(pieces, is_under) - pieces.begin();
}

void ExpiredRows::add_lapses(SnapshotParts& parts) {
  const Retention retention(own_setting());
  std::vector<std::pair<size_t, uint64_t>> ends;
  for (const Duration age : retention.lengths()) {
    const size_t count = count_hidden(parts.pieces, age);
    if (count == (ends.empty() ? 0 : ends.back().first)) continue;
    ends.emplace_back(count, retention.stage(age));
    parts.lapses.push_back({shown_end(parts.pieces[count - 1]), expired_at(retention, age),
                            rolled_up_at(retention, age)});
  }
  if (ends != files_.lapse_ends) {
    files_.overdue = false;
    files_.hidden_ahead.clear();
    size_t next = 0;
    for (const auto& [end, stage] : ends) {
      for (; next < end; ++next) {
        const Stored& stored = parts.pieces[next].stored;
        if (stored.file && stored.file->name().thinned == stage) continue;
        files_.overdue = true;
        add_hidden(parts.pieces[next], files_.hidden_ahead);
      }
    }
    files_.lapse_ends = std::move(ends);
  }
  if (!files_.overdue) parts.lapses.clear();
  parts.hidden_ahead = files_.hidden_ahead;
}

std::vector<HiddenRows> ExpiredRows::expired_by(const PieceList& pieces,
                                                const RetentionSetting& setting,
                                                Reach reach) const {
  std::vector<HiddenRows> hidden;
  const size_t era = history_.first_kept_era();
  const Era& oldest = history_.ingesters()[era]->era();
  const SpanHeader erased{.last = oldest.floor().boundary};
  const Retention retention(setting);
  std::set<uint64_t> stages;  // at this length and the longer ones
  for (const Duration age : retention.lengths()) {
    stages.insert(retention.stage(age));
    size_t count =
        reach == Reach::open_seal_too ? count_as_old_as(pieces, age) : count_expired(pieces, age);
    while (reach == Reach::erased && count > 0 && !is_thinned(pieces[count - 1].stored, stages)) {
      --count;
    }
    const std::optional<Boundary> inside = reach == Reach::whole_seals && count < pieces.size()
                                               ? expired_in_a_seal(history_, pieces[count], age)
                                               : std::nullopt;
    if (inside) {
      hidden.push_back(hidden_rows(history_, setting, age, pieces[count].era, *inside));
    } else if (count > 0) {
      const Piece& last = pieces[count - 1];
      hidden.push_back(hidden_rows(history_, setting, age, last.era, last.stored.header().last));
    } else if (erased.last.position > oldest.origin() && history_.age_of(era, erased) >= age) {
      // A plant's node may also have dropped younger files, for lack of room.
      hidden.push_back(hidden_rows(history_, setting, age, era, erased.last));
    }
  }
  return hidden;
}

Position ExpiredRows::all_expired_through() const { return all_through(facts_.hidden); }
Position ExpiredRows::all_erasable_through() const { return all_through(facts_.erasable); }

std::vector<std::pair<Duration, Position>> ExpiredRows::erasable_by_rules() const {
  std::vector<std::pair<Duration, Position>> ends;
  for (const HiddenRows& rows : facts_.erasable) {
    if (hides() && rows.setting == own_setting())
      ends.emplace_back(rows.age, proved_end(history_, rows));
  }
  std::ranges::sort(ends, std::greater());
  return ends;
}

Position ExpiredRows::all_through(const std::vector<HiddenRows>& floors) const {
  Position through;
  if (facts_.unconfirmed) return through;
  for (const HiddenRows& rows : floors) {
    if (rows.age == Retention(rows.setting).longest()) raise(through, proved_end(history_, rows));
  }
  return through;
}

std::vector<std::pair<Retention, Duration>> ExpiredRows::floors_that_reach(
    const Piece& piece, bool without_rules_too) const {
  std::vector<std::pair<Retention, Duration>> rules;
  if (facts_.unconfirmed) return rules;
  const Position start = history_.shown(piece.era, piece.stored.range().after);
  for (const HiddenRows& rows : facts_.hidden) {
    if ((without_rules_too || !rows.setting.rules.empty()) && hidden_end(history_, rows) > start) {
      rules.emplace_back(Retention(rows.setting), rows.age);
    }
  }
  return rules;
}

std::vector<HiddenRows> ExpiredRows::floors_within(Range range) const {
  std::vector<HiddenRows> floors;
  std::ranges::copy_if(facts_.hidden, std::back_inserter(floors), [&](const HiddenRows& rows) {
    return !facts_.unconfirmed && !rows.setting.rules.empty() &&
           range.has(hidden_end(history_, rows));
  });
  return floors;
}

void ExpiredRows::add_formerly_hidden(SnapshotParts& parts) const {
  for (const HiddenRows& rows : facts_.hidden) {
    const Position through = hidden_end(history_, rows);
    const auto last = std::ranges::lower_bound(
        parts.pieces, through, {}, [this](const Piece& piece) { return shown_end(piece); });
    if (last == parts.pieces.end() ||
        history_.shown(last->era, last->stored.range().after) >= through) {
      continue;
    }
    // The setting in force may hide them anyway.
    if (hides() && !shortens(own_setting(), rows.setting) &&
        std::cmp_less(last - parts.pieces.begin(), count_hidden(parts.pieces, rows.age))) {
      continue;
    }
    const Retention retention(rows.setting);
    const auto expired = expired_at(retention, rows.age);
    add_erased(parts, last->era, end_of(last->stored.header()), expired);
    // A peer with smaller files moves the floor on inside this one.
    if (through < shown_end(*last)) parts.erasure = hash_erased_end(0, through, parts.erasure);
    raise(rows.age == retention.longest() ? parts.stamp.of_all : parts.stamp.by_rules, through);
    parts.lapses.push_back({through, expired, rolled_up_at(retention, rows.age)});
    parts.formerly_hidden.push_back({{through, expired}, retention.stage(rows.age)});
  }
}

// A typo must not hide rows, and the right setting must not show them again. Nothing tells which
// this is. A backup keeps all that has expired; an earlier release left only what it was hiding.
void ExpiredRows::add_unconfirmed(SnapshotParts& parts) const {
  const RetentionSetting& setting = *facts_.unconfirmed;
  const std::vector<HiddenRows> hidden =
      facts_.restored ? expired_by(parts.pieces, setting, Reach::whole_seals) : facts_.hidden;
  add_rolled_up(hidden, parts);
  const Retention retention(setting);
  for (const Duration age : retention.lengths()) {
    for (const HiddenRows& rows : hidden) {
      if (rows.setting != setting || rows.age != age) continue;
      parts.unconfirmed.push_back(
          {{hidden_end(history_, rows), expired_at(retention, age)}, retention.stage(age)});
    }
  }
}

void ExpiredRows::add_hidden(const Piece& piece, std::vector<HiddenAhead>& hidden) const {
  const SpanHeader& header = piece.stored.header();
  const int64_t after_ns = history_.ingesters()[piece.era]->era().ahead_after_ns(header.last);
  if (header.max_time_ns > after_ns || header.expired_checksum != 0) {
    hidden.push_back({piece, after_ns});
  }
}

void ExpiredRows::add_erased(SnapshotParts& parts, size_t era, const Mark& through,
                             std::function<bool(const SeriesView&)> expired) const {
  const SeriesId series_end = parts.has_plant_ids ? through.series : parts.series_count;
  parts.erased.push_back({history_.ingesters()[era]->era().plausible_through_ns(through.boundary),
                          series_end, std::move(expired)});
  parts.erasure = hash_erased_end(era, through.position(), parts.erasure);
}

void ExpiredRows::add_floor(SnapshotParts& parts) const {
  const size_t era = history_.first_kept_era();
  const Era& spans = history_.ingesters()[era]->era();
  if (spans.floor().position() > spans.origin()) {
    add_erased(parts, era, spans.floor(), nullptr);
    parts.stamp.of_all = history_.shown(era, spans.floor().position());
  }
  for (size_t earlier = 0; earlier < era; ++earlier) {
    for (const auto& [last, entry] : history_.ingesters()[earlier]->era().entries()) {
      add_hidden({entry.stored, earlier}, parts.hidden_ahead);
    }
  }
}

void ExpiredRows::add_erasures(SnapshotParts& parts) const {
  const RetentionSetting own = own_setting();
  if (hides()) {
    const Retention retention(own);
    for (const Duration age : retention.lengths()) {
      const size_t count = count_hidden(parts.pieces, age);
      if (const size_t due = count_as_old_as(parts.pieces, age);
          due > count && age != retention.longest()) {
        parts.due.push_back(
            {{shown_end(parts.pieces[due - 1]), expired_at(retention, age)}, retention.stage(age)});
      }
      if (count == 0) continue;
      const Piece& last = parts.pieces[count - 1];
      add_erased(parts, last.era, end_of(last.stored.header()), expired_at(retention, age));
      raise(age == retention.longest() ? parts.stamp.of_all : parts.stamp.by_rules,
            shown_end(last));
    }
    parts.has_had_rules = !own.rules.empty();
  } else {
    add_lifted(own, parts);
  }
  for (const RetentionSetting& setting : facts_.so_far) {
    if (setting != own) add_lifted(setting, parts);
    add_due_by_former_meaning(setting, parts);
  }
}

// A setting that hides nothing now. It has erased nothing beyond the last file that lacks rows.
void ExpiredRows::add_lifted(const RetentionSetting& setting, SnapshotParts& parts) const {
  if (setting.rules.empty()) return;
  parts.has_had_rules = true;
  const Retention retention(setting);
  for (const Duration age : retention.lengths()) {
    // A mark may also be from an earlier release, which hid the spans of an open seal.
    const size_t count = count_as_old_as(parts.pieces, age);
    if (count == 0) continue;
    parts.lifted.push_back({shown_end(parts.pieces[count - 1]), expired_at(retention, age)});
    if (files_.thinned_count == 0) continue;
    const Piece& last = parts.pieces[std::min(count, files_.thinned_count) - 1];
    add_erased(parts, last.era, end_of(last.stored.header()), expired_at(retention, age));
  }
}

}  // namespace weir::storage
