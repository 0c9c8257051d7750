// Counts, sums and extremes for each series and grain of time, from which DuckDB finishes any
// aggregate whose groups are unions of those.
#include <algorithm>

#include "query/scans.h"
#include "span/rows.h"

namespace weir {
namespace {

struct Partial {
  SeriesId series = 0;
  int64_t first_ns = 0;
  int64_t last_ns = 0;
  int64_t grain_last_ns = 0;
  uint64_t rows = 0;
  uint64_t numbers = 0;
  double sum = 0;
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
  double newest = 0;
  int64_t newest_ns = 0;
};

struct IntegerPartial {
  uint64_t count = 0;
  __int128 sum = 0;
  __int128 min = std::numeric_limits<uint64_t>::max();
  __int128 max = std::numeric_limits<int64_t>::min();

  void add(const Rows& rows, size_t row, size_t end) {
    for (; row < end; ++row) {
      if (rows.type[row] == ValueType::float64 || rows.type[row] == ValueType::string) continue;
      const __int128 value = value_as_integer(rows.type[row], rows.bits[row]);
      ++count;
      sum += value;
      min = std::min(min, value);
      max = std::max(max, value);
    }
  }
};

// The last instant of the grain that holds `time_ns`.
int64_t grain_last(const PartialScan& kind, int64_t time_ns) {
  if (time_ns < kind.merge_from_ns || time_ns > kind.merge_to_ns) return time_ns;
  if (kind.grain_ns <= 0) return kind.merge_to_ns;
  const int64_t into_ns = time_ns % kind.grain_ns;
  const int64_t left_ns = into_ns < 0 ? -into_ns - 1 : kind.grain_ns - into_ns - 1;
  return std::min(add_saturating(time_ns, left_ns), kind.merge_to_ns);
}

class Summer {
 public:
  Summer(const PartialScan& kind, PageBuilder& out) : kind_(kind), out_(out) {}

  Status add(const RunSummary& run) {
    WEIR_TRY(enter(run.series, run.first_ns));
    const BlockSummary& values = run.values;
    partial_.rows += run.row_count;
    partial_.numbers += run.row_count;
    partial_.sum += values.sum;
    partial_.min = std::min(partial_.min, value_as_double(values.type, values.min_bits));
    partial_.max = std::max(partial_.max, value_as_double(values.type, values.max_bits));
    partial_.newest = value_as_double(values.type, values.last_bits);
    partial_.newest_ns = partial_.last_ns = run.last_ns;
    return ok();
  }

  Status add(const Rows& rows, size_t row, size_t end) {
    while (row < end) {
      WEIR_TRY(enter(rows.series[row], rows.time_ns[row]));
      Partial partial = partial_;  // a local stays in registers
      const size_t begin = row;
      for (; row < end && rows.series[row] == partial.series &&
             rows.time_ns[row] <= partial.grain_last_ns;
           ++row) {
        if (rows.type[row] == ValueType::string) continue;
        partial.newest = value_as_double(rows.type[row], rows.bits[row]);
        partial.newest_ns = rows.time_ns[row];
        ++partial.numbers;
        partial.sum += partial.newest;
        partial.min = std::min(partial.min, partial.newest);
        partial.max = std::max(partial.max, partial.newest);
      }
      partial.rows += row - begin;
      partial.last_ns = rows.time_ns[row - 1];
      partial_ = partial;
      if (kind_.of_integers) integers_.add(rows, begin, row);
    }
    return ok();
  }

  Status emit() {
    const Partial& done = partial_;
    if (done.rows == 0) return ok();
    const bool any = done.numbers > 0;
    const IntegerPartial integers = std::exchange(integers_, {});
    const bool whole = integers.count > 0;
    return out_.add_row(
        done.series, done.first_ns,
        {Cell::of(done.rows), Cell::of(done.numbers), Cell::when(any, done.sum),
         Cell::when(any, done.min), Cell::when(any, done.max), Cell::of(done.last_ns),
         Cell::when(any, done.newest), Cell::when(any, done.newest_ns), Cell::of(integers.count),
         Cell::when(whole, integers.min), Cell::when(whole, integers.max),
         Cell::when(whole, static_cast<uint64_t>(integers.sum)),
         Cell::of(static_cast<int64_t>(integers.sum >> 64))});
  }

 private:
  Status enter(SeriesId series, int64_t time_ns) {
    if (partial_.rows > 0 && partial_.series == series && time_ns <= partial_.grain_last_ns) {
      return ok();
    }
    WEIR_TRY(emit());
    partial_ = {.series = series, .first_ns = time_ns, .grain_last_ns = grain_last(kind_, time_ns)};
    return ok();
  }

  const PartialScan& kind_;
  PageBuilder& out_;
  Partial partial_;
  IntegerPartial integers_;
};

// The first row from `row` on that comes after `run`.
size_t first_row_after(const Rows& rows, size_t row, const RunSummary& run) {
  while (row < rows.size() &&
         std::pair(rows.series[row], rows.time_ns[row]) < std::pair(run.series, run.first_ns)) {
    ++row;
  }
  return row;
}

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const PartialScan& kind,
            PageBuilder& out) {
  const auto in_one_grain = [&](int64_t first_ns, int64_t last_ns) {
    return !kind.of_integers && last_ns <= grain_last(kind, first_ns);
  };
  const auto samples = snapshot.scan(selection, {.summarizes = in_one_grain});
  Summer summer(kind, out);
  for (Rows rows;;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) return summer.emit();
    size_t row = 0;
    for (const RunSummary& run : samples->summaries()) {
      const size_t end = first_row_after(rows, row, run);
      WEIR_TRY(summer.add(rows, std::exchange(row, end), end));
      WEIR_TRY(summer.add(run));
    }
    WEIR_TRY(summer.add(rows, row, rows.size()));
    WEIR_TRY(out.pulse());
  }
}

}  // namespace weir
