// The work that a replica does for a query. Each kind of scan gives rows in order of series, then
// time, and the same rows on every replica. Its `Cells` name the cells of a row.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "query/page.h"
#include "store/read/snapshot.h"

namespace weir {

// Keeps a sample only while another field of its key matches a pattern.
struct QualityFilter {
  std::string field;
  std::string good;  // with * and ?
};

struct SampleScan {
  enum Cells : uint8_t { value };
  std::optional<QualityFilter> quality;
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
    int_sum_high
  };
  bool of_values = true;     // if not, only `rows` and `last_ns` mean anything
  bool of_integers = false;  // fill in the cells from `integers` on
  int64_t grain_ns = 0;      // zero: all time is one grain
  // Each sample outside this range has a row of its own.
  int64_t merge_from_ns = std::numeric_limits<int64_t>::min();
  int64_t merge_to_ns = std::numeric_limits<int64_t>::max();
};

// The sample in force at the selection's end.
struct NewestScan {
  enum Cells : uint8_t { value, age_ns };
  int64_t instant_ns = 0;  // what ages count from
  bool delivered = true;   // if not, values are null
  bool present = false;    // if so, a sample stamped far ahead of its write never counts
};

// A row for each series and bucket [edges_ns[i], edges_ns[i + 1]), with the time of its start.
// The means are weighted by time, over the share of the bucket in which a value was in force.
struct TrendScan {
  enum Cells : uint8_t { samples, mean, mean_linear, coverage, min, min_ns, max, max_ns };
  std::vector<int64_t> edges_ns;
  int64_t horizon_ns = 0;  // no value is carried past this
  std::optional<QualityFilter> quality;
};

// A row for each cumulative register and interval (docs/billing.md).
struct EnergyScan {
  enum Cells : uint8_t { energy, exact, flags, readings, start_register, end_register };
  std::vector<int64_t> edges_ns;
  int64_t horizon_ns = 0;    // no reading after this decides anything
  int64_t tolerance_ns = 0;  // a reading this close to an edge counts as taken on it
  uint64_t scale = 1;        // readings are multiplied by this, and must then be whole
  uint64_t modulus = 0;      // where the scaled register rolls over, if known
  uint64_t energy_max = 0;   // the most that one interval can take, if known
  std::string serial_field;  // a field of the same key that names the meter, if any
};

struct CorrectionsScan {
  enum Cells : uint8_t { old_value, new_value, written_ns, corrected_ns, position };
};

// A row for each series of each deletion, with the time at which the range starts.
struct DeletionsScan {
  enum Cells : uint8_t { to_ns, deleted_ns, position };
};

using ScanKind = std::variant<SampleScan, PartialScan, NewestScan, TrendScan, EnergyScan,
                              CorrectionsScan, DeletionsScan>;

// Trends and energy take their time range from their edges, which must rise.
Status run_scan(const Snapshot& pinned, const Selection& selection, const ScanKind& kind,
                PageSink& sink);

// The parts of `run_scan` that have files of their own.
Status scan(const Snapshot&, const Selection&, const PartialScan&, PageBuilder&);
Status scan(const Snapshot&, Selection, const TrendScan&, PageBuilder&);
Status scan(const Snapshot&, Selection, const EnergyScan&, PageBuilder&);

// Stops at the limits of int64_t.
int64_t add_saturating(int64_t time_ns, int64_t change_ns);

}  // namespace weir
