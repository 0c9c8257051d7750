// Time-weighted means and extremes for each bucket, with or without samples in it.
#include "query/scan/trend.h"

#include <algorithm>

#include "query/billing/fillers.h"
#include "query/scan/fold.h"
#include "query/scan/polling_period.h"
#include "query/scan/sibling_fields.h"
#include "span/rows.h"

namespace weir {
namespace {

struct Point {
  int64_t time_ns = 0;
  double value = 0;
};

// A value near 1e308, times a length in nanoseconds, is beyond a double.
using Wide = long double;

struct Bucket {
  uint64_t samples = 0;
  int64_t covered_ns = 0;
  Wide step_area = 0;
  Wide linear_area = 0;
  Point min;
  Point max;
  // The first sample whose value may or may not have lasted through a silence in the bucket.
  std::optional<int64_t> doubt_ns;
  // The first from which a line leads to the next sample only if its value lasted until then.
  std::optional<int64_t> line_doubt_ns;

  void count(const Point& point) {
    if (samples == 0 || point.value < min.value) min = point;
    if (samples == 0 || point.value > max.value) max = point;
    ++samples;
  }
  // A value held for `length_ns`, while the line through it had the mean `linear`.
  void cover(int64_t length_ns, Wide held, Wide linear) {
    covered_ns += length_ns;
    step_area += held * static_cast<Wide>(length_ns);
    linear_area += linear * static_cast<Wide>(length_ns);
  }
  // From one sample to the next, both in the bucket.
  void step(Point held, Point point) {
    cover(point.time_ns - held.time_ns, held.value, (Wide{held.value} + point.value) / 2);
    count(point);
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

  void begin(SeriesId series) override {
    series_ = series;
    index_ = 0;
    held_.reset();
    period_ = {};
    first_hold_ns_.reset();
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
    WEIR_TRY(follow_quality(edges_.back()).status());
    return release(edges_.back());
  }

 private:
  Status fold_first(int64_t until_ns) {
    WEIR_ASSIGN(first_hold_ns_, first_hold_ns(snapshot_, series_, first_.time_ns, until_ns));
    WEIR_TRY(fold(first_, 0, first_.size()));
    clear_rows(first_);
    return ok();
  }

  Status fold(const Rows& rows, size_t row, size_t end) {
    for (; row < end; ++row) {
      if (!quality_) row = add_within_bucket(rows, row, end);
      if (row == end) break;
      const int64_t time_ns = rows.time_ns[row];
      const ValueType type = rows.type[row];
      WEIR_ASSIGN(const bool good, follow_quality(time_ns));
      if (good && type != ValueType::string && !is_filler(fillers_, type, rows.bits[row])) {
        WEIR_TRY(reach({time_ns, value_as_double(type, rows.bits[row])}));
        held_type_ = type;
      } else {
        WEIR_TRY(release(time_ns));
      }
      period_.note(time_ns);
    }
    return ok();
  }

  bool in_period() const { return index_ + 1 < edges_.size(); }

  // Of the held value.
  int64_t hold_ns() const {
    if (hold_ns_) return *hold_ns_;
    return period_.gaps() < PollingPeriod::kFirstGaps ? *first_hold_ns_ : period_.hold_ns();
  }
  bool lasts(int64_t gap_ns) {
    const bool is_plain = hold_ns_ || period_.gaps() < PollingPeriod::kFirstGaps;
    return is_plain ? gap_ns <= hold_ns() : period_.holds_for(gap_ns);
  }

  // Most samples follow another in their bucket. Returns the first row that does not.
  size_t add_within_bucket(const Rows& rows, size_t row, size_t end) {
    if (!held_ || !in_period() || held_->time_ns < edges_[index_]) return row;
    const int64_t last_ns = std::min(edges_[index_ + 1] - 1, kind_.horizon_ns);
    if (rows.time_ns[row] > last_ns || !lasts(rows.time_ns[row] - held_->time_ns)) return row;
    row = add_even_runs(rows, row, end, last_ns);
    Bucket bucket = bucket_;  // locals stay in registers
    Point held = *held_;
    for (; row < end && rows.time_ns[row] <= last_ns && rows.type[row] == held_type_; ++row) {
      const int64_t gap_ns = rows.time_ns[row] - held.time_ns;
      if (!lasts(gap_ns) || is_filler(fillers_, held_type_, rows.bits[row])) break;
      const Point point{rows.time_ns[row], value_as_double(rows.type[row], rows.bits[row])};
      bucket.step(held, point);
      period_.note(point.time_ns);
      held = point;
    }
    bucket_ = bucket;
    held_ = held;
    return row;
  }

  // The same sums for long runs in which no sample needs a decision.
  size_t add_even_runs(const Rows& rows, size_t row, size_t end, int64_t last_ns) {
    constexpr size_t kRunRowsMin = 48;
    constexpr size_t kRunRowsMax = 1024;
    while (fillers_.empty() && end - row >= kRunRowsMin &&
           rows.time_ns[row + kRunRowsMin - 1] <= last_ns) {
      auto times_ns = std::span(rows.time_ns).subspan(row, std::min(end - row, kRunRowsMax));
      times_ns = {times_ns.begin(), std::ranges::upper_bound(times_ns, last_ns)};
      const auto types = std::span(rows.type).subspan(row, times_ns.size());
      if (std::ranges::count(types, held_type_) != std::ssize(types)) break;
      // No gap of an even run is twice as long as another.
      if (hold_ns_ && times_ns[0] - held_->time_ns > *hold_ns_ / 2) break;
      if (!period_.note_if_even(times_ns)) break;
      add_run(times_ns, &rows.bits[row]);
      row += times_ns.size();
    }
    return row;
  }

  // Without a call in the loop, the wide sums stay in registers.
  void add_run(std::span<const int64_t> times_ns, const uint64_t* bits) {
    Bucket bucket = bucket_;
    Point held = *held_;
    for (const int64_t time_ns : times_ns) {
      const Point point{time_ns, value_as_double(held_type_, *bits++)};
      bucket.step(std::exchange(held, point), point);
    }
    bucket_ = bucket;
    held_ = held;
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
    WEIR_TRY(advance(point.time_ns, held_ && slopes ? (Wide{point.value} - held_->value) /
                                                          elapsed_ns(held_->time_ns, point.time_ns)
                                                    : 0));
    if (in_period() && point.time_ns >= edges_[index_]) bucket_.count(point);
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
    });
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

  Status emit() {
    const Bucket bucket = std::exchange(bucket_, {});
    const auto covered = static_cast<double>(bucket.covered_ns);
    const bool sampled = bucket.samples > 0;
    const auto doubt_ns = bucket.doubt_ns ? bucket.doubt_ns : bucket.line_doubt_ns;
    const auto mean = [&](Wide area, bool is_doubted) {
      return covered > 0 && !is_doubted ? Cell::of(static_cast<double>(area / covered)) : Cell{};
    };
    if (doubt_ns && std::exchange(explained_ns_, doubt_ns) != doubt_ns) {
      reason_ = explain_doubt(*doubt_ns);
    }
    WEIR_TRY(out_.begin_row(series_, edges_[index_]));
    out_.end_row({Cell::of(bucket.samples), mean(bucket.step_area, bucket.doubt_ns.has_value()),
                  mean(bucket.linear_area, doubt_ns.has_value()),
                  Cell::of(covered / elapsed_ns(edges_[index_], edges_[index_ + 1])),
                  Cell::when(sampled, bucket.min.value), Cell::when(sampled, bucket.min.time_ns),
                  Cell::when(sampled, bucket.max.value), Cell::when(sampled, bucket.max.time_ns),
                  doubt_ns ? out_.text(reason_) : Cell{}});
    return ok();
  }

  const Snapshot& snapshot_;
  const TrendScan& kind_;
  const std::vector<int64_t>& edges_;
  const SensorCatalog& sensors_;
  const DeclaredQualities& qualities_;
  PageBuilder& out_;
  std::optional<int64_t> explained_ns_;
  std::string reason_;  // for the silence after that time

  SeriesId series_ = 0;
  std::optional<int64_t> hold_ns_;  // if it is declared
  std::vector<double> fillers_;
  size_t index_ = 0;
  Bucket bucket_;
  std::optional<Point> held_;
  ValueType held_type_ = ValueType::float64;
  PollingPeriod period_;  // up to the held sample
  std::optional<int64_t> first_hold_ns_;
  Rows first_;  // that wait for it
  std::optional<SiblingCursor> quality_;
};

}  // namespace

Status scan(const Snapshot& snapshot, Selection selection, const TrendScan& kind,
            const SensorCatalog& sensors, PageBuilder& out) {
  WEIR_TRY(check_edges(kind.edges_ns));
  if (kind.edges_ns.front() == std::numeric_limits<int64_t>::min()) return invalid("too early");
  selection.from_ns = kind.edges_ns.front();
  selection.to_ns = kind.edges_ns.back() - 1;
  WEIR_ASSIGN(Neighbours neighbours, neighbours_of(snapshot, selection, kind.horizon_ns, out));
  if (kind.hold_ns.value_or(0) < 0) return invalid("a value cannot be held for a negative time");
  DeclaredQualities qualities;
  WEIR_TRY(qualities.read(snapshot, selection, neighbours, kind.quality, sensors, out));
  // The older rows only tell the polling period, so their quality does not matter.
  if (!kind.hold_ns) {
    const auto is_undeclared = [&](SeriesId series) {
      return !sensors.find(snapshot.source(), snapshot.catalog().name(series)).hold;
    };
    WEIR_ASSIGN(neighbours.before, with_last_gaps(snapshot, neighbours.before, is_undeclared, out));
  }
  TrendFold fold(snapshot, kind, sensors, qualities, out);
  return fold_series(snapshot, selection, std::move(neighbours), fold, out);
}

}  // namespace weir
