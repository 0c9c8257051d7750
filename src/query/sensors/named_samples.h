// One source's samples, by the names of their series. An alias is read through this.
#pragma once

#include <set>

#include "store/read/snapshot.h"

namespace weir {

// Inclusive.
struct TimeBounds {
  int64_t from_ns = INT64_MIN;
  int64_t to_ns = INT64_MAX;
};

// A series that does not exist has no rows. The ids in rows mean nothing.
class NamedSamples {
 public:
  // Replaces the rows with the next few. False at the end.
  using Reader = std::function<Result<bool>(Rows&)>;

  virtual ~NamedSamples() = default;

  // With `in_another_db`, whether some db but its own has that key and field.
  virtual Result<bool> has(const SeriesName& name, bool in_another_db) = 0;
  virtual Result<Reader> read(const SeriesName& name, TimeBounds range) = 0;
  // At most one row.
  virtual Result<Rows> newest(const SeriesName& name, TimeBounds range) = 0;
  // From the first time at which two histories differ on the series to the last.
  virtual Result<std::optional<TimeBounds>> conflicts(const SeriesName& name, TimeBounds range) = 0;
};

class OwnSamples final : public NamedSamples {
 public:
  explicit OwnSamples(const Snapshot& snapshot) : snapshot_(snapshot) {}

  Result<bool> has(const SeriesName& name, bool in_another_db) override;
  Result<Reader> read(const SeriesName& name, TimeBounds range) override;
  Result<Rows> newest(const SeriesName& name, TimeBounds range) override;
  Result<std::optional<TimeBounds>> conflicts(const SeriesName& name, TimeBounds range) override;

 private:
  Selection select(const SeriesView& name, TimeBounds range = {}) const;

  const Snapshot& snapshot_;
  std::set<std::string_view> dbs_;  // once they have been needed
};

// Null for a source that the statement does not have.
using OtherSamples = std::function<NamedSamples*(const std::string& source)>;

}  // namespace weir
