#pragma once

#include <optional>
#include <vector>

#include "query/page.h"
#include "query/quality_filter.h"
#include "store/read/snapshot.h"

namespace weir {

// A row for each series and bucket [edges_ns[i], edges_ns[i + 1]), with the time of its start.
// The means are weighted by time, over the share of the bucket in which a value was in force.
struct TrendScan {
  enum Cells : uint8_t { samples, mean, mean_linear, coverage, min, min_ns, max, max_ns };
  std::vector<int64_t> edges_ns;
  int64_t horizon_ns = 0;  // no value is carried past this
  std::optional<QualityFilter> quality;
  std::optional<int64_t> hold_ns;  // how long a value lasts; without it, see rhythm.h
};

Status scan(const Snapshot&, Selection, const TrendScan&, PageBuilder&);

}  // namespace weir
