#include "query/scan/kept_trend.h"

#include "base/wall.h"
#include "store/common/gallop.h"
#include "store/read/kept_rollups.h"
#include "store/rollup/polling_period.h"

namespace weir {
namespace {

constexpr uint64_t kRhythmSamples = PollingPeriod::kGaps + 1;

struct SampleCounter final : SeriesFold {
  void begin(SeriesId /*series*/) override {}
  Status add(const Rows& /*rows*/, size_t begin, size_t end) override {
    samples += end - begin;
    return ok();
  }
  bool can_take(const Summary& /*summary*/, bool /*is_in_rhythm*/) const override { return true; }
  Status take(const Summary& summary) override {
    samples += std::min(summary.count, kRhythmSamples);
    return ok();
  }
  Status lack(const Summary& /*hole*/) override { return ok(); }
  Status end() override { return ok(); }

  uint64_t samples = 0;
};

// How far from `edge_ns` the series has this many samples, in the direction of `end_ns`.
Result<int64_t> reach_of(const Snapshot& snapshot, SeriesId series, int64_t edge_ns, int64_t end_ns,
                         uint64_t samples) {
  for (int64_t width_ns = 4 * Summary::kGrainNs; width_ns < INT64_MAX / 8; width_ns *= 8) {
    const int64_t far_ns = add_saturating(edge_ns, end_ns < edge_ns ? -width_ns : width_ns);
    SampleCounter counter;
    WEIR_TRY(fold_rows(snapshot, {{series}, std::min(edge_ns, far_ns), std::max(edge_ns, far_ns)},
                       counter));
    if (counter.samples >= samples) return far_ns;
  }
  return end_ns;
}

// Reads beyond the period, since rollups have no rows to give as its neighbours.
class KeptFrame final : public SeriesFold {
 public:
  KeptFrame(const SeriesView& name, const Selection& period, int64_t horizon_ns,
            bool reads_all_before, SeriesFold& trend)
      : name_(name),
        period_(period),
        horizon_ns_(horizon_ns),
        trend_(trend),
        known_samples_(reads_all_before ? kRhythmSamples : 0) {}

  void begin(SeriesId series) override { trend_.begin(series); }

  Status add(const Rows& rows, size_t begin, size_t end) override {
    if (is_over_) return ok();
    const size_t inside = gallop(rows.time_ns, begin, end, period_.from_ns);
    size_t after = gallop(rows.time_ns, inside, end, period_.to_ns + 1);
    known_samples_ += inside - begin;
    knows_last_ = knows_last_ && inside == begin;
    if (inside < after) WEIR_TRY(check_known(rows.time_ns[inside], true));
    samples_ += after - begin;
    if (after < end) {
      is_over_ = true;
      // A series' first samples go by the gaps after them.
      if (trend_.follows_rhythm() && samples_ > 0 && samples_ < PollingPeriod::kFirstGaps)
        return refuse(rows.time_ns[after]);
      if (rows.time_ns[after] <= horizon_ns_) ++after;
    }
    return after > begin ? trend_.add(rows, begin, after) : ok();
  }

  bool can_take(const Summary& run, bool is_in_rhythm) const override {
    if (run.first_ns > period_.to_ns) return run.is_run();
    if (run.last_ns < period_.from_ns) return run.is_run() && (is_in_rhythm || !follows_rhythm());
    return run.first_ns >= period_.from_ns && trend_.can_take(run, is_in_rhythm);
  }

  Status take(const Summary& run) override {
    if (run.first_ns > period_.to_ns) {
      Rows first;
      run.append_first(first, period_.series.front());
      return add(first, 0, 1);
    }
    samples_ += run.count + kRhythmSamples;
    if (run.first_ns >= period_.from_ns) WEIR_TRY(check_known(run.first_ns, false));
    known_samples_ = kRhythmSamples;
    knows_last_ = true;
    if (run.first_ns >= period_.from_ns) return trend_.take(run);
    const Point last = run.last();
    return trend_.take({run.kind, run.type, 1, run.last_ns, run.last_ns, run.last_bits,
                        run.last_bits, run.text, run.hold_ns, 0, last, last});
  }

  bool follows_rhythm() const override { return trend_.follows_rhythm(); }
  void resume(std::span<const int64_t> last_times_ns) override {
    if (is_over_) return;
    known_samples_ = last_times_ns.size();
    if (!last_times_ns.empty()) trend_.resume(last_times_ns);
  }

  Status lack(const Summary& hole) override {
    if (is_over_ || hole.first_ns > std::max(period_.to_ns, horizon_ns_)) return ok();
    if (hole.last_ns >= period_.from_ns) return refuse(std::max(hole.first_ns, period_.from_ns));
    known_samples_ = 0;
    knows_last_ = false;
    return ok();
  }

  Status end() override {
    WEIR_TRY(check_known(period_.from_ns, false));
    return trend_.end();
  }

 private:
  // The samples before this time must tell what was in force, and perhaps the polling period.
  Status check_known(int64_t time_ns, bool period_too) const {
    const bool is_known = known_samples_ >= (follows_rhythm() ? kRhythmSamples : 1);
    return is_known || (knows_last_ && !period_too) ? ok() : refuse(time_ns);
  }

  Status refuse(int64_t time_ns) const {
    return refused(
        "'{} {}' has only its rollups left around {}, and they cannot give this trend there. Put "
        "the buckets' edges on quarter hours, declare a hold, or leave that time out: a write or a "
        "delete may have touched it since its rows were erased",
        name_.key, name_.field, format_wall(time_ns));
  }

  const SeriesView name_;
  const Selection& period_;
  const int64_t horizon_ns_;
  SeriesFold& trend_;
  uint64_t known_samples_;   // since the last that is lacking
  bool knows_last_ = false;  // the last value and its hold, from a summary
  uint64_t samples_ = 0;     // at least
  bool is_over_ = false;     // the sample after the period has come
};

// Asks for what the trend would, and makes nothing of it.
class Rehearsal final : public SeriesFold {
 public:
  explicit Rehearsal(SeriesFold& trend) : trend_(trend) {}

  void begin(SeriesId series) override { trend_.begin(series); }
  Status add(const Rows& /*rows*/, size_t /*begin*/, size_t /*end*/) override { return ok(); }
  bool can_take(const Summary& run, bool is_in_rhythm) const override {
    return trend_.can_take(run, is_in_rhythm);
  }
  bool follows_rhythm() const override { return trend_.follows_rhythm(); }
  Status end() override { return ok(); }

 private:
  SeriesFold& trend_;
};

Status fold_in_frame(const Snapshot& kept, const Selection& period, int64_t horizon_ns,
                     SeriesFold& trend) {
  const SeriesId series = period.series.front();
  Selection wider = period;
  WEIR_ASSIGN(wider.from_ns,
              reach_of(kept, series, period.from_ns - 1, INT64_MIN, 3 * kRhythmSamples));
  WEIR_ASSIGN(wider.to_ns, reach_of(kept, series, period.to_ns + 1, INT64_MAX, 1));
  KeptFrame frame(kept.catalog().name(series), period, horizon_ns, wider.from_ns == INT64_MIN,
                  trend);
  return fold_rows(kept, wider, frame);
}

}  // namespace

// A trend gives its buckets as it goes, so it cannot begin again.
Status fold_kept_trend(const Snapshot& snapshot, const Selection& period, int64_t horizon_ns,
                       SeriesFold& trend) {
  const SeriesId series = period.series.front();
  const Snapshot kept = with_kept_rollups(snapshot, series);
  Rehearsal rehearsal(trend);
  const bool needs_rows =
      absl::IsFailedPrecondition(fold_in_frame(kept, period, horizon_ns, rehearsal));
  return fold_in_frame(needs_rows ? with_spare_rows(snapshot, series) : kept, period, horizon_ns,
                       trend);
}

}  // namespace weir
