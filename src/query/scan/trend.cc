// Time-weighted means and extremes for each bucket, with or without samples in it.
#include "query/scan/trend.h"

#include <algorithm>

#include "base/all_equal.h"
#include "query/billing/fillers.h"
#include "query/scan/expired_samples.h"
#include "query/scan/first_gaps.h"
#include "query/scan/fold.h"
#include "query/scan/kept_trend.h"
#include "query/scan/sibling_fields.h"
#include "store/common/gallop.h"
#include "store/read/kept_rollups.h"
#include "store/rollup/polling_period.h"

namespace weir {
namespace {

using Wide = Totals::Wide;

// What a bucket has besides its samples and the steps between them.
struct Bucket {
  int64_t covered_ns = 0;
  Wide step_area = 0;
  Wide linear_area = 0;
  // The first sample whose value may or may not have lasted through a silence in the bucket.
  std::optional<int64_t> doubt_ns;
  // The first from which a line leads to the next sample only if its value lasted until then.
  std::optional<int64_t> line_doubt_ns;
  // The first after which the sensor was silent for longer than its declared hold.
  std::optional<int64_t> lapsed_ns;
  bool lacks_marks = false;  // of a sample that counts in it

  // A value held for `length_ns`, while the line through it had the mean `linear`.
  void cover(int64_t length_ns, Wide held, Wide linear) {
    covered_ns += length_ns;
    step_area += held * static_cast<Wide>(length_ns);
    linear_area += linear * static_cast<Wide>(length_ns);
  }
};

// Exact in 64 unsigned bits, even between a device's 1677 and 2262.
double elapsed_ns(int64_t from_ns, int64_t to_ns) {
  return static_cast<double>(static_cast<uint64_t>(to_ns) - static_cast<uint64_t>(from_ns));
}

std::string explain_doubt(int64_t sample_ns) {
  return fmt::format(
      "the sensor was silent after {}, and may have been dead or steady: declare its hold",
      format_wall(sample_ns));
}

std::string explain_back_fill(int64_t sample_ns) {
  return fmt::format("the sample of {} was written late, and later ones may have expired",
                     format_wall(sample_ns));
}

std::string explain_lapse(int64_t sample_ns) {
  return fmt::format(
      "the sensor was silent after {} for longer than its hold, and may have died at any time in "
      "it",
      format_wall(sample_ns));
}

std::string explain_lost_marks(std::string_view field) {
  return fmt::format(
      "the field {0}, which tells the bad samples, has expired: to count all samples, give "
      "quality := '{0}', good := '*'",
      field);
}

class TrendFold final : public SeriesFold {
 public:
  TrendFold(const Snapshot& snapshot, const TrendScan& kind, const SensorCatalog& sensors,
            const DeclaredQualities& qualities, PageBuilder& out)
      : snapshot_(snapshot),
        kind_(kind),
        edges_(kind.edges_ns),
        sensors_(sensors),
        qualities_(qualities),
        out_(out) {}

  // A declared hold would carry a back-filled value over later ones that have expired.
  Status find_expired(const Selection& selection) {
    for (const SeriesId series : selection.series) {
      WEIR_ASSIGN(
          const auto until_ns,
          samples_expired_until_ns(snapshot_, series, Needed::row_or_rollup, selection.from_ns));
      if (until_ns) expired_until_ns_[series] = *until_ns;
    }
    return ok();
  }

  void begin(SeriesId series) override {
    series_ = series;
    explained_.reset();
    lost_marks_ = qualities_.lost_marks_of(series);
    if (lost_marks_) lost_marks_reason_ = explain_lost_marks(lost_marks_->field);
    index_ = 0;
    held_.reset();
    period_ = {};
    first_hold_ns_.reset();
    taken_hold_ns_.reset();
    Sensor sensor = sensors_.find(snapshot_.source(), snapshot_.catalog().name(series));
    hold_ns_ = kind_.hold_ns;
    if (!hold_ns_ && sensor.hold) hold_ns_ = sensor.hold->count();
    fillers_ = kind_.fillers.value_or(std::move(sensor.fillers));
    quality_ = qualities_.of(series);
  }

  // An undeclared series' rows wait until there are enough to tell its first polling period.
  Status add(const Rows& rows, size_t row, size_t end) override {
    if (hold_ns_ || first_hold_ns_) return fold(rows, row, end);
    const size_t waiting_end = std::min(end, row + PollingPeriod::kFirstGaps + 1 - first_.size());
    append_rows(first_, rows, row, waiting_end);
    if (first_.size() <= PollingPeriod::kFirstGaps) return ok();
    WEIR_TRY(fold_first(kind_.horizon_ns));
    return fold(rows, waiting_end, end);
  }

  Status end() override {
    if (first_.size() > 0) {
      // Without a neighbour after the period, the series has no later sample to look for.
      const int64_t last_ns = first_.time_ns.back();
      WEIR_TRY(fold_first(last_ns >= edges_.back() ? kind_.horizon_ns
                                                   : std::min(last_ns, kind_.horizon_ns)));
    }
    WEIR_TRY(end_if_silent_until(kind_.horizon_ns));
    WEIR_TRY(follow_quality(edges_.back()).status());
    return release(edges_.back());
  }

  bool can_take(const Summary& run, bool is_in_rhythm) const override {
    if (!run.is_run() || run.last_ns > kind_.horizon_ns ||
        run.last_ns >= *std::ranges::upper_bound(edges_, run.first_ns) ||
        (quality_ && quality_->changes_in(run.first_ns, run.last_ns))) {
      return false;
    }
    if (!run.has_numbers()) return hold_ns_ || is_in_rhythm;
    if (may_be_filler(fillers_, run.min.value, run.max.value)) return false;
    return hold_ns_ ? run.gap_max_ns <= *hold_ns_
                    : is_in_rhythm && run.kind == Summary::Kind::polled_run;
  }

  // The others count as its first sample does.
  Status take(const Summary& run) override {
    clear_rows(first_);
    first_hold_ns_ = run.hold_ns;
    WEIR_TRY(add_sample(run.first_ns, run.type, run.first_bits));
    if (held_ && run.count > 1) {
      totals_.steps(run);
      held_ = run.last();
    }
    taken_hold_ns_ = run.hold_ns;
    return ok();
  }

  bool follows_rhythm() const override { return !hold_ns_; }
  void resume(std::span<const int64_t> last_times_ns) override {
    period_ = PollingPeriod(last_times_ns);
    taken_hold_ns_.reset();
  }

 private:
  Status fold_first(int64_t until_ns) {
    WEIR_ASSIGN(first_hold_ns_, first_hold_ns(snapshot_, series_, first_.time_ns, until_ns));
    WEIR_TRY(fold(first_, 0, first_.size()));
    clear_rows(first_);
    return ok();
  }

  Status fold(const Rows& rows, size_t row, size_t end) {
    while ((row = add_steps(rows, row, end)) < end) {
      WEIR_TRY(add_sample(rows.time_ns[row], rows.type[row], rows.bits[row]));
      period_.note(rows.time_ns[row++]);
      taken_hold_ns_.reset();
    }
    return ok();
  }

  Status add_sample(int64_t time_ns, ValueType type, uint64_t bits) {
    WEIR_TRY(end_if_silent_until(std::min(time_ns, kind_.horizon_ns)));
    WEIR_ASSIGN(const bool good, follow_quality(time_ns));
    if (!good || type == ValueType::string || is_filler(fillers_, type, bits))
      return release(time_ns);
    held_type_ = type;
    return reach({time_ns, value_as_double(type, bits)});
  }

  // A sensor that is silent for longer than its hold may have died at any time in it, so its value
  // ends with its sample. This goes by the samples alone, so a bucket is the same in every period.
  Status end_if_silent_until(int64_t time_ns) {
    if (!held_ || !hold_ns_ || *hold_ns_ == INT64_MAX) return ok();
    const int64_t sample_ns = held_->time_ns;
    const int64_t expiry_ns = add_saturating(sample_ns, *hold_ns_);
    if (time_ns <= expiry_ns) return ok();
    held_.reset();
    return walk(sample_ns, expiry_ns, [&](int64_t, int64_t) {
      if (!bucket_.lapsed_ns) bucket_.lapsed_ns = sample_ns;
    });
  }

  bool in_period() const { return index_ + 1 < edges_.size(); }

  // Of the held value.
  int64_t hold_ns() const {
    if (hold_ns_) return *hold_ns_;
    if (taken_hold_ns_) return *taken_hold_ns_;
    return period_.gaps() < PollingPeriod::kFirstGaps ? *first_hold_ns_ : period_.hold_ns();
  }
  bool lasts(int64_t gap_ns) {
    const bool is_plain = hold_ns_ || taken_hold_ns_ || period_.gaps() < PollingPeriod::kFirstGaps;
    return is_plain ? gap_ns <= hold_ns() : period_.holds_for(gap_ns);
  }

  // A step from the held sample up to this time lies in its bucket.
  int64_t steps_end_ns() const {
    if (!held_ || !in_period() || held_->time_ns < edges_[index_]) return INT64_MIN;
    return std::min(edges_[index_ + 1] - 1, kind_.horizon_ns);
  }

  // Most samples follow another in their bucket, and need no decision. Returns the first row that
  // does.
  size_t add_steps(const Rows& rows, size_t row, size_t end) {
    // Looking ahead is cheap, but wasted beyond such a row.
    for (size_t reach = 64; row < end; reach = 1024) {
      const int64_t end_ns =
          std::min(steps_end_ns(), quality_ ? quality_->same_until() : INT64_MAX);
      if (!held_ || rows.time_ns[row] > end_ns || !lasts(rows.time_ns[row] - held_->time_ns)) break;
      const size_t last = gallop(rows.time_ns, row, std::min(end, row + reach), end_ns + 1);
      auto times_ns = std::span(rows.time_ns).subspan(row, end_of_numbers(rows, row, last) - row);
      times_ns = times_ns.first(times_ns.empty() ? 0 : count_held(times_ns));
      if (times_ns.empty()) break;
      totals_.steps(*held_, times_ns, held_type_, &rows.bits[row]);
      row += times_ns.size();
      held_ = {times_ns.back(), value_as_double(held_type_, rows.bits[row - 1])};
      if (times_ns.size() < reach) break;
    }
    return row;
  }

  // The first of these rows that has another type than the held one, or is a filler.
  size_t end_of_numbers(const Rows& rows, size_t row, size_t end) const {
    if (fillers_.empty() && rows.type[row] == held_type_ &&
        all_equal(std::span(rows.type).subspan(row, end - row))) {
      return end;
    }
    while (row < end && rows.type[row] == held_type_ &&
           !is_filler(fillers_, held_type_, rows.bits[row])) {
      ++row;
    }
    return row;
  }

  // How many of these times the value before lasts to.
  size_t count_held(std::span<const int64_t> times_ns) {
    if (!hold_ns_) {
      return period_.gaps() < PollingPeriod::kFirstGaps ? 0 : period_.note_while_held(times_ns);
    }
    if (gap_range(held_->time_ns, times_ns).second <= *hold_ns_) return times_ns.size();
    const auto is_silence = [&](int64_t from_ns, int64_t to_ns) {
      return to_ns - from_ns > *hold_ns_;
    };
    return std::ranges::adjacent_find(times_ns, is_silence) - times_ns.begin() + 1;
  }

  // Whether a sample at `time_ns` is good. A quality that turns bad ends the value in force.
  Result<bool> follow_quality(int64_t time_ns) {
    if (!quality_) return true;
    while (const SiblingChange* change = quality_->step(time_ns)) {
      if (change->state != kGoodQuality) WEIR_TRY(release(change->time_ns));
    }
    return quality_->state_at(time_ns) == kGoodQuality;
  }

  // Ends the held value if it does not last until `time_ns`. Without a declared hold, nothing
  // tells whether the series had a value from then on. Nor whether a line leads to the sample at
  // `time_ns`, which matters if that `slopes`.
  Status expire_before(int64_t time_ns, bool slopes) {
    if (!held_) return ok();
    int64_t gap_ns = 0;
    if (!__builtin_sub_overflow(time_ns, held_->time_ns, &gap_ns) && lasts(gap_ns)) return ok();
    const int64_t sample_ns = held_->time_ns;
    const int64_t expiry_ns = add_saturating(sample_ns, hold_ns());
    if (time_ns <= expiry_ns) return ok();
    WEIR_TRY(walk(sample_ns, expiry_ns, [&](int64_t from_ns, int64_t to_ns) {
      bucket_.cover(to_ns - from_ns, held_->value, held_->value);
      doubt_by_expiry(sample_ns);
      if (!hold_ns_ && slopes && !bucket_.line_doubt_ns) bucket_.line_doubt_ns = sample_ns;
    }));
    held_.reset();
    return walk(expiry_ns, time_ns, [&](int64_t, int64_t) {
      if (!hold_ns_ && !bucket_.doubt_ns) bucket_.doubt_ns = sample_ns;
    });
  }

  Status reach(const Point& point) {
    const bool slopes = held_ && point.time_ns <= kind_.horizon_ns && point.value != held_->value;
    WEIR_TRY(expire_before(point.time_ns, slopes));
    if (held_ && point.time_ns <= steps_end_ns()) {
      totals_.step(*std::exchange(held_, point), point);
      return ok();
    }
    WEIR_TRY(advance(point.time_ns, held_ && slopes ? (Wide{point.value} - held_->value) /
                                                          elapsed_ns(held_->time_ns, point.time_ns)
                                                    : 0));
    if (in_period() && point.time_ns >= edges_[index_]) {
      totals_.count(point);
      doubt_by_expiry(point.time_ns);
    }
    held_ = point;
    return ok();
  }

  Status release(int64_t time_ns) {
    WEIR_TRY(expire_before(time_ns, false));
    WEIR_TRY(advance(time_ns, 0));
    held_.reset();
    return ok();
  }

  // Carries the held value, if there is one, to `time_ns`.
  Status advance(int64_t time_ns, Wide slope) {
    return walk(held_ ? held_->time_ns : time_ns, time_ns, [&](int64_t from_ns, int64_t to_ns) {
      const double middle_ns =
          (elapsed_ns(held_->time_ns, from_ns) + elapsed_ns(held_->time_ns, to_ns)) / 2;
      bucket_.cover(to_ns - from_ns, held_->value, held_->value + slope * middle_ns);
      doubt_by_expiry(held_->time_ns);
    });
  }

  void doubt_by_expiry(int64_t sample_ns) {
    if (lost_marks_ && lost_marks_->cover(sample_ns)) bucket_.lacks_marks = true;
    if (!hold_ns_ || bucket_.doubt_ns) return;
    const auto until = expired_until_ns_.find(series_);
    if (until != expired_until_ns_.end() && sample_ns <= until->second)
      bucket_.doubt_ns = sample_ns;
  }

  // Visits each bucket's part of this time, up to the horizon, and emits those that end in it.
  template <class Visit>
  Status walk(int64_t start_ns, int64_t stop_ns, Visit visit) {
    for (; in_period(); ++index_) {
      const int64_t from_ns = std::max(start_ns, edges_[index_]);
      const int64_t to_ns = std::min({stop_ns, edges_[index_ + 1], kind_.horizon_ns});
      if (from_ns < to_ns) visit(from_ns, to_ns);
      if (stop_ns < edges_[index_ + 1]) break;
      WEIR_TRY(emit());
    }
    return ok();
  }

  // Empty if no mean is withheld.
  std::string_view reason_for(const Bucket& bucket, bool is_covered) {
    const auto explain = [&](std::string (*how)(int64_t), int64_t sample_ns) -> const std::string& {
      const std::pair cause(how, sample_ns);
      if (std::exchange(explained_, cause) != cause) reason_ = how(sample_ns);
      return reason_;
    };
    if (bucket.lacks_marks) return lost_marks_reason_;
    if (const auto doubt_ns = bucket.doubt_ns ? bucket.doubt_ns : bucket.line_doubt_ns)
      return explain(hold_ns_ ? explain_back_fill : explain_doubt, *doubt_ns);
    if (bucket.lapsed_ns && !is_covered) return explain(explain_lapse, *bucket.lapsed_ns);
    return {};
  }

  Status emit() {
    Bucket bucket = std::exchange(bucket_, {});
    if (totals_.length_ns() > 0) {
      const Wide held_area = totals_.held_area();
      bucket.step_area += held_area;
      bucket.linear_area += (held_area + totals_.reached_area()) / 2;
    }
    const auto covered = static_cast<double>(bucket.covered_ns + totals_.length_ns());
    const bool sampled = totals_.samples() > 0 && !bucket.lacks_marks;
    const Point min = totals_.min();
    const Point max = totals_.max();
    const bool is_withheld = bucket.doubt_ns || bucket.lacks_marks;
    const auto mean = [&](Wide area, bool is_doubted) {
      return covered > 0 && !is_doubted ? Cell::of(static_cast<double>(area / covered)) : Cell{};
    };
    const std::string_view reason = reason_for(bucket, covered > 0);
    WEIR_TRY(out_.begin_row(series_, edges_[index_]));
    out_.end_row({Cell::of(totals_.samples()), mean(bucket.step_area, is_withheld),
                  mean(bucket.linear_area, is_withheld || bucket.line_doubt_ns),
                  Cell::of(covered / elapsed_ns(edges_[index_], edges_[index_ + 1])),
                  Cell::when(sampled, min.value), Cell::when(sampled, min.time_ns),
                  Cell::when(sampled, max.value), Cell::when(sampled, max.time_ns),
                  reason.empty() ? Cell{} : out_.text(reason)});
    totals_.clear();
    return ok();
  }

  const Snapshot& snapshot_;
  const TrendScan& kind_;
  const std::vector<int64_t>& edges_;
  const SensorCatalog& sensors_;
  const DeclaredQualities& qualities_;
  PageBuilder& out_;
  std::map<SeriesId, int64_t> expired_until_ns_;
  std::optional<std::pair<std::string (*)(int64_t), int64_t>> explained_;  // by `reason_`
  std::string reason_;

  SeriesId series_ = 0;
  std::optional<int64_t> hold_ns_;  // if it is declared
  std::vector<double> fillers_;
  size_t index_ = 0;
  Bucket bucket_;
  Totals totals_;  // of its samples
  std::optional<Point> held_;
  ValueType held_type_ = ValueType::float64;
  PollingPeriod period_;  // up to the held sample
  std::optional<int64_t> first_hold_ns_;
  Rows first_;                            // that wait for it
  std::optional<int64_t> taken_hold_ns_;  // after a summary, in place of `period_`
  std::optional<SiblingCursor> quality_;
  std::optional<LostMarks> lost_marks_;
  std::string lost_marks_reason_;
};

// Whether the series has this many rows, and all are after that time.
bool has_rows_after(const Rows& rows, SeriesId series, int64_t time_ns, size_t count) {
  const auto own = std::ranges::equal_range(rows.series, series);
  return own.size() >= count && rows.time_ns[own.begin() - rows.series.begin()] > time_ns;
}

// The trend of the one series of `period` needs `count` rows before it, the one after it, and the
// quality from the last before to that one.
Status check_rows_with_quality(const Snapshot& snapshot, const Selection& period,
                               const Neighbours& neighbours, size_t count, int64_t horizon_ns,
                               std::optional<SeriesId> quality) {
  const SeriesId series = period.series.front();
  const Rows& before = neighbours.before;
  const Rows& after = neighbours.after;
  const auto next = std::ranges::equal_range(after.series, series);
  const int64_t last_ns = next.empty() ? std::max(period.to_ns, horizon_ns)
                                       : after.time_ns[next.begin() - after.series.begin()];
  const auto own = std::ranges::equal_range(before.series, series);
  const auto times_ns =
      std::span(before.time_ns).subspan(own.begin() - before.series.begin(), own.size());
  WEIR_TRY(check_rows_are_left(snapshot, series, own.size() >= count ? times_ns.front() : INT64_MIN,
                               last_ns));
  if (!quality || !rolled_up_through_ns(snapshot, *quality)) return ok();
  const int64_t first_ns = own.empty() ? period.from_ns : times_ns.back();
  WEIR_ASSIGN(const Rows in_force, snapshot.newest({.series = {*quality}, .to_ns = first_ns}));
  return check_rows_are_left(snapshot, *quality,
                             in_force.size() > 0 ? in_force.time_ns[0] : INT64_MIN, last_ns);
}

}  // namespace

Status scan(const Snapshot& snapshot, Selection selection, const TrendScan& kind,
            const SensorCatalog& sensors, PageBuilder& out) {
  WEIR_TRY(check_edges(kind.edges_ns));
  if (kind.edges_ns.front() == std::numeric_limits<int64_t>::min()) return invalid("too early");
  selection.from_ns = kind.edges_ns.front();
  selection.to_ns = kind.edges_ns.back() - 1;
  WEIR_ASSIGN(Neighbours neighbours,
              neighbours_of(snapshot, selection, kind.horizon_ns, out, Texts::emptied));
  if (kind.hold_ns.value_or(0) < 0) return invalid("a value cannot be held for a negative time");
  DeclaredQualities qualities(/*heeds_marks=*/true);
  WEIR_TRY(qualities.read(snapshot, selection, neighbours, kind.quality, sensors, out));
  // The older rows only tell the polling period, so their quality does not matter.
  const auto is_undeclared = [&](SeriesId series) {
    return !kind.hold_ns && !sensors.find(snapshot.source(), snapshot.catalog().name(series)).hold;
  };
  if (!kind.hold_ns) {
    WEIR_ASSIGN(neighbours.before, with_last_gaps(snapshot, neighbours.before, is_undeclared, out));
  }
  TrendFold fold(snapshot, kind, sensors, qualities, out);
  WEIR_TRY(fold.find_expired(selection));
  Selection plain{{}, selection.from_ns, selection.to_ns};
  for (const SeriesId series : selection.series) {
    const auto rows_before = [&] { return is_undeclared(series) ? PollingPeriod::kGaps + 1 : 1; };
    const bool needs_rows = snapshot.is_overlaid() || qualities.has_filter(series);
    if (needs_rows && !snapshot.is_overlaid()) {  // an overlay checks what it reads
      WEIR_TRY(check_rows_with_quality(snapshot, {{series}, selection.from_ns, selection.to_ns},
                                       neighbours, rows_before(), kind.horizon_ns,
                                       qualities.field_of(series)));
    }
    const std::optional<int64_t> kept_ns = rolled_up_through_ns(snapshot, series);
    if (!kept_ns || needs_rows ||
        has_rows_after(neighbours.before, series, *kept_ns, rows_before())) {
      plain.series.push_back(series);
      continue;
    }
    if (!plain.series.empty()) WEIR_TRY(fold_series(snapshot, plain, neighbours, fold, out));
    plain.series = {series};
    WEIR_TRY(fold_kept_trend(snapshot, plain, kind.horizon_ns, fold));
    plain.series.clear();
  }
  return fold_series(snapshot, plain, neighbours, fold, out);
}

}  // namespace weir
