#include "query/billing/calm_meters.h"

#include "query/billing/fillers.h"
#include "query/billing/meter_checks.h"
#include "query/billing/meter_hitches.h"
#include "query/billing/meter_standstills.h"
#include "query/billing/meter_weeks.h"
#include "query/billing/rise_bounds.h"
#include "store/rollup/climb.h"

namespace weir {
namespace {

// Hitches are sought this near to an edge. Elsewhere, any repeat may be one.
constexpr int64_t kNearBeforeNs = Duration(1h).count();
constexpr int64_t kNearAfterNs = Duration(5min).count();
// No standstill or hitch lags for more steps than this.
constexpr uint64_t kLagSteps = kCatchUpReadings + 4;

// Follows one meter, until something shows that it may not be calm.
class CalmProof {
 public:
  CalmProof(const MeterScan& scan, MeterRules rules, RiseBounds& bounds)
      : scan_(scan),
        rules_(std::move(rules)),
        bounds_(bounds),
        edges_{{{scan.metering.edges_ns.front()}, {scan.metering.edges_ns.back()}}} {
    bounds_.clear();
  }

  bool has_failed() const { return has_failed_; }
  int64_t first_ns() const { return first_ns_; }
  int64_t last_ns() const { return last_.time_ns; }

  void add(const Rows& rows, size_t row, size_t end) {
    while (row < end && !has_failed_) {
      add_sample({rows.time_ns[row], rows.type[row], rows.bits[row]});
      row = add_far_samples(rows, row + 1, end);
    }
  }

  bool can_take(const Summary& run) const {
    return run.has_numbers() &&
           (!run.climb || (run.gap_max_ns < kThinningNs && !is_near(run.first_ns, run.last_ns)));
  }

  void take(const Summary& run) {
    add_sample({run.first_ns, run.type, run.first_bits});
    require(run.climb.has_value());
    if (has_failed_ || run.count == 1) return;
    climber().steps(run);
    pass_unseen({run.last_ns, run.type, run.last_bits}, run.gap_max_ns);
  }

  // Sets `needs_no_earlier` if that is only so for a meter that has no sample before `range`.
  std::optional<MeterHistory> finish(const Selection& range, bool ends_at_horizon,
                                     bool& needs_no_earlier) {
    if (has_failed_ || !has_begun_) return std::nullopt;
    end_run();
    end_standstill(last_.time_ns, 0);
    if (repeats_) doubt_hitch(repeated_since_ns_);
    pass_edges(INT64_MAX, last_);
    MeterHistory history{.rules = rules_, .left_out = std::vector<uint32_t>(edges_.size() + 1)};
    for (const Sample& sample :
         {edges_[0].before, edges_[0].after, edges_[1].before, edges_[1].after}) {
      if (!history.readings.empty() && sample.time_ns <= history.readings.back().time_ns) continue;
      history.readings.push_back(reading_of(sample));
    }
    // Rounding must neither hide a step, nor change its size by much.
    reading_of(last_);
    const auto scale = static_cast<double>(scan_.metering.scale);
    const double digit =
        (scan_.metering.scale < kRoundingScale ? 1 / static_cast<double>(scan_.fraction) : 1) /
        scale;
    require(step_min_ >= 100 * (digit + last_.point().value * 0x1p-52) &&
            last_.point().value * scale < 0x1p52);
    require(!may_be_filler(rules_.fillers, first_value_, last_.point().value));
    if (has_failed_) return std::nullopt;

    const int64_t first = week_of(edges_[0].before.time_ns);
    const int64_t last = week_of(edges_[1].after.time_ns);
    require(start_of_week(first - kSideWeeks) >= range.from_ns &&
            (ends_at_horizon || last + kSideWeeks <= week_of(range.to_ns)));
    for (int64_t week = first; week <= last && !has_failed_; ++week) {
      require(bounds_.steps_min(week, week) > kGlitchRisesMax + 1);
      require(ends_at_horizon ||
              bounds_.steps_min(week + 1, week + kSideWeeks) > kWorkingChanges + 1);
      // A repeat with which a week's side begins counts as a standstill, however brief.
      const uint64_t before = bounds_.steps_min(week - kSideWeeks, week - 1);
      require(before > kLagSteps || !may_repeat_ || first_ns_ >= start_of_week(week - kSideWeeks));
      needs_no_earlier = needs_no_earlier || before <= kWorkingChanges + 1;
    }
    const bool is_calm = !has_failed_ && bounds_.has_no_turn(rules_, rest_max_ns_) &&
                         (rules_.limit.is_stated() ? bounds_.keeps_limit(rules_, scan_.metering)
                                                   : bounds_.has_no_leap(first, last));
    return is_calm ? std::optional(std::move(history)) : std::nullopt;
  }

 private:
  struct Sample {
    int64_t time_ns = 0;
    ValueType type = ValueType::float64;
    uint64_t bits = 0;

    Point point() const { return {time_ns, value_as_double(type, bits)}; }
  };

  struct Edge {
    int64_t time_ns = 0;
    bool is_passed = false;
    Sample before;  // or at the edge
    Sample after;   // the same, if there is none
  };

  void require(bool holds) { has_failed_ = has_failed_ || !holds; }

  Reading reading_of(const Sample& sample) {
    const auto value = amount_of(sample.type, sample.bits, scan_.metering.scale, scan_.fraction);
    require(value > 0);
    return {value.value_or(0), sample.time_ns};
  }

  bool is_near(int64_t from_ns, int64_t to_ns) const {
    return std::ranges::any_of(edges_, [&](const Edge& edge) {
      return Amount{from_ns} - kNearAfterNs <= edge.time_ns &&
             Amount{to_ns} + kNearBeforeNs >= edge.time_ns;
    });
  }

  void add_sample(const Sample& sample) {
    const Point point = sample.point();
    require(sample.type <= ValueType::unsigned_integer && point.time_ns >= 0 &&
            point.value >= last_.point().value);
    if (has_failed_) return;
    if (!std::exchange(has_begun_, true)) {
      require(reading_of(sample).time_ns <= edges_[0].time_ns);
      first_ns_ = still_since_ns_ = point.time_ns;
      first_value_ = point.value;
      begin_run(point);
    } else if (const int64_t gap_ns = point.time_ns - last_.time_ns;
               gap_ns >= kThinningNs || point.time_ns > run_end_ns_) {
      end_run();
      cross_to(point);
      begin_run(point);
    } else {
      climber().step(point);
      run_gap_max_ns_ = std::max(run_gap_max_ns_, gap_ns);
    }
    seek_hitch(sample);
    pass_edges(point.time_ns, sample);
    last_ = sample;
  }

  // Those that go on with the run, if that is far from the edges. Returns the first other row.
  size_t add_far_samples(const Rows& rows, size_t begin, size_t end) {
    if (begin == end || rows.time_ns[begin] > run_end_ns_ || has_failed_ ||
        is_near(last_.time_ns, run_end_ns_)) {
      return begin;
    }
    size_t row = begin;
    int64_t gap_max_ns = 0;
    for (; row < end && rows.time_ns[row] <= run_end_ns_ && rows.type[row] == last_.type; ++row) {
      const int64_t gap_ns = rows.time_ns[row] - rows.time_ns[row - 1];
      if (gap_ns >= kThinningNs) break;
      gap_max_ns = std::max(gap_max_ns, gap_ns);
    }
    if (row == begin) return row;
    climber().steps(std::span(rows.time_ns).subspan(begin, row - begin), last_.type,
                    &rows.bits[begin]);
    pass_unseen({rows.time_ns[row - 1], last_.type, rows.bits[row - 1]}, gap_max_ns);
    return row;
  }

  // The run goes on to `last`, by samples that may have had a hitch.
  void pass_unseen(const Sample& last, int64_t gap_max_ns) {
    run_gap_max_ns_ = std::max(run_gap_max_ns_, gap_max_ns);
    doubt_hitch(repeated_since_ns_);
    finder_.reset();
    last_ = last;
  }

  // ---- Rises ----

  void begin_run(Point first) {
    run_first_ = first;
    run_end_ns_ = end_of_grain(first.time_ns);
    run_gap_max_ns_ = 0;
  }

  Climber& climber() { return climber_ ? *climber_ : climber_.emplace(run_first_); }

  void end_run() {
    if (!climber_) return;
    const std::optional<Climb> climb = std::exchange(climber_, {})->climb();
    const Point last = last_.point();
    require(climb.has_value());
    bounds_.note_gap(0);
    if (!climb || last.value == run_first_.value) return;
    const int64_t still_ns = std::min(climb->still_max_ns, last.time_ns - run_first_.time_ns);
    const int64_t time_ns = still_ns + run_gap_max_ns_ + kThinningNs;
    const bool stands = is_standstill(still_ns, run_gap_max_ns_);
    step_min_ = std::min(step_min_, climb->step_min);
    bounds_.add({.from_ns = run_first_.time_ns,
                 .to_ns = last.time_ns,
                 .rise = last.value - run_first_.value,
                 .time_max_ns = time_ns + run_first_.time_ns - still_since_ns_,
                 .is_one_step = false,
                 .steps_min = std::max<uint32_t>(1, (last.time_ns - run_first_.time_ns) / time_ns),
                 .rise_max = climb->rise_max,
                 .witnessed_rise = stands ? 0 : climb->witnessed_rise});
    end_standstill(run_first_.time_ns + still_ns, run_gap_max_ns_);
    if (stands) doubt_standstill(run_first_.time_ns, last.time_ns, time_ns);
    still_since_ns_ = last.time_ns - still_ns;
  }

  void cross_to(Point to) {
    const Point from = last_.point();
    bounds_.note_gap(to.time_ns - from.time_ns);
    if (to.value == from.value) return;
    step_min_ = std::min(step_min_, to.value - from.value);
    bounds_.add({from.time_ns, to.time_ns, to.value - from.value, to.time_ns - still_since_ns_});
    end_standstill(from.time_ns, to.time_ns - from.time_ns);
    still_since_ns_ = to.time_ns;
  }

  // ---- Lags ----

  bool is_standstill(int64_t still_ns, int64_t gap_before_ns) const {
    return still_ns > 0 && still_ns + gap_before_ns > rules_.brief_ns;
  }

  void end_standstill(int64_t last_ns, int64_t gap_after_ns) {
    const int64_t still_ns = last_ns - still_since_ns_;
    const int64_t gap_before_ns = std::exchange(gap_before_ns_, gap_after_ns);
    rest_max_ns_ = std::max(rest_max_ns_, still_ns + gap_after_ns);
    if (!is_standstill(still_ns, gap_before_ns)) return;
    doubt_standstill(still_since_ns_, last_ns, still_ns + std::max(gap_before_ns, kThinningNs));
  }

  // One that lies in these times, and is this long with the step before it.
  void doubt_standstill(int64_t from_ns, int64_t to_ns, int64_t length_ns) {
    doubt_passed_edges(from_ns);
    lags_until_ns_ =
        std::max(lags_until_ns_,
                 static_cast<double>(to_ns) + static_cast<double>(length_ns) / (kCatchUpRatio - 1));
    lags_until_step_ = bounds_.steps_min() + kLagSteps;
  }

  void doubt_hitch(int64_t from_ns) {
    may_repeat_ = true;
    doubt_passed_edges(from_ns);
    lags_until_change_ = changes_ + kLagSteps;
  }

  void doubt_passed_edges(int64_t from_ns) {
    for (const Edge& edge : edges_) require(!edge.is_passed || edge.after.time_ns < from_ns);
  }

  // A finder that has seen a few changes judges as one that has seen all.
  void seek_hitch(const Sample& sample) {
    if (!is_near(sample.time_ns, sample.time_ns)) {
      finder_.reset();
    } else {
      if (!finder_) {
        finder_.emplace(rules_, hitches_);
        finder_knows_from_ = changes_ + HitchFinder::kChanges + 3;
      }
      finder_->note(reading_of(sample).value, sample.time_ns);
    }
    if (sample.point().value == last_.point().value) {
      repeats_ = may_repeat_ = true;
      return;
    }
    const bool is_hitch = std::exchange(hitch_count_, hitches_.size()) < hitches_.size();
    if (std::exchange(repeats_, false) && (is_hitch || !finder_ || changes_ < finder_knows_from_)) {
      doubt_hitch(repeated_since_ns_);
    }
    ++changes_;
    repeated_since_ns_ = sample.time_ns;
  }

  void pass_edges(int64_t time_ns, const Sample& after) {
    for (Edge& edge : edges_) {
      if (edge.is_passed || time_ns <= edge.time_ns) continue;
      edge = {edge.time_ns, true, last_, after};
      // A reading that is thinned out lags with the one before it.
      require(changes_ >= lags_until_change_ && bounds_.steps_min() >= lags_until_step_ &&
              static_cast<double>(last_.time_ns - 2 * kThinningNs) > lags_until_ns_);
    }
  }

  const MeterScan& scan_;
  const MeterRules rules_;
  RiseBounds& bounds_;
  std::array<Edge, 2> edges_;
  bool has_begun_ = false;
  bool has_failed_ = false;
  int64_t first_ns_ = 0;
  double first_value_ = 0;
  Sample last_;
  double step_min_ = INFINITY;
  int64_t rest_max_ns_ = 0;  // from a value's first sample to the next value

  // The last samples of one quarter hour, with under a minute between any two.
  Point run_first_;
  int64_t run_end_ns_ = 0;
  int64_t run_gap_max_ns_ = 0;
  std::optional<Climber> climber_;  // once it has two

  // Of the value with which that run begins: it came no earlier, and after no longer a gap.
  int64_t still_since_ns_ = 0;
  int64_t gap_before_ns_ = kThinningNs;
  double lags_until_ns_ = -INFINITY;
  uint64_t lags_until_step_ = 0;

  // Of the samples that were seen one by one.
  uint64_t changes_ = 0;
  int64_t repeated_since_ns_ = 0;
  bool repeats_ = false;
  bool may_repeat_ = false;  // any value so far
  uint64_t lags_until_change_ = 0;
  std::vector<Stop> hitches_;
  size_t hitch_count_ = 0;
  std::optional<HitchFinder> finder_;
  uint64_t finder_knows_from_ = 0;
};

class CalmFold final : public SeriesFold {
 public:
  CalmFold(const MeterScan& scan, const Selection& range, bool ends_at_horizon,
           const SiblingFields& serials)
      : scan_(scan), range_(range), ends_at_horizon_(ends_at_horizon), serials_(serials) {}

  Result<std::map<SeriesId, MeterHistory>> run() {
    WEIR_TRY(qualities_.read(scan_, range_));
    WEIR_TRY(fold_rows(scan_.snapshot, range_, *this));
    if (new_meters_.empty() || range_.from_ns == INT64_MIN) return std::move(calm_);
    const Result<Rows> earlier =
        scan_.snapshot.newest({.series = new_meters_, .to_ns = range_.from_ns - 1});
    for (const SeriesId series : earlier.ok() ? earlier->series : new_meters_) calm_.erase(series);
    return std::move(calm_);
  }

  void begin(SeriesId series) override {
    series_ = series;
    proof_.emplace(scan_, rules_for(scan_, series), bounds_);
  }
  Status add(const Rows& rows, size_t begin, size_t end) override {
    proof_->add(rows, begin, end);
    return ok();
  }
  bool can_take(const Summary& summary, bool /*is_in_rhythm*/) const override {
    return proof_->has_failed() || proof_->can_take(summary);
  }
  Status take(const Summary& summary) override {
    if (!proof_->has_failed()) proof_->take(summary);
    return ok();
  }

  Status end() override {
    bool is_new = false;
    std::optional<MeterHistory> history = proof_->finish(range_, ends_at_horizon_, is_new);
    if (!history) return ok();
    for (const Exchange& exchange : exchanges_of(serials_, series_, scan_.metering)) {
      if (exchange.by_ns > proof_->first_ns()) return ok();
    }
    const ExpiredFields& expired = history->expired = qualities_.expired(series_);
    if (proof_->first_ns() <= std::max(expired.register_ns, expired.serial_ns)) return ok();
    SiblingCursor quality = qualities_.of(series_);
    if (qualities_.filters(series_) &&
        (quality.state_at(proof_->first_ns()) != kGoodQuality ||
         quality.changes_in(proof_->first_ns(), proof_->last_ns()))) {
      return ok();
    }
    for (Reading& reading : history->readings) {
      reading.is_unvouched = quality.state_at(reading.time_ns) == kPoorQuality;
    }
    history->series = series_;
    calm_[series_] = *std::move(history);
    if (is_new) new_meters_.push_back(series_);
    return ok();
  }

 private:
  const MeterScan& scan_;
  const Selection& range_;
  const bool ends_at_horizon_;
  const SiblingFields& serials_;
  MeterQualities qualities_;
  SeriesId series_ = 0;
  RiseBounds bounds_;
  std::optional<CalmProof> proof_;
  std::map<SeriesId, MeterHistory> calm_;
  std::vector<SeriesId> new_meters_;  // among those
};

}  // namespace

Result<std::map<SeriesId, MeterHistory>> read_calm_meters(const MeterScan& scan,
                                                          const Selection& range,
                                                          bool ends_at_horizon,
                                                          const SiblingFields& serials) {
  return CalmFold(scan, range, ends_at_horizon, serials).run();
}

}  // namespace weir
