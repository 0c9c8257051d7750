// Holds --zone against a column that gives each row's zone, such as `UTC`, `+02:00` or `CEST`, and
// against a title that gives the file's.
#pragma once

#include <absl/time/time.h>

#include "load/doubts.h"
#include "load/table_layout.h"

namespace weir::load {

// Leaves out any that an option gives another role.
std::vector<size_t> find_zone_columns(const TableHead& head, const Options& options);

// `Time zone: UTC` does. `Time zone: GMT Standard Time` is Windows' name for British local time.
bool title_says_utc(const SampleRow& title);

class ZoneColumns {
 public:
  ZoneColumns(const TableLayout& layout, const Options& options);

  // The row's time was placed at `time_ns` by `zone`.
  void check(const Row& row, int64_t time_ns, const absl::TimeZone& zone, Doubts& doubts) const;

 private:
  const TableLayout& layout_;
  const Options& options_;
  // Empty unless a title is like `Time zone: Europe/Helsinki`. That zone is then first, and any
  // other that the titles name follows, since the times may be in that one.
  std::vector<absl::TimeZone> title_zones_;
};

}  // namespace weir::load
