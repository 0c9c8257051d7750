#include "query/scan/parts.h"

#include <algorithm>

namespace weir {
namespace {

// A part costs a request, and a block more to decode in each span, so it should not be tiny.
constexpr size_t kPartSeriesMin = 16;
// For fewer series, more parts than threads would cost more than they could save.
constexpr size_t kUnevenSeriesMin = 4096;
constexpr size_t kFirstPartSeries = 128;

}  // namespace

// The series that report most often are the first to register, so a few low ids may hold most rows.
// The parts therefore start small, and grow with the series that lie behind them.
std::vector<Selection> plan_parts(const Selection& whole, size_t threads, bool even) {
  const size_t count = whole.series.size();
  if (even || threads == 1 || count < kUnevenSeriesMin) {
    return split(whole, std::clamp<size_t>(count / kPartSeriesMin, 1, threads));
  }
  std::vector<Selection> parts;
  for (size_t begin = 0, end = 0; begin < count; begin = end) {
    const size_t size = std::max(kFirstPartSeries, std::min(begin, count / 2) / threads);
    end = std::min(count, begin + size);
    parts.push_back(
        {{whole.series.begin() + begin, whole.series.begin() + end}, whole.from_ns, whole.to_ns});
  }
  return parts;
}

std::vector<Selection> cut_by_time(const Selection& whole, const std::vector<int64_t>& cuts_ns,
                                   size_t count) {
  std::vector<Selection> parts{whole};
  count = std::min(count, cuts_ns.size() + 1);
  for (size_t part = 1; part < count; ++part) {
    const int64_t cut_ns = cuts_ns[part * (cuts_ns.size() + 1) / count - 1];
    if (cut_ns <= parts.back().from_ns || cut_ns > whole.to_ns) continue;
    parts.back().to_ns = cut_ns - 1;
    parts.push_back({whole.series, cut_ns, whole.to_ns});
  }
  return parts;
}

double partial_rows_max(const Selection& selection, const ScanKind& kind) {
  const auto* partial = std::get_if<PartialScan>(&kind);
  if (partial == nullptr || selection.from_ns < partial->merge_from_ns ||
      selection.to_ns > partial->merge_to_ns) {
    return std::numeric_limits<double>::infinity();
  }
  const double length_ns =
      static_cast<double>(selection.to_ns) - static_cast<double>(selection.from_ns);
  const double edges =
      partial->grain_ns > 0 ? length_ns / static_cast<double>(partial->grain_ns) : 0;
  return static_cast<double>(selection.series.size()) * (edges + 1);
}

}  // namespace weir
