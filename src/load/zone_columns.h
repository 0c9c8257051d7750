// Holds --zone against a column that gives each row's zone, such as `UTC`, `+02:00` or `CEST`.
#pragma once

#include <absl/time/time.h>

#include "load/doubts.h"
#include "load/table_layout.h"

namespace weir::load {

// Leaves out any that an option gives another role.
std::vector<size_t> find_zone_columns(const TableHead& head, const Options& options);

class ZoneColumns {
 public:
  ZoneColumns(const TableLayout& layout, const Options& options)
      : layout_(layout), options_(options) {}

  // The row's time was placed at `time_ns` by `zone`.
  void check(const Row& row, int64_t time_ns, const absl::TimeZone& zone, Doubts& doubts) const;

 private:
  const TableLayout& layout_;
  const Options& options_;
};

}  // namespace weir::load
