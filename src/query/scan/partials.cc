// Counts, sums and extremes for each series and grain of time, from which DuckDB finishes any
// aggregate whose groups are unions of those.
#include <algorithm>

#include "base/all_equal.h"
#include "query/scan/scans.h"
#include "query/scan/spread.h"
#include "span/rows.h"
#include "store/common/gallop.h"
#include "store/read/series_fold.h"

namespace weir {
namespace {

// Of one series' rows in one grain.
struct Partial {
  SeriesId series = 0;
  int64_t first_ns = 0;
  int64_t last_ns = 0;
  int64_t grain_last_ns = 0;
  uint64_t rows = 0;
};

// Of those that are not strings.
struct NumberPartial {
  uint64_t count = 0;
  double sum = 0;
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
  double newest = 0;
  int64_t newest_ns = 0;

  void add(const RunSummary& run) {
    const BlockSummary& values = run.values;
    count += run.row_count;
    sum += values.sum;
    min = std::min(min, value_as_double(values.type, values.min_bits));
    max = std::max(max, value_as_double(values.type, values.max_bits));
    newest = value_as_double(values.type, values.last_bits);
    newest_ns = run.last_ns;
  }

  void add(ValueType type, std::span<const uint64_t> bits, int64_t last_ns) {
    if (type == ValueType::float64) add_as<double>(bits);
    if (type == ValueType::integer) add_as<int64_t>(bits);
    if (type > ValueType::integer) add_as<uint64_t>(bits);
    count += bits.size();
    newest = value_as_double(type, bits.back());
    newest_ns = last_ns;
  }

 private:
  template <class Number>
  void add_as(std::span<const uint64_t> bits) {
    NumberPartial totals = *this;  // a local stays in registers
    for (const uint64_t value_bits : bits) {
      const auto value = static_cast<double>(std::bit_cast<Number>(value_bits));
      totals.sum += value;
      totals.min = std::min(totals.min, value);
      totals.max = std::max(totals.max, value);
    }
    *this = totals;
  }
};

// Counting from the first value keeps small differences between large ones.
Spread spread_of(ValueType type, std::span<const uint64_t> bits) {
  const double first = value_as_double(type, bits.front());
  double sum = 0;
  for (const uint64_t value : bits) sum += value_as_double(type, value) - first;
  const double offset = sum / static_cast<double>(bits.size());
  double squares = 0;
  for (const uint64_t value : bits) {
    const double deviation = value_as_double(type, value) - first - offset;
    squares += deviation * deviation;
  }
  return {bits.size(), first + offset, squares};
}

bool is_whole(ValueType type) { return type != ValueType::float64 && type != ValueType::string; }

// Of integers and booleans.
struct IntegerPartial {
  uint64_t count = 0;
  __int128 sum = 0;
  __int128 min = std::numeric_limits<uint64_t>::max();
  __int128 max = std::numeric_limits<int64_t>::min();

  // A summary's sum is a double, and so exact only if it never passed 2^53.
  static bool can_take(const RunSummary& run) {
    const BlockSummary& values = run.values;
    const __int128 largest = std::max(-value_as_integer(values.type, values.min_bits),
                                      value_as_integer(values.type, values.max_bits));
    return largest * run.row_count <= __int128{1} << std::numeric_limits<double>::digits;
  }

  void add(const RunSummary& run) {
    const BlockSummary& values = run.values;
    count += run.row_count;
    sum += static_cast<int64_t>(values.sum);
    min = std::min(min, value_as_integer(values.type, values.min_bits));
    max = std::max(max, value_as_integer(values.type, values.max_bits));
  }

  void add(ValueType type, std::span<const uint64_t> bits) {
    IntegerPartial totals = *this;
    for (const uint64_t value_bits : bits) {
      const __int128 value = value_as_integer(type, value_bits);
      totals.sum += value;
      totals.min = std::min(totals.min, value);
      totals.max = std::max(totals.max, value);
    }
    totals.count += bits.size();
    *this = totals;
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

  bool can_take(const RunSummary& run) const {
    return !kind_.of_spread && run.last_ns <= grain_last(kind_, run.first_ns) &&
           (!kind_.of_integers || !is_whole(run.values.type) || IntegerPartial::can_take(run));
  }

  Status add(const RunSummary& run) {
    WEIR_TRY(enter(run.series, run.first_ns));
    partial_.rows += run.row_count;
    partial_.last_ns = run.last_ns;
    if (run.values.type != ValueType::string) numbers_.add(run);
    if (kind_.of_integers && is_whole(run.values.type)) integers_.add(run);
    return ok();
  }

  Status add(const Rows& rows, size_t row, size_t end) {
    while (row < end) {
      WEIR_TRY(enter(rows.series[row], rows.time_ns[row]));
      const size_t begin = row;
      row = gallop(rows.series, begin, end, partial_.series + 1);
      if (rows.time_ns[row - 1] > partial_.grain_last_ns) {
        row = gallop(rows.time_ns, begin, row, partial_.grain_last_ns + 1);
      }
      partial_.rows += row - begin;
      partial_.last_ns = rows.time_ns[row - 1];
      if (kind_.of_values) add_values(rows, begin, row);
    }
    return ok();
  }

  Status emit() {
    if (partial_.rows == 0) return ok();
    const NumberPartial numbers = std::exchange(numbers_, {});
    const IntegerPartial integers = std::exchange(integers_, {});
    const Spread spread = std::exchange(spread_, {});
    const bool any = numbers.count > 0;
    const bool whole = integers.count > 0;
    return out_.add_row(
        partial_.series, partial_.first_ns,
        {Cell::of(partial_.rows), Cell::of(numbers.count), Cell::when(any, numbers.sum),
         Cell::when(any, numbers.min), Cell::when(any, numbers.max), Cell::of(partial_.last_ns),
         Cell::when(any, numbers.newest), Cell::when(any, numbers.newest_ns),
         Cell::of(integers.count), Cell::when(whole, integers.min), Cell::when(whole, integers.max),
         Cell::when(whole, static_cast<uint64_t>(integers.sum)),
         Cell::of(static_cast<int64_t>(integers.sum >> 64)), Cell::when(true, spread.mean),
         Cell::when(true, spread.squares)});
  }

 private:
  void add_values(const Rows& rows, size_t row, size_t end) {
    const ValueType* types = rows.type.data();
    const bool one_type = all_equal<ValueType>({types + row, types + end});
    for (size_t count = 0; row < end; row += count) {
      const ValueType type = types[row];
      count = one_type ? end - row : 1;
      if (type == ValueType::string) continue;
      const auto bits = std::span(rows.bits).subspan(row, count);
      numbers_.add(type, bits, rows.time_ns[row + count - 1]);
      if (kind_.of_integers && is_whole(type)) integers_.add(type, bits);
      if (kind_.of_spread) spread_.add(spread_of(type, bits));
    }
  }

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
  NumberPartial numbers_;
  IntegerPartial integers_;
  Spread spread_;
};

// Gives a Summer the summaries of rollups, in the form of those of blocks.
class RolledSummer final : public SeriesFold {
 public:
  explicit RolledSummer(Summer& summer) : summer_(summer) {}

  void begin(SeriesId series) override { series_ = series; }
  Status add(const Rows& rows, size_t begin, size_t end) override {
    return summer_.add(rows, begin, end);
  }
  Status end() override { return ok(); }

  // A rollup's extremes are doubles, which larger integers do not fit.
  bool can_take(const Summary& run, bool /*is_in_rhythm*/) const override {
    return run.is_run() &&
           (!is_whole(run.type) || std::max(-run.min.value, run.max.value) < 0x1p53) &&
           summer_.can_take(as_of_a_block(run, 0));
  }
  Status take(const Summary& run) override {
    return summer_.add(as_of_a_block(run, static_cast<double>(run.sum.rounded())));
  }

 private:
  RunSummary as_of_a_block(const Summary& run, double sum) const {
    const auto bits_of = [&](Point point) {
      return is_whole(run.type) ? static_cast<uint64_t>(static_cast<int64_t>(point.value))
                                : std::bit_cast<uint64_t>(point.value);
    };
    return {
        series_,
        run.first_ns,
        run.last_ns,
        run.count,
        {true, run.type, bits_of(run.min), bits_of(run.max), run.first_bits, run.last_bits, sum}};
  }

  Summer& summer_;
  SeriesId series_ = 0;
};

// Rows outside the rollups are then decoded, where a block's summary might have served.
bool gains_by_rollups(const Snapshot& snapshot, const Selection& selection,
                      const PartialScan& kind) {
  constexpr int64_t kLengthMinNs = Duration(7 * 24h).count();
  return !kind.of_spread && kind.grain_ns % Summary::kGrainNs == 0 &&
         add_saturating(selection.from_ns, kLengthMinNs) < selection.to_ns &&
         is_mostly_rolled_up(snapshot, selection.from_ns, selection.to_ns);
}

// The first row from `row` on that comes after `run`.
size_t first_row_after(const Rows& rows, size_t row, const RunSummary& run) {
  row = gallop(rows.series, row, rows.size(), run.series);
  return gallop(rows.time_ns, row, gallop(rows.series, row, rows.size(), run.series + 1),
                run.first_ns);
}

}  // namespace

Status scan(const Snapshot& snapshot, const Selection& selection, const PartialScan& kind,
            PageBuilder& out) {
  Summer summer(kind, out);
  if (gains_by_rollups(snapshot, selection, kind)) {
    RolledSummer fold(summer);
    WEIR_TRY(fold_rows(snapshot, selection, fold));
    return summer.emit();
  }
  const auto can_take = [&](const RunSummary& run) { return summer.can_take(run); };
  const auto samples = snapshot.scan(selection, {.summarizes = can_take, .values = kind.of_values});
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
