#include "query/scan/scan_extent.h"

#include <algorithm>

#include "span/reader.h"
#include "store/read/snapshot_parts.h"

namespace weir {
namespace {

using storage::Piece;

constexpr Duration kLongMin = 2h;
constexpr size_t kCutSeriesMax = 128;
constexpr size_t kSampledSpansMax = 8;
constexpr size_t kPartsMax = 512;
// For each series. A cut has one block of 8,192 rows decoded twice.
constexpr double kPartRowsMin = 100'000;
// Threads take about as long to start as so many rows do to read.
constexpr double kCutRowsMin = 500'000;
// Blocks and rollups end there.
constexpr Duration kBestCut = 15min;

struct Weight {
  int64_t until_ns = 0;
  double rows = 0;
};

double length_of(int64_t from_ns, int64_t to_ns) {
  return static_cast<double>(std::max<__int128>(__int128{to_ns} - from_ns + 1, 0));
}

// Of a span's header or a block's.
Weight weight_in(const Selection& selection, const auto& rows) {
  const int64_t until_ns = std::min(rows.max_time_ns, selection.to_ns);
  return {until_ns, static_cast<double>(rows.row_count) *
                        length_of(std::max(rows.min_time_ns, selection.from_ns), until_ns) /
                        std::max(length_of(rows.min_time_ns, rows.max_time_ns), 1.0)};
}

// Returns their sum. The scan will report an index that cannot be read.
double weigh_blocks(const Snapshot& snapshot, const Piece& piece, const Selection& selection,
                    std::vector<Weight>& weights) {
  const std::vector<SeriesId> ids =
      lineage_ids_of(snapshot.parts().eras[piece.era], selection.series);
  if (ids.empty()) return 0;
  SpanReader reader(piece.stored.span);
  reader.seek({ids, selection.from_ns, selection.to_ns});
  double rows = 0;
  while (const BlockInfo* block = reader.next_block().value_or(nullptr)) {
    const auto selected = std::ranges::upper_bound(ids, block->last_series) -
                          std::ranges::lower_bound(ids, block->first_series);
    Weight& weight = weights.emplace_back(weight_in(selection, *block));
    weight.rows *= static_cast<double>(selected) / (block->last_series - block->first_series + 1.0);
    rows += weight.rows;
  }
  return rows;
}

std::vector<int64_t> cuts_of(std::vector<Weight> weights, double part_rows, int64_t from_ns) {
  std::ranges::sort(weights, {}, &Weight::until_ns);
  weights.pop_back();
  std::vector<int64_t> cuts_ns;
  for (double rows = 0; const auto& [until_ns, more] : weights) {
    rows += more;
    if (rows < part_rows) continue;
    for (const int64_t unit_ns : {kBestCut.count(), int64_t{1000}}) {
      const int64_t cut_ns = until_ns / unit_ns * unit_ns;
      if (cut_ns <= (cuts_ns.empty() ? from_ns : cuts_ns.back()) ||
          cut_ns > weights.back().until_ns)
        continue;
      cuts_ns.push_back(cut_ns);
      rows = 0;
      break;
    }
  }
  return cuts_ns;
}

}  // namespace

bool may_be_long(const Selection& selection) {
  return selection.series.size() > kCutSeriesMax ||
         (!selection.series.empty() &&
          length_of(selection.from_ns, selection.to_ns) >= static_cast<double>(kLongMin.count()));
}

ScanExtent measure_scan(const Snapshot& snapshot, const Selection& selection) {
  std::vector<std::pair<Weight, const Piece*>> spans;
  double all_rows = 0;  // of any series
  for (const Piece& piece : snapshot.parts().pieces) {
    const Weight weight = weight_in(selection, piece.stored.header());
    if (weight.rows > 0) spans.emplace_back(weight, &piece);
    all_rows += weight.rows;
  }
  const auto series = static_cast<double>(selection.series.size());
  if (series > kCutSeriesMax || all_rows < kCutRowsMin) {
    return {static_cast<uint64_t>(all_rows * series / (snapshot.series_count() + 1.0))};
  }
  const size_t sampled = std::min(spans.size(), kSampledSpansMax);
  std::ranges::partial_sort(spans, spans.begin() + sampled, std::greater(), [](const auto& span) {
    return std::pair(!span.second->stored.cold, span.first.rows);
  });
  std::vector<Weight> weights;
  double found = 0;
  double among = 0;
  for (const auto& [weight, piece] : std::span(spans).first(sampled)) {
    if (piece->stored.cold) continue;
    found += weigh_blocks(snapshot, *piece, selection, weights);
    among += weight.rows;
    // Most scans are short, and should pay little for the look.
    if (found > 0 && found / among * all_rows < kCutRowsMin / 2) break;
  }
  const double rows = found / std::max(among, 1.0) * all_rows;
  if (rows < kCutRowsMin) return {static_cast<uint64_t>(rows)};
  for (size_t index = 0; const auto& [weight, piece] : spans) {
    if (index >= sampled || piece->stored.cold)
      weights.push_back({weight.until_ns, weight.rows * found / among});
    ++index;
  }
  const double part_rows = std::max(kPartRowsMin * series, rows / kPartsMax);
  return {static_cast<uint64_t>(rows), cuts_of(std::move(weights), part_rows, selection.from_ns)};
}

}  // namespace weir
