#include "query/scan/sibling_fields.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <bit>
#include <map>
#include <utility>

#include "base/hash.h"
#include "base/wall.h"
#include "base/wildcards.h"
#include "query/scan/expired_samples.h"
#include "query/sensors/joined_rows.h"
#include "store/read/kept_rollups.h"

namespace weir {
namespace {

constexpr size_t kChangesMax = size_t{4} << 20;  // 96 MiB
constexpr size_t kQuickTextBytesMax = 64;
constexpr SiblingState kUnknownQuality = 3;  // it changed in rows of which only a rollup is left

using StateOfText = absl::FunctionRef<SiblingState(const std::string&)>;

std::string spell(const Rows& rows, size_t row) {
  const uint64_t bits = rows.bits[row];
  switch (rows.type[row]) {
    case ValueType::string:
      return rows.texts[bits];
    case ValueType::boolean:
      return bits != 0 ? "true" : "false";
    case ValueType::float64:
      return fmt::to_string(std::bit_cast<double>(bits));
    case ValueType::integer:
      return fmt::to_string(static_cast<int64_t>(bits));
    default:
      return fmt::to_string(bits);
  }
}

class ChangeFold final : public SeriesFold {
 public:
  ChangeFold(SiblingFields& siblings, StateOfText state_of, PageBuilder& out)
      : siblings_(siblings), state_of_(state_of), out_(out) {}

  void begin(SeriesId series) override {
    changes_ = &siblings_.changes[series];
    last_ns_ = SiblingChange::kNone;
  }
  Status end() override { return ok(); }

  Status add(const Rows& rows, size_t begin, size_t end) override {
    for (size_t row = begin; row < end; ++row) {
      const int64_t previous_ns = std::exchange(last_ns_, rows.time_ns[row]);
      if (row > begin && rows.type[row] == rows.type[row - 1] &&
          rows.bits[row] == rows.bits[row - 1]) {
        continue;
      }
      const std::string text = spell(rows, row);
      if (text.size() > kQuickTextBytesMax) WEIR_TRY(out_.pulse());
      const SiblingState state = state_of_(text);
      if (!changes_->empty() && changes_->back().state == state) continue;
      if (++count_ > kChangesMax) {
        return too_large("a quality or serial field changes more than {} times: narrow the query",
                         kChangesMax);
      }
      const size_t room = changes_->capacity();
      changes_->push_back({rows.time_ns[row], state, previous_ns});
      if (changes_->capacity() == room) continue;
      // The heap keeps what the list has outgrown, which is as much again.
      WEIR_TRY(siblings_.memory.keep(2 * (changes_->capacity() - room) * sizeof(SiblingChange)));
    }
    return ok();
  }

  // Large integers, and the two zeros, may differ though they are equal as doubles.
  bool can_take(const Summary& run, bool /*is_in_rhythm*/) const override {
    if (!run.has_numbers()) return run.is_run();
    const double value = run.min.value;
    return value == run.max.value &&
           (run.type == ValueType::float64 ? value != 0 : std::abs(value) < 0x1p53);
  }

  Status take(const Summary& run) override {
    clear_rows(first_);
    run.append_first(first_, 0);
    WEIR_TRY(add(first_, 0, 1));
    last_ns_ = run.last_ns;
    return ok();
  }

  Status lack(const Summary& hole) override {
    changes_->push_back({hole.first_ns, kUnknownQuality, std::exchange(last_ns_, hole.last_ns)});
    return ok();
  }

 private:
  SiblingFields& siblings_;
  StateOfText state_of_;
  PageBuilder& out_;
  std::vector<SiblingChange>* changes_ = nullptr;
  int64_t last_ns_ = SiblingChange::kNone;
  size_t count_ = 0;
  Rows first_;  // of a summary
};

// A scan has one time range, and a silent series may have a neighbour years away. So siblings
// share a scan only with those that reach about as far, within a factor of eight.
std::map<int, Selection> plan_reads(const SiblingFields& siblings, const Selection& selection,
                                    const Neighbours& neighbours) {
  std::map<SeriesId, std::pair<int64_t, int64_t>> reach;
  for (const auto& [series, sibling] : siblings.sibling_of) {
    reach[sibling] = {selection.from_ns, selection.to_ns};
  }
  for (const Rows* rows : {&neighbours.before, &neighbours.after}) {
    for (size_t row = 0; row < rows->size(); ++row) {
      const auto sibling = siblings.sibling_of.find(rows->series[row]);
      if (sibling == siblings.sibling_of.end()) continue;
      auto& [from_ns, to_ns] = reach[sibling->second];
      from_ns = std::min(from_ns, rows->time_ns[row]);
      to_ns = std::max(to_ns, rows->time_ns[row]);
    }
  }
  std::map<int, Selection> reads;
  for (const auto& [sibling, range] : reach) {
    const auto [from_ns, to_ns] = range;
    const int size = std::bit_width(static_cast<uint64_t>(to_ns) - from_ns) / 3;
    Selection& read = reads.try_emplace(size, Selection{{}, from_ns, to_ns}).first->second;
    read.series.push_back(sibling);
    read.from_ns = std::min(read.from_ns, from_ns);
    read.to_ns = std::max(read.to_ns, to_ns);
  }
  return reads;
}

Result<SiblingFields> find_siblings(const Snapshot& snapshot, const Selection& selection,
                                    std::string_view field) {
  SiblingFields siblings;
  for (const SeriesId series : selection.series) {
    WEIR_ASSIGN(const std::optional<SeriesId> id, sibling_of(snapshot, series, field));
    if (id) siblings.sibling_of[series] = *id;
  }
  return siblings;
}

Status read_changes(const Snapshot& snapshot, const Selection& read,
                    std::optional<int64_t> look_until_ns, ChangeFold& fold, PageBuilder& out) {
  WEIR_ASSIGN(const Neighbours in_force, neighbours_of(snapshot, read, look_until_ns, out));
  return fold_series(snapshot, read, in_force, fold, out);
}

void add_change(std::vector<SiblingChange>& changes, int64_t time_ns, SiblingState state) {
  if (state != (changes.empty() ? 0 : changes.back().state)) changes.push_back({time_ns, state});
}

// A quality is its collector's word on its own samples. So each of a renamed sensor's samples goes
// by the quality under the same name, or by the last one until that has its first value.
Status read_quality_by_name(const Snapshot& snapshot, const Selection& read,
                            std::span<const std::optional<SeriesId>> by_name, ChangeFold& fold,
                            SiblingFields& siblings, PageBuilder& out) {
  WEIR_ASSIGN(const auto turns, JoinedRows::of(snapshot)->turns({read.from_ns, read.to_ns}));
  for (const JoinedRows::Turn& turn : turns) {
    const std::optional<SeriesId> id = by_name[turn.name];
    if (!id || siblings.changes.contains(*id)) continue;
    WEIR_TRY(read_changes(snapshot, {{*id}, read.from_ns, read.to_ns}, {}, fold, out));
  }
  WEIR_TRY(read_changes(snapshot, {read.series, read.from_ns, read.from_ns}, {}, fold, out));
  std::vector<SiblingChange>& joined = siblings.changes.at(read.series.front());
  SiblingState last = SiblingCursor(joined).state_at(read.from_ns);
  joined.clear();
  std::vector<SiblingCursor> cursors(by_name.size());
  for (size_t name = 0; name < by_name.size(); ++name) {
    if (!by_name[name] || !siblings.changes.contains(*by_name[name])) continue;
    cursors[name] = SiblingCursor(siblings.changes.at(*by_name[name]));
  }
  for (size_t at = 0; at < turns.size(); ++at) {
    const auto [from_ns, name] = turns[at];
    const int64_t start_ns = std::max(from_ns, read.from_ns);
    const SiblingState own = cursors[name].state_at(start_ns);
    add_change(joined, start_ns, last = own != 0 || !by_name[name] ? own : last);
    const int64_t end_ns = at + 1 < turns.size() ? turns[at + 1].from_ns - 1 : INT64_MAX;
    while (const SiblingChange* change = cursors[name].step(end_ns)) {
      add_change(joined, change->time_ns, last = change->state);
    }
  }
  return ok();
}

Result<SiblingFields> read_qualities(const Snapshot& snapshot, const Selection& selection,
                                     const Neighbours& neighbours, std::string_view field,
                                     StateOfText state_of, PageBuilder& out) {
  WEIR_ASSIGN(SiblingFields siblings, find_siblings(snapshot, selection, field));
  ChangeFold fold(siblings, state_of, out);
  for (const auto& [size, read] : plan_reads(siblings, selection, neighbours)) {
    std::vector<std::optional<SeriesId>> by_name;
    if (const JoinedRows* joined = JoinedRows::of(snapshot)) {
      WEIR_ASSIGN(by_name, joined->by_name(read.series.front()));
    }
    WEIR_TRY(by_name.empty() ? read_changes(snapshot, read, {}, fold, out)
                             : read_quality_by_name(snapshot, read, by_name, fold, siblings, out));
  }
  return siblings;
}

std::vector<SiblingChange> worse_of(SiblingCursor one, SiblingCursor other) {
  std::vector<SiblingChange> changes;
  for (int64_t time_ns = INT64_MIN;; ++time_ns) {
    add_change(changes, time_ns, std::max(one.state_at(time_ns), other.state_at(time_ns)));
    time_ns = std::min(one.same_until(), other.same_until());
    if (time_ns == INT64_MAX) return changes;
  }
}

void add_field(SiblingFields& all, SiblingFields more) {
  for (const auto& [series, sibling] : all.sibling_of) {
    if (!more.sibling_of.contains(series)) continue;
    all.changes.at(sibling) = worse_of(all.of(series), more.of(series));
  }
  all.sibling_of.merge(more.sibling_of);
  all.changes.merge(more.changes);
}

// By the words of OPC and IEC 61850, or by the first bits of an OPC UA status as Telegraf ends it.
// A number means one thing to one vendor and another to the next.
bool says_bad(const std::string& quality) {
  constexpr size_t kStatusBytes = std::string_view("(0x80000000)").size();
  if (quality.size() >= kStatusBytes && quality.rfind("(0x") == quality.size() - kStatusBytes &&
      quality[quality.size() - kStatusBytes + 3] >= '4')
    return true;
  return std::ranges::any_of(
      std::array{"bad", "uncertain", "invalid", "questionable"},
      [&](const char* word) { return absl::StartsWithIgnoreCase(quality, word); });
}

SiblingState judge_validity(const std::string& valid) {
  return valid == "false" ? kPoorQuality : kGoodQuality;
}

// A mark says nothing against the samples before its first.
Status presume_good(SiblingFields& marks) {
  for (auto& [sibling, changes] : marks.changes) {
    const std::vector<SiblingChange> said = std::exchange(changes, {{INT64_MIN, kGoodQuality}});
    for (const SiblingChange& change : said)
      add_change(changes, change.time_ns, std::max(change.state, kGoodQuality));
    WEIR_TRY(marks.memory.keep(changes.capacity() * sizeof(SiblingChange)));
  }
  absl::erase_if(marks.sibling_of,
                 [&](const auto& each) { return marks.changes.at(each.second).size() == 1; });
  return ok();
}

// `read` has one sibling, of which only the rollups may be left.
Status read_kept_changes(const Snapshot& snapshot, Selection read, const Selection& period,
                         ChangeFold& fold, SiblingFields& siblings) {
  constexpr int64_t kMarginNs = Duration(24h).count();
  const SeriesId sibling = read.series.front();
  const int64_t first_ns = read.from_ns;
  read.to_ns = add_saturating(read.to_ns, kMarginNs);
  for (__int128 width_ns = kMarginNs;; width_ns *= 8) {
    read.from_ns = static_cast<int64_t>(std::max<__int128>(first_ns - width_ns, INT64_MIN));
    siblings.changes[sibling].clear();
    WEIR_TRY(fold_rows(with_kept_rollups(snapshot, sibling), read, fold));
    if (read.from_ns == INT64_MIN ||
        SiblingCursor(siblings.changes[sibling]).state_at(first_ns) != 0)
      break;
  }
  const std::vector<SiblingChange>& changes = siblings.changes[sibling];
  for (size_t at = 0; at < changes.size() && changes[at].previous_ns <= period.to_ns; ++at) {
    const bool is_over = at + 1 < changes.size() && changes[at + 1].time_ns <= period.from_ns;
    if (changes[at].state != kUnknownQuality || is_over) continue;
    const SeriesView name = snapshot.catalog().name(sibling);
    return refused(
        "'{0} {1}' has only its rollups left around {2}, and they cannot tell which samples were "
        "bad. "
        "Leave that time out, or count all samples with quality := '{1}', good := '*'",
        name.key, name.field, format_wall(changes[at].time_ns));
  }
  return ok();
}

// Takes from `selection` the series whose marks in force have only their rollups left, and reads
// those.
Result<SiblingFields> read_kept_marks(const Snapshot& snapshot, Selection& selection,
                                      const Neighbours& neighbours, std::string_view field,
                                      StateOfText state_of, PageBuilder& out) {
  WEIR_ASSIGN(SiblingFields kept,
              find_siblings(snapshot, snapshot.is_overlaid() ? Selection() : selection, field));
  ChangeFold fold(kept, state_of, out);
  for (const auto& [size, read] : plan_reads(kept, selection, neighbours)) {
    for (const SeriesId sibling : read.series) {
      const std::optional<int64_t> kept_ns = rolled_up_through_ns(snapshot, sibling);
      if (!kept_ns) continue;
      WEIR_ASSIGN(const Rows in_force,
                  snapshot.newest({.series = {sibling}, .to_ns = read.from_ns}));
      if (in_force.size() > 0 && in_force.time_ns[0] > *kept_ns) continue;
      WEIR_TRY(read_kept_changes(snapshot, {{sibling}, read.from_ns, read.to_ns}, selection, fold,
                                 kept));
    }
  }
  absl::erase_if(kept.sibling_of,
                 [&](const auto& each) { return !kept.changes.contains(each.second); });
  std::erase_if(selection.series,
                [&](SeriesId series) { return kept.sibling_of.contains(series); });
  return kept;
}

// When the samples that `read`'s one sibling is about are those of a name that has this field.
Result<std::vector<TimeBounds>> times_with_field(const JoinedRows& joined, const Selection& read) {
  WEIR_ASSIGN(const auto by_name, joined.by_name(read.series.front()));
  if (by_name.empty()) return std::vector<TimeBounds>(1);
  WEIR_ASSIGN(const auto turns, joined.turns({read.from_ns, read.to_ns}));
  std::vector<TimeBounds> times;
  for (size_t at = 0; at < turns.size(); ++at) {
    const int64_t end_ns = at + 1 < turns.size() ? turns[at + 1].from_ns - 1 : INT64_MAX;
    if (by_name[turns[at].name]) times.push_back({turns[at].from_ns, end_ns});
  }
  return times;
}

// Adds those of `times` that are not after `through_ns`. The field that reaches furthest is named.
void add_lost(LostMarks& known, std::string_view field, std::vector<TimeBounds> times,
              int64_t through_ns) {
  for (TimeBounds& some : times) some.to_ns = std::min(some.to_ns, through_ns);
  std::erase_if(times, [](const TimeBounds& some) { return some.is_empty(); });
  if (times.empty()) return;
  if (known.times.empty() || times.back().to_ns > known.times.back().to_ns) known.field = field;
  for (const TimeBounds& some : std::exchange(known.times, {})) times.push_back(some);
  std::ranges::sort(times, {}, &TimeBounds::from_ns);
  for (const TimeBounds& some : times) {
    if (known.times.empty() || known.times.back().to_ns < some.from_ns) known.times.push_back(some);
    known.times.back().to_ns = std::max(known.times.back().to_ns, some.to_ns);
  }
}

// An expired mark may have been in force until the first that is left, or after a back-filled one.
Status note_lost_marks(const Snapshot& snapshot, const Selection& period,
                       const Neighbours& neighbours, const SiblingFields& marks,
                       std::string_view field, absl::flat_hash_map<SeriesId, LostMarks>& lost,
                       PageBuilder& out) {
  const Rows& before = neighbours.before;
  for (const auto& [series, sibling] : marks.sibling_of) {
    WEIR_ASSIGN(const std::optional<int64_t> marks_ns,
                samples_expired_until_ns(snapshot, sibling, Needed::row_or_rollup, INT64_MIN));
    if (!marks_ns) continue;
    int64_t through_ns = marks.of(series).same_until();
    // A renamed sensor's first change has the time at which the reading began, and not its own.
    if (through_ns < *marks_ns || snapshot.is_overlaid()) {
      const auto own = std::ranges::equal_range(before.series, series);
      const int64_t from_ns =
          own.empty() ? period.from_ns : before.time_ns[own.begin() - before.series.begin()];
      WEIR_ASSIGN(
          const std::optional<int64_t> unmarked_ns,
          last_unmarked_ns(snapshot, {{series}, from_ns, period.to_ns}, sibling, *marks_ns, out));
      through_ns = std::max(through_ns, unmarked_ns.value_or(INT64_MIN));
      // Rollups do not have each sample's time.
      if (rolled_up_through_ns(snapshot, series)) through_ns = std::max(through_ns, *marks_ns);
    }
    std::vector<TimeBounds> times(1);
    if (const JoinedRows* joined = JoinedRows::of(snapshot)) {
      const Selection read = plan_reads(marks, period, neighbours).begin()->second;
      WEIR_ASSIGN(times, times_with_field(*joined, read));
    }
    add_lost(lost[series], field, std::move(times), through_ns);
  }
  return ok();
}

// Only of the series that are marked bad at some time. Each is good until then.
Result<SiblingFields> read_marks(const Snapshot& snapshot, const Selection& selection,
                                 const Neighbours& neighbours,
                                 absl::flat_hash_map<SeriesId, LostMarks>& lost, PageBuilder& out) {
  SiblingFields all;
  const auto read = [&](std::string_view field) -> Status {
    const auto judge = [&](const std::string& text) {
      if (field == kValidField) return judge_validity(text);
      return says_bad(text) ? kPoorQuality : kGoodQuality;
    };
    Selection rest = selection;
    WEIR_ASSIGN(SiblingFields kept, read_kept_marks(snapshot, rest, neighbours, field, judge, out));
    WEIR_TRY(note_lost_marks(snapshot, selection, neighbours, kept, field, lost, out));
    add_field(all, std::move(kept));
    WEIR_ASSIGN(SiblingFields raw, read_qualities(snapshot, rest, neighbours, field, judge, out));
    WEIR_TRY(note_lost_marks(snapshot, selection, neighbours, raw, field, lost, out));
    add_field(all, std::move(raw));
    return ok();
  };
  for (const std::string_view field : kQualityFields) WEIR_TRY(read(field));
  WEIR_TRY(read(kValidField));
  WEIR_TRY(presume_good(all));
  return all;
}

}  // namespace

bool marks_bad_samples(std::string_view field) {
  return field == kValidField || std::ranges::count(kQualityFields, field) > 0;
}

Result<std::optional<SeriesId>> sibling_of(const Snapshot& snapshot, SeriesId series,
                                           std::string_view field) {
  if (const JoinedRows* joined = JoinedRows::of(snapshot)) return joined->sibling(field);
  SeriesView name = snapshot.catalog().name(series);
  name.field = field;
  const std::optional<SeriesId> sibling = snapshot.catalog().find(name);
  return sibling && *sibling < snapshot.series_count() ? sibling : std::nullopt;
}

SiblingCursor SiblingFields::of(SeriesId series) const {
  const auto sibling = sibling_of.find(series);
  if (sibling == sibling_of.end()) return {};
  return SiblingCursor(changes.at(sibling->second));
}

Result<SiblingFields> read_quality(const Snapshot& snapshot, const Selection& selection,
                                   const Neighbours& neighbours, const QualityFilter& filter,
                                   PageBuilder& out) {
  const auto judge = [&](const std::string& text) {
    // A spreadsheet saves `true` as TRUE.
    const bool is_boolean = text == "true" || text == "false";
    if (is_boolean && absl::EqualsIgnoreCase(filter.good, text)) return kGoodQuality;
    const std::string_view unpadded = std::string_view(text).substr(0, text.find('\0'));
    return wildcards_match(filter.good, unpadded, Backslash::escapes) ? kGoodQuality : kPoorQuality;
  };
  return read_qualities(snapshot, selection, neighbours, filter.field, judge, out);
}

Status DeclaredQualities::read(const Snapshot& snapshot, const Selection& selection,
                               const Neighbours& neighbours,
                               const std::optional<QualityFilter>& given,
                               const SensorCatalog& sensors, PageBuilder& out) {
  Selection undeclared{{}, selection.from_ns, selection.to_ns};
  std::map<std::pair<std::string, std::string>, std::vector<SeriesId>> groups;
  for (const SeriesId series : selection.series) {
    const SeriesView name = snapshot.catalog().name(series);
    const auto filter = given ? given : sensors.find(snapshot.source(), name).quality;
    if (!filter) {
      // The fields that tell of a fault are true while it lasts.
      const bool tells_of_faults =
          marks_bad_samples(name.field) || name.field == "stat" || name.field == "time_quality";
      if (heeds_marks_ && !tells_of_faults) undeclared.series.push_back(series);
    } else if (!heeds_marks_ || filter->good != "*" || !marks_bad_samples(filter->field)) {
      groups[{filter->field, filter->good}].push_back(series);
    }
  }
  WEIR_ASSIGN(marks_, read_marks(snapshot, undeclared, neighbours, lost_marks_, out));
  for (auto& [filter, series] : groups) {
    for (const SeriesId one : series) filter_of_[one] = by_filter_.size();
    const Selection group{std::move(series), selection.from_ns, selection.to_ns};
    WEIR_ASSIGN(SiblingFields fields,
                read_quality(snapshot, group, neighbours, {filter.first, filter.second}, out));
    if (heeds_marks_ && filter.second != "*")
      WEIR_TRY(
          note_lost_marks(snapshot, group, neighbours, fields, filter.first, lost_marks_, out));
    by_filter_.push_back(std::move(fields));
  }
  return ok();
}

std::optional<SiblingCursor> DeclaredQualities::of(SeriesId series) const {
  const auto filter = filter_of_.find(series);
  if (filter != filter_of_.end()) return by_filter_[filter->second].of(series);
  return marks_.sibling_of.contains(series) ? std::optional(marks_.of(series)) : std::nullopt;
}

std::optional<SeriesId> DeclaredQualities::field_of(SeriesId series) const {
  const auto& siblings = by_filter_[filter_of_.at(series)].sibling_of;
  const auto found = siblings.find(series);
  return found == siblings.end() ? std::nullopt : std::optional(found->second);
}

std::optional<LostMarks> DeclaredQualities::lost_marks_of(SeriesId series) const {
  const auto found = lost_marks_.find(series);
  return found == lost_marks_.end() ? std::nullopt : std::optional(found->second);
}

Result<SiblingFields> read_undeclared_quality(const Snapshot& snapshot, const Selection& selection,
                                              PageBuilder& out) {
  // The last is how Telegraf ends OPC UA's status Good.
  const auto judge = [](const std::string& text) {
    return absl::EqualsIgnoreCase(text, "good") || absl::EqualsIgnoreCase(text, "ok") ||
                   text.ends_with("(0x0)")
               ? kGoodQuality
               : kPoorQuality;
  };
  SiblingFields all;
  for (const std::string_view field : kQualityFields) {
    WEIR_ASSIGN(SiblingFields more, read_qualities(snapshot, selection, {}, field, judge, out));
    add_field(all, std::move(more));
  }
  WEIR_ASSIGN(SiblingFields valid,
              read_qualities(snapshot, selection, {}, kValidField, judge_validity, out));
  WEIR_TRY(presume_good(valid));
  add_field(all, std::move(valid));
  return all;
}

Result<SiblingFields> read_identity(const Snapshot& snapshot, const Selection& selection,
                                    const Neighbours& neighbours, const std::string& field,
                                    int64_t look_until_ns, PageBuilder& out) {
  const auto identify = [](const std::string& text) { return checksum(text) | 1; };
  WEIR_ASSIGN(SiblingFields siblings, find_siblings(snapshot, selection, field));
  ChangeFold fold(siblings, identify, out);
  for (const auto& [size, read] : plan_reads(siblings, selection, neighbours)) {
    WEIR_TRY(read_changes(snapshot, read, look_until_ns, fold, out));
  }
  return siblings;
}

}  // namespace weir
