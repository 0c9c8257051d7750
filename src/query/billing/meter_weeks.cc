#include "query/billing/meter_weeks.h"

#include <absl/container/flat_hash_map.h>

#include <map>

#include "query/billing/calm_meters.h"
#include "query/billing/meter_checks.h"
#include "query/billing/meter_conflicts.h"
#include "query/billing/meter_load.h"

namespace weir {
namespace {

// The search for the meter at work gives up after a year, unless the register has shown next to
// nothing but zero.
constexpr int64_t kSideWeeksMax = 53;
constexpr uint64_t kNotZeroMin = 8;
// Three weeks of a fast meter are 60,480 readings. Only a series that keeps falling has far more.
constexpr size_t kSideReadingsMax = 65536;
// A week with a suspect step is judged again with this many, which show a load that comes monthly.
constexpr int64_t kRareLoadWeeks = 26;
// What is read at a time of a meter whose sides reach further than most.
constexpr int64_t kFurtherWeeks = 12;
// Their qualities and serial numbers are held together.
constexpr size_t kMetersAtOnce = 128;

// What the readings on one side of a week show, from the nearest outwards.
class Side {
 public:
  Side(int64_t weeks_min, int64_t weeks_max) : weeks_min_(weeks_min), weeks_max_(weeks_max) {}

  // A detour from which the register came back is no progress.
  void note(const Reading& reading) {
    ++size_;
    if (reading.value == 0 || is_at_work()) return;
    not_zero_ += reading.count;
    progress_ = progress_at_.try_emplace(reading.value, progress_ + 1).first->second;
  }

  // Whether it needs no readings that are this many weeks away, or more.
  bool ends_before(int64_t weeks) const {
    if (size_ >= kSideReadingsMax) return true;
    return weeks > weeks_min_ && (is_at_work() || (weeks > weeks_max_ && not_zero_ >= kNotZeroMin));
  }
  size_t size() const { return size_; }

 private:
  bool is_at_work() const { return progress_ > kWorkingChanges; }

  const int64_t weeks_min_;
  const int64_t weeks_max_;
  size_t size_ = 0;
  uint64_t not_zero_ = 0;
  size_t progress_ = 0;                                // in changes of value
  absl::flat_hash_map<uint64_t, size_t> progress_at_;  // by the value's lower bits
};

bool is_good(const Reading& reading) { return (reading.flags & kStray) == 0; }

// The time of the last good one of `readings`.
std::optional<int64_t> last_good_ns(std::span<const Reading> readings) {
  const auto last = std::find_if(readings.rbegin(), readings.rend(), is_good);
  return last != readings.rend() ? std::optional(last->time_ns) : std::nullopt;
}

int64_t horizon_of(const Metering& metering) {
  return std::max(metering.horizon_ns,
                  add_saturating(metering.edges_ns.back(), metering.tolerance_ns));
}

Selection weeks_of(const Metering& metering, std::vector<SeriesId> series, int64_t first,
                   int64_t last) {
  const int64_t end_ns = start_of_week(last + 1);
  return {std::move(series), start_of_week(first),
          std::min(end_ns == INT64_MAX ? end_ns : end_ns - 1, horizon_of(metering))};
}

struct Inquiry : MeterScan {
  int64_t horizon_ns;
};

class Judge {
 public:
  // `history` and `exchanges` were read over `range`, which is of whole weeks up to the horizon.
  Judge(const Inquiry& inquiry, MeterHistory& history, std::vector<Exchange> exchanges,
        const Selection& range)
      : inquiry_(inquiry),
        history_(history),
        readings_(history.readings),
        exchanges_(std::move(exchanges)),
        range_{{history.series}, range.from_ns, range.to_ns} {}

  Status run() {
    const int64_t start_ns = inquiry_.metering.edges_ns.front();
    const int64_t stop_ns = inquiry_.metering.edges_ns.back();
    int64_t first = week_of(start_ns);
    int64_t end = first;
    for (bool is_past = false; !is_past;) {
      WEIR_ASSIGN(const std::optional<int64_t> week, week_from(end));
      if (!week) break;
      WEIR_ASSIGN(const std::span<const Reading> judged, judge(*week));
      is_past = last_good_ns(judged) > stop_ns;
      end = *week + 1;
    }
    const auto opens = [&](const Reading& reading) {
      return reading.time_ns <= start_ns && is_good(reading);
    };
    while (std::ranges::none_of(of_week(first), opens)) {
      WEIR_ASSIGN(const std::optional<int64_t> week, week_before(first));
      if (!week) break;
      first = *week;
      WEIR_TRY(judge(first).status());
    }
    readings_.resize(index_of(end));
    readings_.erase(readings_.begin(), readings_.begin() + index_of(first));
    doubt_seams();
    restore_edges();
    doubt_hitches();
    return ok();
  }

 private:
  // Of the first reading in this week or later.
  size_t index_of(int64_t week) const {
    const auto week_of_reading = [](const Reading& reading) { return week_of(reading.time_ns); };
    return std::ranges::lower_bound(readings_, week, {}, week_of_reading) - readings_.begin();
  }
  std::span<Reading> of_week(int64_t week) {
    return {readings_.begin() + index_of(week), readings_.begin() + index_of(week + 1)};
  }

  // The nearest week with readings.
  Result<std::optional<int64_t>> week_from(int64_t week) {
    while (index_of(week) == readings_.size() && has_later()) WEIR_TRY(read_later());
    if (index_of(week) == readings_.size()) return std::nullopt;
    return week_of(readings_[index_of(week)].time_ns);
  }
  Result<std::optional<int64_t>> week_before(int64_t week) {
    while (index_of(week) == 0 && has_earlier()) WEIR_TRY(read_earlier());
    if (index_of(week) == 0) return std::nullopt;
    return week_of(readings_[index_of(week) - 1].time_ns);
  }

  bool has_later() const { return range_.to_ns < inquiry_.horizon_ns; }
  bool has_earlier() const { return range_.from_ns > INT64_MIN; }

  Status read_later() {
    const auto any = [](const Rows&, size_t) { return true; };
    WEIR_ASSIGN(const Rows next,
                nearest_outside(inquiry_.snapshot, range_, inquiry_.horizon_ns, any, inquiry_.out));
    range_.to_ns = inquiry_.horizon_ns;
    if (next.size() == 0) return ok();
    const int64_t week = week_of(next.time_ns[0]);
    const Selection more = weeks_of(inquiry_.metering, range_.series, week, week + kFurtherWeeks);
    range_.to_ns = more.to_ns;
    return read(more, readings_.size());
  }

  Status read_earlier() {
    WEIR_ASSIGN(const Rows last,
                inquiry_.snapshot.newest({.series = range_.series, .to_ns = range_.from_ns - 1}));
    range_.from_ns = INT64_MIN;
    if (last.size() == 0) return ok();
    const int64_t week = week_of(last.time_ns[0]);
    const Selection more = weeks_of(inquiry_.metering, range_.series, week - kSideWeeks, week);
    range_.from_ns = more.from_ns;
    return read(more, 0);
  }

  Status read(const Selection& more, size_t at) {
    const auto insert = [&](const MeterHistory& part) {
      readings_.insert(readings_.begin() + at, part.readings.begin(), part.readings.end());
      std::vector<Stop>& hitches = history_.hitches;
      hitches.insert(hitches.end(), part.hitches.begin(), part.hitches.end());
      return check_size(history_);
    };
    WEIR_TRY(read_meters(inquiry_, more, insert));
    if (readings_.empty()) return ok();
    const Selection all{range_.series, readings_.front().time_ns, readings_.back().time_ns};
    WEIR_ASSIGN(const SiblingFields serials,
                read_serials(inquiry_.snapshot, all, inquiry_.metering, inquiry_.out));
    exchanges_ = exchanges_of(serials, history_.series, inquiry_.metering);
    return ok();
  }

  // How many readings after the week it is judged with.
  Result<size_t> side_after(int64_t week, int64_t weeks_min) {
    for (Side side(weeks_min, std::max(kSideWeeksMax, rest_weeks()));;) {
      for (size_t at = index_of(week + 1) + side.size(); at < readings_.size(); ++at) {
        if (side.ends_before(week_of(readings_[at].time_ns) - week)) return side.size();
        side.note(readings_[at]);
      }
      if (!has_later() || side.ends_before(week_of(range_.to_ns) + 1 - week)) return side.size();
      WEIR_TRY(read_later());
    }
  }

  Result<size_t> side_before(int64_t week, int64_t weeks_min, int64_t weeks_max) {
    for (Side side(weeks_min, weeks_max);;) {
      for (size_t at = index_of(week) - side.size(); at-- > 0;) {
        if (side.ends_before(week - week_of(readings_[at].time_ns))) return side.size();
        side.note(readings_[at]);
      }
      if (!has_earlier() || side.ends_before(week + 1 - week_of(range_.from_ns)))
        return side.size();
      WEIR_TRY(read_earlier());
    }
  }

  // Returns the week's readings, of which it has some.
  Result<std::span<const Reading>> judge(int64_t week) {
    WEIR_ASSIGN(const std::span<const Reading> own, judge_with(week, kSideWeeks));
    const auto is_suspect = [](const Reading& reading) { return reading.flags == kSuspect; };
    if (history_.rules.limit.is_stated() || std::ranges::none_of(own, is_suspect)) return own;
    return judge_with(week, kRareLoadWeeks);
  }

  // A standstill that reaches this far from a week is longer than `rests`.
  int64_t rest_weeks() const { return history_.rules.rests_ns.value_or(0) / kWeekNs + 2; }

  Result<std::span<const Reading>> judge_with(int64_t week, int64_t side_weeks) {
    WEIR_ASSIGN(const size_t after, side_after(week, side_weeks));
    // A register that has not moved since has no rise to judge by its earlier ones.
    const bool is_idle = of_week(week)[0].value == readings_[index_of(week + 1) + after - 1].value;
    const int64_t weeks_max = std::max(is_idle ? kSideWeeks : kSideWeeksMax, rest_weeks());
    WEIR_ASSIGN(const size_t before, side_before(week, side_weeks, weeks_max));
    const std::span<Reading> own = of_week(week);
    std::vector<Reading> view(own.data() - before, own.data() + own.size() + after);
    for (Reading& reading : view) {
      reading.flags = 0;
      reading.is_break = reading.may_lag = false;
    }
    std::vector<Exchange> exchanges = exchanges_;
    std::erase_if(exchanges, [&](const Exchange& exchange) {
      return exchange.by_ns < view.front().time_ns || exchange.after_ns >= view.back().time_ns;
    });
    const bool is_cut = std::max(before, after) >= kSideReadingsMax;
    for (const Stop& stop :
         check_readings(view, exchanges, history_.rules, history_.expired, is_cut)) {
      if (week_of(stop.first_ns) <= week && week <= week_of(stop.lags_through_ns)) {
        history_.stops.push_back(stop);
      }
    }
    std::copy_n(view.begin() + before, own.size(), own.begin());
    comes_from_ns_[week] = last_good_ns(std::span(view).first(before));
    WEIR_TRY(inquiry_.out.pulse());
    return own;
  }

  // Two weeks may differ on whether a reading is stray. The step between them was then not checked.
  void doubt_seams() {
    const Reading* last = nullptr;
    for (Reading& reading : readings_) {
      if (!is_good(reading)) continue;
      const int64_t week = week_of(reading.time_ns);
      if (last != nullptr && week_of(last->time_ns) != week &&
          comes_from_ns_[week] != last->time_ns) {
        reading.flags = kSuspect;
      }
      last = &reading;
    }
  }

  // A reading that was thinned out is as good as the step that it lies in.
  void restore_edges() {
    std::vector<Reading> all;
    all.reserve(readings_.size() + history_.beside_edges.size());
    auto next = history_.beside_edges.begin();
    for (size_t at = 0; at < readings_.size(); ++at) {
      Reading to = readings_[at];
      uint64_t counted = 0;
      for (; next != history_.beside_edges.end() && next->time_ns < to.time_ns; ++next) {
        if (at == 0) continue;
        const Reading& from = readings_[at - 1];
        if (next->value < from.value || next->value > to.value) continue;
        Reading& reading = all.emplace_back(*next);
        reading.count -= std::exchange(counted, next->count);
        reading.may_lag = next->value == to.value ? to.may_lag : from.may_lag;
        // A register that rolls over to exactly 0 counts on from a zero that is taken for stray.
        const bool counts_on = from.flags == kStrayZero && next->value != 0;
        reading.flags = is_good(from) || counts_on ? to.flags : from.flags;
        if (is_good(reading)) to.flags &= ~kRollover;
      }
      all.emplace_back(to).count -= counted;
    }
    readings_ = std::move(all);
  }

  void doubt_hitches() {
    for (const Stop& hitch : history_.hitches) {
      const auto first = std::ranges::lower_bound(readings_, hitch.first_ns, {}, &Reading::time_ns);
      auto reading = first;
      for (; reading != readings_.end() && reading->time_ns <= hitch.lags_through_ns; ++reading) {
        reading->may_lag = true;
      }
      if (reading != first) history_.stops.push_back(hitch);
    }
  }

  const Inquiry& inquiry_;
  MeterHistory& history_;
  std::vector<Reading>& readings_;
  std::vector<Exchange> exchanges_;
  Selection range_;  // that has been read
  // For each week, the good reading before it, as it was judged with that week.
  std::map<int64_t, std::optional<int64_t>> comes_from_ns_;
};

}  // namespace

// Most meters have a good reading within a day of each edge.
Selection weeks_around(const Metering& metering, std::vector<SeriesId> meters) {
  const int64_t stop_ns = add_saturating(metering.edges_ns.back(), metering.tolerance_ns);
  return weeks_of(metering, std::move(meters),
                  week_of(add_saturating(metering.edges_ns.front(), -kWeekNs / 7)) - kSideWeeks,
                  week_of(add_saturating(stop_ns, kWeekNs / 7)) + kSideWeeks);
}

Status judge_meters(const MeterScan& scan, const Selection& selection, Verdicts verdicts,
                    absl::FunctionRef<Status(MeterHistory&)> visit) {
  const Metering& metering = scan.metering;
  WEIR_TRY(check_edges(metering.edges_ns));
  if (metering.tolerance_ns < 0 || metering.step_ns <= 0 || metering.scale == 0) {
    return invalid("a tolerance is not negative, and a step and a scale are positive");
  }
  const Inquiry inquiry{scan, horizon_of(metering)};
  for (Selection& part : split(selection, selection.series.size() / kMetersAtOnce + 1)) {
    Selection range = weeks_around(metering, std::move(part.series));
    WEIR_ASSIGN(const SiblingFields serials,
                read_serials(scan.snapshot, range, metering, scan.out));
    WEIR_ASSIGN(MeterConflicts conflicts, read_conflicts(scan, range.series));
    std::map<SeriesId, MeterHistory> calm;
    if (verdicts == Verdicts::for_a_total && metering.edges_ns.size() == 2 &&
        !scan.snapshot.is_overlaid()) {
      WEIR_ASSIGN(calm, read_calm_meters(scan, range, range.to_ns == inquiry.horizon_ns, serials));
      std::erase_if(range.series, [&](SeriesId series) { return calm.contains(series); });
    }
    const auto visit_calm_before = [&](SeriesId end) {
      for (auto next = calm.begin(); next != calm.end() && next->first < end;
           next = calm.erase(next)) {
        next->second.conflicts = std::move(conflicts[next->first]);
        WEIR_TRY(visit(next->second));
      }
      return ok();
    };
    const auto judge = [&](MeterHistory& history) {
      WEIR_TRY(visit_calm_before(history.series));
      history.conflicts = std::move(conflicts[history.series]);
      WEIR_TRY(
          Judge(inquiry, history, exchanges_of(serials, history.series, metering), range).run());
      return visit(history);
    };
    WEIR_TRY(read_meters(scan, range, judge));
    WEIR_TRY(visit_calm_before(UINT32_MAX));
  }
  return ok();
}

}  // namespace weir
