#include "query/sensors/joined_rows.h"

#include <list>
#include <ranges>

#include "span/rows.h"

namespace weir {
namespace {

constexpr size_t kTurnsMax = size_t{4} << 20;  // 64 MiB

std::vector<NameInUse> cut_to(TimeBounds range, std::vector<NameInUse> names) {
  for (NameInUse& used : names) {
    used.range = {std::max(used.range.from_ns, range.from_ns),
                  std::min(used.range.to_ns, range.to_ns)};
  }
  return names;
}

// Merges the rows of several readers by time. At one time, that of the first counts.
class Inputs {
 public:
  void add(NamedSamples::Reader read, Rows rows = {}) {
    inputs_.push_back({added_++, std::move(read), std::move(rows)});
  }

  // False once all have ended.
  Result<bool> refill() {
    for (Input& input : inputs_) {
      if (!input.is_used_up() || !input.read) continue;
      input.row = 0;
      WEIR_ASSIGN(const bool more, input.read(input.rows));
      if (!more) clear_rows(input.rows);
    }
    inputs_.remove_if([](const Input& input) { return input.is_used_up(); });
    return !inputs_.empty();
  }

  bool has_run() const { return std::ranges::none_of(inputs_, &Input::is_used_up); }

  // Appends the next rows that are of one input, and returns its place.
  size_t take_run(Rows& rows) {
    Input& first = *std::ranges::min_element(inputs_, {}, &Input::time_ns);
    const std::vector<int64_t>& times = first.rows.time_ns;
    auto end = times.end();
    for (Input& other : inputs_) {
      if (&other == &first) continue;
      end = std::lower_bound(times.begin() + first.row + 1, end, other.time_ns());
      if (other.time_ns() == first.time_ns()) ++other.row;
    }
    append_rows(rows, first.rows, first.row, end - times.begin());
    first.row = end - times.begin();
    return first.place;
  }

 private:
  struct Input {
    size_t place = 0;
    NamedSamples::Reader read;  // null if `rows` are all
    Rows rows;
    size_t row = 0;

    bool is_used_up() const { return row == rows.size(); }
    int64_t time_ns() const { return rows.time_ns[row]; }
  };

  std::list<Input> inputs_;
  size_t added_ = 0;
};

}  // namespace

class JoinedRows::Merge final : public Scan {
 public:
  Merge(const JoinedRows& joined, Selection selection)
      : joined_(joined), selection_(std::move(selection)) {}

  Result<bool> next(Rows& rows) override {
    clear_rows(rows);
    while (true) {
      WEIR_ASSIGN(const bool more, inputs_.refill());
      if (more) break;
      if (opened_ == selection_.series.size()) return false;
      WEIR_TRY(open(selection_.series[opened_++]));
    }
    while (inputs_.has_run()) inputs_.take_run(rows);
    rows.series.assign(rows.size(), selection_.series[opened_ - 1]);
    rows.position.clear();
    return true;
  }

  const std::vector<RunSummary>& summaries() const override { return none_; }

 private:
  Status open(SeriesId series) {
    const TimeBounds whole{selection_.from_ns, selection_.to_ns};
    WEIR_ASSIGN(Rows added, joined_.added_in(series, whole));
    inputs_.add(nullptr, std::move(added));
    for (const NameInUse& part : joined_.heeded_in(series, whole)) {
      WEIR_ASSIGN(NamedSamples::Reader reader, joined_.read(part.name, part.range));
      inputs_.add(std::move(reader));
    }
    return ok();
  }

  const JoinedRows& joined_;
  const Selection selection_;
  size_t opened_ = 0;  // of its series
  Inputs inputs_;
  std::vector<RunSummary> none_;
};

Result<std::unique_ptr<JoinedRows>> JoinedRows::open(FormerNames& former_names, SeriesId series,
                                                     std::vector<NameInUse> names, Use use) {
  std::unique_ptr<JoinedRows> joined(new JoinedRows(former_names, series, use));
  WEIR_TRY(joined->add_track(std::move(names)).status());
  return joined;
}

// An amendment may be for a time before the sensor had that name, unless another had it then. A
// reading may also be for a time after, if the name has not been used since.
Result<SeriesId> JoinedRows::add_track(std::vector<NameInUse> names) const {
  std::vector<Amendment> amendments;
  for (const NameInUse& used : names) {
    const std::span<const Amendment> own =
        former_names_.catalog().amendments_of(used.name.source, SeriesView::of(used.name.series));
    if (own.empty() || use_ == Use::trend || use_ == Use::unamended) continue;
    WEIR_ASSIGN(const int64_t free_ns, former_names_.free_since_ns(used));
    WEIR_ASSIGN(const bool is_left, former_names_.is_out_of_use(used.name, used.until_ns));
    for (Amendment one : own) {
      one.from_ns = std::max(one.from_ns, std::min(free_ns, used.range.from_ns));
      if (!is_left || !one.is_reading()) one.to_ns = std::min(one.to_ns, used.range.to_ns);
      const bool is_heeded = use_ == Use::bill || one.kind != Amendment::Kind::estimated;
      if (is_heeded && one.from_ns <= one.to_ns) amendments.push_back(std::move(one));
    }
  }
  std::ranges::sort(amendments, {},
                    [](const Amendment& one) { return std::pair(one.from_ns, one.number); });
  tracks_.push_back({std::move(names), std::move(amendments)});
  return sensor_ + tracks_.size() - 1;
}

Result<std::optional<SeriesId>> JoinedRows::sibling(std::string_view field) const {
  if (const auto known = siblings_.find(field); known != siblings_.end()) return known->second;
  WEIR_ASSIGN(const auto names, former_names_.names_of_field(track(sensor_).names, field));
  std::optional<SeriesId> id;
  for (size_t at = 0; at < names.size() && !id; ++at) {
    WEIR_ASSIGN(const bool is_there, former_names_.exists(names[at].name));
    if (!is_there) continue;
    WEIR_ASSIGN(id, add_track(names));
  }
  return siblings_[std::string(field)] = id;
}

Result<std::vector<std::optional<SeriesId>>> JoinedRows::by_name(SeriesId sibling) const {
  const Track& whole = track(sibling);
  std::vector<std::optional<SeriesId>> ids;
  if (whole.names.size() == 1 || !std::ranges::equal(whole.names, track(sensor_).names, {},
                                                     &NameInUse::until_ns, &NameInUse::until_ns)) {
    return ids;
  }
  for (const NameInUse& used : whole.names) {
    WEIR_ASSIGN(const bool is_there, former_names_.exists(used.name));
    ids.emplace_back();
    if (!is_there) continue;
    ids.back() = sensor_ + tracks_.size();
    tracks_.push_back({{{used.name}}, whole.amendments});
  }
  return ids;
}

Result<std::optional<int64_t>> JoinedRows::expired_until_ns(SeriesId series, Needed needed,
                                                            int64_t since_ns) const {
  std::optional<int64_t> last_ns;
  for (const auto& [name, range, until_ns] : track(series).names) {
    if (range.is_empty() || range.to_ns < since_ns || !former_names_.may_read(name)) continue;
    WEIR_ASSIGN(NamedSamples* const samples, former_names_.samples_of(name));
    WEIR_ASSIGN(const std::optional<int64_t> own_ns,
                samples->expired_until_ns(name.series, needed));
    if (own_ns >= range.from_ns) last_ns = std::max(last_ns, std::min(own_ns, {range.to_ns}));
  }
  return last_ns;
}

Result<NamedSamples::Reader> JoinedRows::read(const SourcedName& name, TimeBounds range) const {
  if (range.is_empty()) return nullptr;
  WEIR_ASSIGN(NamedSamples* const samples, former_names_.samples_of(name));
  if (use_ == Use::trend) WEIR_TRY(samples->check_rows_are_left(name.series, range));
  return samples->read(name.series, range);
}

Result<Rows> JoinedRows::newest(const SourcedName& name, TimeBounds range) const {
  WEIR_ASSIGN(NamedSamples* const samples, former_names_.samples_of(name));
  WEIR_ASSIGN(Rows found, samples->newest(name.series, range));
  if (found.size() > 0) range.from_ns = found.time_ns[0];
  if (use_ == Use::trend) WEIR_TRY(samples->check_rows_are_left(name.series, range));
  return found;
}

std::vector<NameInUse> JoinedRows::heeded_in(SeriesId series, TimeBounds range) const {
  std::vector<NameInUse> parts = cut_to(range, track(series).names);
  for (const Amendment& hole : track(series).amendments) {
    if (hole.is_reading()) continue;
    for (const auto& [name, own, until_ns] : std::exchange(parts, {})) {
      if (own.is_empty() || !hole.reaches(own.from_ns, own.to_ns)) {
        parts.push_back({name, own});
        continue;
      }
      if (own.from_ns < hole.from_ns) parts.push_back({name, {own.from_ns, hole.from_ns - 1}});
      if (own.to_ns > hole.to_ns) parts.push_back({name, {hole.to_ns + 1, own.to_ns}});
    }
  }
  return parts;
}

// To a trend, a text ends the value in force.
Status JoinedRows::add_ends_of_delivery(TimeBounds range, std::map<int64_t, Rows>& added) const {
  const std::vector<NameInUse>& names = track(sensor_).names;
  for (size_t at = 1; at < names.size(); ++at) {
    if (!former_names_.may_read(names[at].name)) continue;
    const int64_t through_ns = former_names_.source_of(names[at].name)->standing().delivered_ns;
    if (through_ns >= names[at].range.to_ns) continue;
    const int64_t end_ns = std::max(through_ns + 1, names[at].range.from_ns);
    if (!range.contains(end_ns)) continue;
    WEIR_ASSIGN(const std::optional<size_t> last, name_at(end_ns));
    if (last >= at) append_text_row(added[end_ns], sensor_, end_ns, "", {});
  }
  return ok();
}

// A quality or a serial number may be written only when it changes, and so before its name counts.
Status JoinedRows::add_values_in_force(const Track& sibling, TimeBounds range,
                                       std::map<int64_t, Rows>& added) const {
  for (const auto& [name, own, until_ns] : sibling.names) {
    if (own.from_ns == INT64_MIN || own.is_empty() || !range.contains(own.from_ns)) continue;
    if (!former_names_.may_read(name)) continue;
    WEIR_ASSIGN(const int64_t free_ns, former_names_.free_since_ns({name, own, own.from_ns + 1}));
    WEIR_ASSIGN(Rows last, newest(name, {free_ns, own.from_ns}));
    const auto disregards = [&](const Amendment& one) {
      return !one.is_reading() && one.reaches(last.time_ns[0], last.time_ns[0]);
    };
    if (last.size() == 0 || std::ranges::any_of(sibling.amendments, disregards)) continue;
    last.time_ns[0] = own.from_ns;
    added[own.from_ns] = std::move(last);
  }
  return ok();
}

Result<Rows> JoinedRows::added_in(SeriesId series, TimeBounds range) const {
  std::map<int64_t, Rows> added;  // of those at one time, the last counts
  if (series != sensor_) WEIR_TRY(add_values_in_force(track(series), range, added));
  if (series == sensor_ && use_ == Use::trend) WEIR_TRY(add_ends_of_delivery(range, added));
  for (const Amendment& one : track(series).amendments) {
    if (!one.is_reading() || !one.reaches(range.from_ns, range.to_ns)) continue;
    append_row(added[one.from_ns], series, one.from_ns, one.type, one.bits, {});
  }
  Rows rows;
  for (const auto& [time_ns, some] : added) append_rows(rows, some, some.size() - 1, some.size());
  return rows;
}

std::unique_ptr<Scan> JoinedRows::scan(const Selection& selection) const {
  return std::make_unique<Merge>(*this, selection);
}

Result<std::pair<Rows, std::optional<size_t>>> JoinedRows::newest_among(
    std::span<const NameInUse> parts, Rows best) const {
  std::optional<size_t> place;
  for (size_t at = 0; at < parts.size(); ++at) {
    TimeBounds range = parts[at].range;
    if (range.is_empty() || (best.size() > 0 && best.time_ns.back() >= range.to_ns)) continue;
    if (best.size() > 0) range.from_ns = std::max(range.from_ns, best.time_ns.back() + 1);
    WEIR_ASSIGN(Rows found, newest(parts[at].name, range));
    if (found.size() == 0) continue;
    best = std::move(found);
    place = at;
  }
  return std::pair(std::move(best), place);
}

Result<Rows> JoinedRows::newest(const Selection& selection) const {
  const TimeBounds whole{selection.from_ns, selection.to_ns};
  Rows all;
  for (const SeriesId series : selection.series) {
    // Most often the present name has the row, and nothing before that needs to be read.
    const SourcedName& present = track(series).names.front().name;
    std::vector<NameInUse> parts = heeded_in(series, whole);
    const auto formers =
        std::ranges::find_if(parts, [&](const NameInUse& part) { return part.name != present; });
    WEIR_ASSIGN(auto best, newest_among({parts.begin(), formers}, {}));
    const int64_t from_ns = best.second ? best.first.time_ns[0] : whole.from_ns;
    WEIR_ASSIGN(Rows added, added_in(series, {from_ns, whole.to_ns}));
    if (added.size() > 0) best.first = std::move(added);
    WEIR_ASSIGN(best, newest_among({formers, parts.end()}, best.first));
    if (best.first.size() == 0) continue;
    append_rows(all, best.first, best.first.size() - 1, best.first.size());
    all.series.back() = series;
  }
  all.position.clear();
  return all;
}

Result<std::optional<size_t>> JoinedRows::name_at(int64_t time_ns) const {
  WEIR_ASSIGN(const auto best, newest_among(cut_to({.to_ns = time_ns}, track(sensor_).names), {}));
  return best.second;
}

Result<std::vector<JoinedRows::Turn>> JoinedRows::turns(TimeBounds range) const {
  const std::vector<NameInUse> names = cut_to(range, track(sensor_).names);
  std::vector<Turn> turns;
  const auto note = [&](int64_t from_ns, size_t name) {
    if (turns.empty()) turns.push_back({INT64_MIN, name});
    if (turns.back().name != name) turns.push_back({from_ns, name});
  };
  if (std::ranges::count(names, kNoUntil, &NameInUse::until_ns) == 1) {
    for (size_t at = names.size(); at-- > 0;) {
      if (!names[at].range.is_empty()) note(names[at].range.from_ns, at);
    }
    return turns;
  }
  WEIR_ASSIGN(const std::optional<size_t> first, name_at(range.from_ns));
  if (first) note(range.from_ns, *first);
  Inputs inputs;
  for (const NameInUse& used : names) {
    WEIR_ASSIGN(NamedSamples::Reader reader, read(used.name, used.range));
    inputs.add(std::move(reader));
  }
  for (Rows run; turns.size() <= kTurnsMax;) {
    WEIR_ASSIGN(const bool more, inputs.refill());
    if (!more) return turns;
    clear_rows(run);
    const size_t name = inputs.take_run(run);
    note(run.time_ns[0], name);
  }
  return too_large("two names of a sensor take turns over {} times: give alias_until", kTurnsMax);
}

Result<std::vector<TimeBounds>> JoinedRows::conflicts(SeriesId series) const {
  std::vector<TimeBounds> all;
  for (const auto& [name, own, until_ns] : track(series).names) {
    if (own.is_empty() || !former_names_.may_read(name)) continue;
    TimeBounds range = own;
    if (series != sensor_ && own.from_ns > INT64_MIN) {
      WEIR_ASSIGN(const Rows in_force, newest(name, {.to_ns = own.from_ns}));
      range.from_ns = in_force.size() > 0 ? in_force.time_ns[0] : INT64_MIN;
    }
    WEIR_ASSIGN(const auto found, former_names_.source_of(name)->conflicts(name.series, range));
    for (const auto& [from_ns, to_ns] : found) {
      all.push_back({std::max(from_ns, own.from_ns), std::max(to_ns, own.from_ns)});
    }
  }
  return all;
}

}  // namespace weir
