// The work that a replica does for a query. Each kind of scan gives rows in order of series, then
// time, and the same rows on every replica. Its `Cells` name the cells of a row.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/wall.h"
#include "query/billing/energy.h"
#include "query/page.h"
#include "query/scan/changes_scan.h"
#include "query/scan/newest.h"
#include "query/scan/readings.h"
#include "query/scan/sieve.h"
#include "query/scan/trend.h"
#include "query/sensors/amendment_scan.h"
#include "query/sensors/named_samples.h"
#include "query/sensors/sensor_scan.h"
#include "store/read/snapshot.h"

namespace weir {

struct SampleScan {
  enum Cells : uint8_t { value };
  std::optional<QualityFilter> quality;
  Sieve sieve;  // only without `quality`
};

// A row sums up one series' samples in [k * grain_ns, (k + 1) * grain_ns), and has the time of the
// first. `numbers` counts those that are not strings; the other cells but `last_ns` are of those.
struct PartialScan {
  enum Cells : uint8_t {
    rows,
    numbers,
    sum,
    min,
    max,
    last_ns,
    newest,
    newest_ns,
    integers,
    int_min,
    int_max,
    int_sum,
    int_sum_high,
    mean,
    squares
  };
  bool of_values = true;     // if not, only `rows` and `last_ns` mean anything
  bool of_integers = false;  // fill in the cells from `integers` to `int_sum_high`
  bool of_spread = false;    // fill in `mean` and `squares`, as in a Spread; no summary has them
  int64_t grain_ns = 0;      // zero: all time is one grain
  // Each sample outside this range has a row of its own.
  int64_t merge_from_ns = std::numeric_limits<int64_t>::min();
  int64_t merge_to_ns = std::numeric_limits<int64_t>::max();
};

// `revision` counts a sample's corrections from 1. Those of one tick share their position.
struct CorrectionsScan {
  enum Cells : uint8_t { old_value, new_value, written_ns, corrected_ns, position, revision };
};

// A row for each series of each deletion, with the time at which the range starts.
struct DeletionsScan {
  enum Cells : uint8_t { to_ns, deleted_ns, position };
};

// A row for each Conflict (store/lineage/conflicts.h). A deleted sample's value is null.
struct ConflictsScan {
  enum Cells : uint8_t { shown_value, lost_value, loser, position };
};

using ScanKind = std::variant<SampleScan, PartialScan, NewestScan, TrendScan, EnergyScan,
                              CorrectionsScan, DeletionsScan, EnergyTotalScan, SensorScan,
                              ConflictsScan, ChangesScan, AmendmentScan, ReadingScan>;

bool heeds_sensors(const ScanKind& kind);
// Null unless it bills.
const Metering* metering_of(const ScanKind& kind);
// The filter that the query itself gives.
std::optional<QualityFilter> quality_given(const ScanKind& kind);

// A scan holds some 70 bytes for each of these, at the replica.
size_t bucket_edges_of(const ScanKind& kind);
// What one statement may have at once. All scans of a node may have four times as many; beyond
// that, `run_scan` refuses those with many as unavailable. To wait instead could deadlock.
inline constexpr size_t kBucketEdgesAtOnce = size_t{1} << 20;

// Trends and energy take their time range from their edges, which must rise.
Status run_scan(const Snapshot& pinned, const Selection& selection, const ScanKind& kind,
                PageSink& sink, const SensorCatalog& sensors = {}, const OtherSamples& others = {},
                const Viewer& viewer = {});

// The part of `run_scan` that is in partials.cc.
Status scan(const Snapshot&, const Selection&, const PartialScan&, PageBuilder&);

}  // namespace weir
