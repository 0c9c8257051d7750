// Time-weighted means and extremes for each bucket, with or without samples in it.
#include "query/trend.h"

#include <algorithm>

#include "query/fold.h"
#include "query/rhythm.h"
#include "query/sibling_fields.h"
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
};

// Exact in 64 unsigned bits, even between a device's 1677 and 2262.
double elapsed_ns(int64_t from_ns, int64_t to_ns) {
  return static_cast<double>(static_cast<uint64_t>(to_ns) - static_cast<uint64_t>(from_ns));
}

class TrendFold final : public SeriesFold {
 public:
  TrendFold(const Snapshot& snapshot, const TrendScan& kind, const SiblingFields* qualities,
            PageBuilder& out)
      : snapshot_(snapshot), kind_(kind), edges_(kind.edges_ns), qualities_(qualities), out_(out) {}

  void begin(SeriesId series) override {
    series_ = series;
    index_ = 0;
    held_.reset();
    rhythm_ = {};
    if (qualities_ != nullptr) quality_ = qualities_->of(series);
  }

  Status add(const Rows& rows, size_t row, size_t end) override {
    for (; row < end; ++row) {
      if (qualities_ == nullptr) row = add_within_bucket(rows, row, end);
      if (row == end) break;
      const int64_t time_ns = rows.time_ns[row];
      WEIR_ASSIGN(const bool good, follow_quality(time_ns));
      const bool is_number = rows.type[row] != ValueType::string;
      const double value = number_of(rows, row);
      if (good && is_number) {
        WEIR_TRY(reach({time_ns, value}));
        held_type_ = rows.type[row];
      } else {
        WEIR_TRY(release(time_ns));
      }
      rhythm_.note(time_ns, value);
    }
    return ok();
  }

  Status end() override {
    WEIR_TRY(follow_quality(edges_.back()).status());
    return release(edges_.back());
  }

 private:
  bool in_period() const { return index_ + 1 < edges_.size(); }

  // Most samples follow another in their bucket. Returns the first row that does not.
  size_t add_within_bucket(const Rows& rows, size_t row, size_t end) {
    if (!held_ || !in_period() || held_->time_ns < edges_[index_]) return row;
    const int64_t last_ns = std::min(edges_[index_ + 1] - 1, kind_.horizon_ns);
    Bucket bucket = bucket_;  // locals stay in registers
    Point held = *held_;
    for (; row < end && rows.time_ns[row] <= last_ns && rows.type[row] == held_type_; ++row) {
      const int64_t gap_ns = rows.time_ns[row] - held.time_ns;
      if (kind_.hold_ns ? gap_ns > *kind_.hold_ns : !rhythm_.surely_holds(gap_ns)) break;
      const Point point{rows.time_ns[row], value_as_double(rows.type[row], rows.bits[row])};
      bucket.cover(gap_ns, held.value, (Wide{held.value} + point.value) / 2);
      bucket.count(point);
      rhythm_.note(point.time_ns, point.value);
      held = point;
    }
    bucket_ = bucket;
    held_ = held;
    return row;
  }

  // Whether a sample at `time_ns` is good. A quality that turns bad ends the value in force.
  Result<bool> follow_quality(int64_t time_ns) {
    if (qualities_ == nullptr) return true;
    while (const SiblingChange* change = quality_.step(time_ns)) {
      if (change->state != kGoodQuality) WEIR_TRY(release(change->time_ns));
    }
    return quality_.state_at(time_ns) == kGoodQuality;
  }

  // Ends the held value if it does not last until `time_ns`.
  Status expire_before(int64_t time_ns) {
    if (!held_) return ok();
    int64_t gap_ns = 0;
    if (!kind_.hold_ns && !__builtin_sub_overflow(time_ns, held_->time_ns, &gap_ns) &&
        rhythm_.surely_holds(gap_ns))
      return ok();
    int64_t hold_ns = kind_.hold_ns ? *kind_.hold_ns : rhythm_.hold_ns(held_type_);
    if (!kind_.hold_ns &&
        std::min(time_ns, kind_.horizon_ns) > add_saturating(held_->time_ns, hold_ns) &&
        rhythm_.may_miss_burst()) {
      WEIR_TRY(rhythm_.recall(snapshot_, series_, out_));
      hold_ns = rhythm_.hold_ns(held_type_);
    }
    if (time_ns <= add_saturating(held_->time_ns, hold_ns)) return ok();
    WEIR_TRY(advance(held_->time_ns + hold_ns, 0));
    held_.reset();
    return ok();
  }

  Status reach(const Point& point) {
    WEIR_TRY(expire_before(point.time_ns));
    const bool sloped = held_ && point.time_ns <= kind_.horizon_ns;
    WEIR_TRY(advance(point.time_ns, sloped ? (Wide{point.value} - held_->value) /
                                                 elapsed_ns(held_->time_ns, point.time_ns)
                                           : 0));
    if (in_period() && point.time_ns >= edges_[index_]) bucket_.count(point);
    held_ = point;
    return ok();
  }

  Status release(int64_t time_ns) {
    WEIR_TRY(expire_before(time_ns));
    WEIR_TRY(advance(time_ns, 0));
    held_.reset();
    return ok();
  }

  // Carries the held value to `time_ns`, and emits the buckets that end by then.
  Status advance(int64_t time_ns, Wide slope) {
    for (; in_period(); ++index_) {
      const int64_t to_ns = std::min({time_ns, edges_[index_ + 1], kind_.horizon_ns});
      const int64_t from_ns = held_ ? std::max(held_->time_ns, edges_[index_]) : to_ns;
      if (from_ns < to_ns) {
        const double middle_ns =
            (elapsed_ns(held_->time_ns, from_ns) + elapsed_ns(held_->time_ns, to_ns)) / 2;
        bucket_.cover(to_ns - from_ns, held_->value, held_->value + slope * middle_ns);
      }
      if (time_ns < edges_[index_ + 1]) break;
      WEIR_TRY(emit());
    }
    return ok();
  }

  Status emit() {
    const Bucket bucket = std::exchange(bucket_, {});
    const auto covered = static_cast<double>(bucket.covered_ns);
    const bool sampled = bucket.samples > 0;
    return out_.add_row(
        series_, edges_[index_],
        {Cell::of(bucket.samples),
         covered > 0 ? Cell::of(static_cast<double>(bucket.step_area / covered)) : Cell{},
         covered > 0 ? Cell::of(static_cast<double>(bucket.linear_area / covered)) : Cell{},
         Cell::of(covered / elapsed_ns(edges_[index_], edges_[index_ + 1])),
         Cell::when(sampled, bucket.min.value), Cell::when(sampled, bucket.min.time_ns),
         Cell::when(sampled, bucket.max.value), Cell::when(sampled, bucket.max.time_ns)});
  }

  const Snapshot& snapshot_;
  const TrendScan& kind_;
  const std::vector<int64_t>& edges_;
  const SiblingFields* qualities_;
  PageBuilder& out_;

  SeriesId series_ = 0;
  size_t index_ = 0;
  Bucket bucket_;
  std::optional<Point> held_;
  ValueType held_type_ = ValueType::float64;
  Rhythm rhythm_;  // up to the held sample
  SiblingCursor quality_;
};

}  // namespace

Status scan(const Snapshot& snapshot, Selection selection, const TrendScan& kind,
            PageBuilder& out) {
  WEIR_TRY(check_edges(kind.edges_ns));
  if (kind.edges_ns.front() == std::numeric_limits<int64_t>::min()) return invalid("too early");
  selection.from_ns = kind.edges_ns.front();
  selection.to_ns = kind.edges_ns.back() - 1;
  WEIR_ASSIGN(Neighbours neighbours, neighbours_of(snapshot, selection, kind.horizon_ns, out));
  if (kind.hold_ns.value_or(0) < 0) return invalid("a value cannot be held for a negative time");
  std::optional<SiblingFields> qualities;
  if (kind.quality) {
    WEIR_ASSIGN(qualities, read_quality(snapshot, selection, neighbours, *kind.quality, out));
  }
  // The older rows only tell the rhythm, so their quality does not matter.
  if (!kind.hold_ns) {
    WEIR_ASSIGN(neighbours.before, with_rhythm(snapshot, neighbours.before, out));
  }
  TrendFold fold(snapshot, kind, qualities ? &*qualities : nullptr, out);
  return fold_series(snapshot, selection, std::move(neighbours), fold, out);
}

}  // namespace weir
