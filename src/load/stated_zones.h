// Holds --zone against the zones that a file states: in the times' heading, as in `Time (CET)`, or
// else in a title, as in `Time zone: Europe/Helsinki`; and in a column, for each row.
#pragma once

#include <absl/time/time.h>

#include "load/doubts.h"
#include "load/table.h"

namespace weir::load {

// Leaves out any that an option gives another role.
std::vector<size_t> find_zone_columns(const TableHead& head);

class StatedZones {
 public:
  // A zone, as a file names it.
  struct Name {
    std::string text;
    std::optional<absl::TimeZone> place;  // for CET and its kin, one that has that time
    std::optional<int> offset_s;
    bool is_standard_time = false;  // of any place
  };

  StatedZones(const Table& table, const Options& options);

  // The row's time was placed at `time_ns` by `zone`.
  void check(const Row& row, int64_t time_ns, const absl::TimeZone& zone, Doubts& doubts) const;

 private:
  const Table& table_;
  const Options& options_;
  std::vector<std::vector<Name>> statements_;  // each must have a name that fits
  bool is_title_ = false;
};

}  // namespace weir::load
