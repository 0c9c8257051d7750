#include "query/sensors/joined_rows.h"

#include <list>

#include "span/rows.h"

namespace weir {

class JoinedRows::Merge final : public Scan {
 public:
  Merge(const JoinedRows& joined, Selection selection)
      : joined_(joined), selection_(std::move(selection)) {}

  Result<bool> next(Rows& rows) override {
    clear_rows(rows);
    WEIR_TRY(refill());
    while (inputs_.empty()) {
      if (opened_ == selection_.series.size()) return false;
      WEIR_TRY(open(selection_.series[opened_++]));
      WEIR_TRY(refill());
    }
    while (std::ranges::none_of(inputs_, &Input::is_used_up)) take_run(rows);
    rows.series.assign(rows.size(), selection_.series[opened_ - 1]);
    rows.position.clear();
    return true;
  }

  const std::vector<RunSummary>& summaries() const override { return none_; }

 private:
  struct Input {
    NamedSamples::Reader read;  // null if `rows` are all
    Rows rows;
    size_t row = 0;

    bool is_used_up() const { return row == rows.size(); }
    int64_t time_ns() const { return rows.time_ns[row]; }
  };

  Status open(SeriesId series) {
    const TimeBounds whole{selection_.from_ns, selection_.to_ns};
    inputs_.push_back({.rows = joined_.amended_in(series, whole)});
    WEIR_ASSIGN(const std::vector<NameInUse> parts, joined_.heeded_in(series, whole));
    for (const auto& [name, range] : parts) {
      WEIR_ASSIGN(NamedSamples* const samples, joined_.former_names_.samples_of(name));
      WEIR_ASSIGN(inputs_.emplace_back().read, samples->read(name.series, range));
    }
    return ok();
  }

  Status refill() {
    for (Input& input : inputs_) {
      if (!input.is_used_up() || !input.read) continue;
      input.row = 0;
      WEIR_ASSIGN(const bool more, input.read(input.rows));
      if (!more) clear_rows(input.rows);
    }
    inputs_.remove_if([](const Input& input) { return input.is_used_up(); });
    return ok();
  }

  void take_run(Rows& rows) {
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
  }

  const JoinedRows& joined_;
  const Selection selection_;
  size_t opened_ = 0;        // of its series
  std::list<Input> inputs_;  // by rank
  std::vector<RunSummary> none_;
};

Result<std::vector<NameInUse>> JoinedRows::names_in(SeriesId series, TimeBounds range) const {
  if (!names_.contains(series)) {
    const auto names_of = [&](SeriesId id) {
      return former_names_.names_of({snapshot_.source(), snapshot_.catalog().name(id).copy()});
    };
    WEIR_ASSIGN(std::vector<NameInUse> names, names_of(series));
    if (names.size() == 1 && series != sensor_) {
      WEIR_ASSIGN(names, names_of(sensor_));
      for (NameInUse& used : names) used.name.series.field = snapshot_.catalog().name(series).field;
    }
    names_[series] = std::move(names);
  }
  std::vector<NameInUse> cut;
  for (const auto& [name, own] : names_[series]) {
    const TimeBounds both{std::max(own.from_ns, range.from_ns), std::min(own.to_ns, range.to_ns)};
    if (both.from_ns <= both.to_ns) cut.push_back({name, both});
  }
  return cut;
}

Result<std::vector<NameInUse>> JoinedRows::heeded_in(SeriesId series, TimeBounds range) const {
  WEIR_ASSIGN(std::vector<NameInUse> parts, names_in(series, range));
  for (const Amendment& hole : amendments_) {
    if (series != sensor_ || hole.is_reading()) continue;
    for (const auto& [name, own] : std::exchange(parts, {})) {
      if (!hole.reaches(own.from_ns, own.to_ns)) {
        parts.push_back({name, own});
        continue;
      }
      if (own.from_ns < hole.from_ns) parts.push_back({name, {own.from_ns, hole.from_ns - 1}});
      if (own.to_ns > hole.to_ns) parts.push_back({name, {hole.to_ns + 1, own.to_ns}});
    }
  }
  return parts;
}

Rows JoinedRows::amended_in(SeriesId series, TimeBounds range) const {
  std::map<int64_t, const Amendment*> last_at;
  for (const Amendment& one : amendments_) {
    if (series == sensor_ && one.is_reading() && one.reaches(range.from_ns, range.to_ns)) {
      last_at[one.from_ns] = &one;
    }
  }
  Rows rows;
  for (const auto& [time_ns, one] : last_at)
    append_row(rows, series, time_ns, one->type, one->bits, {});
  return rows;
}

std::unique_ptr<Scan> JoinedRows::scan(const Selection& selection) const {
  return std::make_unique<Merge>(*this, selection);
}

Result<Rows> JoinedRows::newest(const Selection& selection) const {
  const TimeBounds whole{selection.from_ns, selection.to_ns};
  Rows all;
  for (const SeriesId series : selection.series) {
    Rows best = amended_in(series, whole);
    WEIR_ASSIGN(const std::vector<NameInUse> parts, heeded_in(series, whole));
    for (auto [name, range] : parts) {
      if (best.size() > 0 && best.time_ns.back() >= range.to_ns) continue;
      if (best.size() > 0) range.from_ns = std::max(range.from_ns, best.time_ns.back() + 1);
      WEIR_ASSIGN(NamedSamples* const samples, former_names_.samples_of(name));
      WEIR_ASSIGN(Rows found, samples->newest(name.series, range));
      if (found.size() > 0) best = std::move(found);
    }
    if (best.size() == 0) continue;
    append_rows(all, best, best.size() - 1, best.size());
    all.series.back() = series;
  }
  all.position.clear();
  return all;
}

}  // namespace weir
