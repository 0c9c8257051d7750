#include "query/scan/sieve.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "query/scan/scans.h"
#include "span/rows.h"

namespace weir {
namespace {

constexpr int64_t kMicrosecondNs = 1000;
// Each window costs a scan. For one series at 50 Hz the first holds a millisecond's work.
constexpr Duration kFirstWindowOfOneSeries = 10min;
constexpr int64_t kWindowGrowth = 4;

// A scan that reads no values, and as few times as it can.
std::unique_ptr<Scan> scan_times(const Snapshot& snapshot, const Selection& selection) {
  return snapshot.scan(selection,
                       {.summarizes = [](const RunSummary&) { return true; }, .values = false});
}

// It may stop at `enough`.
Result<uint64_t> count_samples(const Snapshot& snapshot, const Selection& selection,
                               uint64_t enough) {
  const auto samples = scan_times(snapshot, selection);
  uint64_t count = 0;
  for (Rows rows; count < enough; count += rows.size()) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) break;
    for (const RunSummary& run : samples->summaries()) count += run.row_count;
  }
  return count;
}

// A time by which there are `count` samples, or the selection's end. Any `count` samples prove one.
Result<int64_t> end_of_earliest(const Snapshot& snapshot, const Selection& selection,
                                uint64_t count) {
  const auto samples = snapshot.scan(selection, {.values = false});
  int64_t end_ns = selection.from_ns;
  for (Rows rows; count > 0;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) return selection.to_ns;
    for (size_t row = 0; row < rows.size() && count > 0; ++row, --count) {
      end_ns = std::max(end_ns, rows.time_ns[row]);
    }
  }
  return end_ns;
}

// A time from which there are `count` samples, or the selection's start. It counts in ever longer
// windows, back from the present, and leaps over a silence.
Result<int64_t> start_of_latest(const Snapshot& snapshot, const Selection& selection,
                                uint64_t count) {
  Selection window = selection;
  int64_t anchor_ns = std::min(selection.to_ns, snapshot.last().wall_ns);
  const auto series_count = static_cast<int64_t>(selection.series.size());
  const Duration first = kFirstWindowOfOneSeries / std::clamp<int64_t>(series_count, 1, 600);
  for (int64_t length_ns = first.count();;
       length_ns = std::min(length_ns, INT64_MAX / kWindowGrowth) * kWindowGrowth) {
    window.from_ns = add_saturating(anchor_ns, -length_ns);
    if (window.from_ns <= selection.from_ns) return selection.from_ns;
    WEIR_ASSIGN(const uint64_t found, count_samples(snapshot, window, count));
    if (found >= count) return window.from_ns;
    count -= found;
    anchor_ns = window.to_ns = window.from_ns - 1;
    if (found > 0) continue;
    WEIR_ASSIGN(const Rows newest,
                snapshot.newest({selection.series, selection.from_ns, window.to_ns}));
    if (newest.size() == 0) return window.from_ns;
    anchor_ns = std::ranges::max(newest.time_ns);
  }
}

Status narrow_times(const Snapshot& snapshot, const Sieve& sieve, Selection& selection) {
  if (sieve.latest) {
    WEIR_ASSIGN(const int64_t start_ns, start_of_latest(snapshot, selection, sieve.count));
    selection.from_ns = std::max(selection.from_ns, add_saturating(start_ns, -kMicrosecondNs));
  } else {
    WEIR_ASSIGN(const int64_t end_ns, end_of_earliest(snapshot, selection, sieve.count));
    selection.to_ns = std::min(selection.to_ns, add_saturating(end_ns, kMicrosecondNs));
  }
  return ok();
}

// The extreme of each block is the value of one of its samples. So the last of the most extreme of
// those bounds all that are wanted, and few blocks need be decoded. Empty if all may be wanted.
Result<std::vector<ValueRange>> range_of_extremes(const Snapshot& snapshot,
                                                  const Selection& selection, const Sieve& sieve) {
  const double sign = sieve.highest ? -1 : 1;
  std::priority_queue<double> best;  // times `sign`, with the least extreme on top
  bool has_strings = false;
  const auto note = [&](ValueType type, uint64_t bits) {
    has_strings |= type == ValueType::string;
    const double value = type == ValueType::string ? NAN : sign * value_as_double(type, bits);
    if (std::isnan(value) || (best.size() == sieve.extremes && value >= best.top())) return;
    best.push(value);
    if (best.size() > sieve.extremes) best.pop();
  };
  const auto samples =
      snapshot.scan(selection, {.summarizes = [](const RunSummary&) { return true; }});
  for (Rows rows; !has_strings || !sieve.strings_first;) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more && best.size() < sieve.extremes) break;
    if (!more)
      return std::vector{sieve.highest ? ValueRange{.min = -best.top()}
                                       : ValueRange{.max = best.top()}};
    for (size_t row = 0; row < rows.size(); ++row) note(rows.type[row], rows.bits[row]);
    for (const RunSummary& run : samples->summaries()) {
      note(run.values.type, sieve.highest ? run.values.max_bits : run.values.min_bits);
    }
  }
  return std::vector<ValueRange>();
}

// A NaN passes, since SQL has its own rules for that.
bool overlaps(const std::vector<ValueRange>& ranges, double min, double max) {
  return std::ranges::any_of(
      ranges, [&](const ValueRange& range) { return !(max < range.min) && !(min > range.max); });
}

bool may_hold(const std::vector<ValueRange>& ranges, const BlockSummary& block) {
  return block.type != ValueType::string &&
         overlaps(ranges, value_as_double(block.type, block.min_bits),
                  value_as_double(block.type, block.max_bits));
}

void keep_values(const std::vector<ValueRange>& ranges, Rows& rows) {
  size_t kept = 0;
  for (size_t row = 0; row < rows.size(); ++row) {
    const double value = value_as_double(rows.type[row], rows.bits[row]);
    if (rows.type[row] == ValueType::string || !overlaps(ranges, value, value)) continue;
    rows.series[kept] = rows.series[row];
    rows.time_ns[kept] = rows.time_ns[row];
    rows.type[kept] = rows.type[row];
    rows.bits[kept++] = rows.bits[row];
  }
  rows.series.resize(kept);
  rows.time_ns.resize(kept);
  rows.type.resize(kept);
  rows.bits.resize(kept);
  rows.texts.clear();
}

}  // namespace

// The store's columns are sent as they are.
Status send_samples(const Snapshot& snapshot, Selection selection, const Sieve& sieve,
                    PageSink& sink) {
  if (sieve.count > 0) WEIR_TRY(narrow_times(snapshot, sieve, selection));
  std::vector<ValueRange> values = sieve.values;
  if (sieve.extremes > 0) {
    WEIR_ASSIGN(values, range_of_extremes(snapshot, selection, sieve));
  }
  ScanOptions options;
  if (!values.empty()) {
    // A block that comes as a summary is not decoded.
    options.summarizes = [&](const RunSummary& run) { return !may_hold(values, run.values); };
  }
  const auto samples = snapshot.scan(selection, std::move(options));
  Rows rows;
  Page page{.cells = {{}}};
  const auto trade = [&] {
    page.series.swap(rows.series);
    page.time_ns.swap(rows.time_ns);
    page.cells[0].type.swap(rows.type);
    page.cells[0].bits.swap(rows.bits);
    page.texts.swap(rows.texts);
  };
  while (true) {
    WEIR_ASSIGN(const bool more, samples->next(rows));
    if (!more) return ok();
    if (!values.empty()) keep_values(values, rows);
    trade();
    WEIR_TRY(page.size() == 0 ? sink.pulse() : sink.send(page));
    trade();
  }
}

}  // namespace weir
