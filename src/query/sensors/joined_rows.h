// One sensor's samples under all its names, with its amendments.
#pragma once

#include "query/sensors/former_names.h"

namespace weir {

// At one time, an amendment outranks the present name, and that the former ones. Another field of
// the sensor's key, such as its quality, follows the same names unless it has an alias of its own.
class JoinedRows final : public RowOverlay {
 public:
  // All must outlive it.
  JoinedRows(const Snapshot& snapshot, FormerNames& former_names, SeriesId sensor,
             std::span<const Amendment> amendments)
      : snapshot_(snapshot),
        former_names_(former_names),
        sensor_(sensor),
        amendments_(amendments) {}

  std::unique_ptr<Scan> scan(const Selection& selection) const override;
  Result<Rows> newest(const Selection& selection) const override;

 private:
  class Merge;

  // Those that it had at some time of `range`, cut to that.
  Result<std::vector<NameInUse>> names_in(SeriesId series, TimeBounds range) const;
  // The same, without the times that amendments disregard.
  Result<std::vector<NameInUse>> heeded_in(SeriesId series, TimeBounds range) const;
  Rows amended_in(SeriesId series, TimeBounds range) const;

  const Snapshot& snapshot_;
  FormerNames& former_names_;
  const SeriesId sensor_;
  const std::span<const Amendment> amendments_;
  mutable std::map<SeriesId, std::vector<NameInUse>> names_;
};

}  // namespace weir
