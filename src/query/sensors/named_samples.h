// One source's samples, by the names of their series. An alias is read through this.
#pragma once

#include <set>

#include "store/read/expired_series.h"

namespace weir {

// Inclusive.
struct TimeBounds {
  int64_t from_ns = INT64_MIN;
  int64_t to_ns = INT64_MAX;

  bool is_empty() const { return from_ns > to_ns; }
  bool contains(int64_t time_ns) const { return from_ns <= time_ns && time_ns <= to_ns; }
};

// Times come in order. Those that are close are kept as one stretch, which bounds their number.
void add_to_stretches(std::vector<TimeBounds>& stretches, int64_t time_ns);

// What a source is to a statement.
struct SourceStanding {
  // If not, it is outside the scope or the mark, and only tells which name a meter is billed under.
  bool may_be_read = true;
  bool is_after_mark = false;        // the mark does not name it, so it is as it is now
  int64_t delivered_ns = INT64_MAX;  // no more is to come up to here
};

// A series that does not exist has no rows. The ids in rows mean nothing.
class NamedSamples {
 public:
  // Replaces the rows with the next few. False at the end.
  using Reader = std::function<Result<bool>(Rows&)>;

  virtual ~NamedSamples() = default;

  virtual SourceStanding standing() const { return {}; }
  // Those that have a series with this key and field.
  virtual Result<std::vector<std::string>> dbs_with(const SeriesName& name) = 0;
  virtual Result<Reader> read(const SeriesName& name, TimeBounds range) = 0;
  // At most one row.
  virtual Result<Rows> newest(const SeriesName& name, TimeBounds range) = 0;
  // When two histories differ on the series.
  virtual Result<std::vector<TimeBounds>> conflicts(const SeriesName& name, TimeBounds range) = 0;
  // As in store/read/kept_rollups.h.
  virtual Status check_rows_are_left(const SeriesName& name, TimeBounds range) = 0;
  // As in store/read/expired_series.h.
  virtual Result<std::optional<int64_t>> expired_until_ns(const SeriesName& name,
                                                          Needed needed) = 0;
};

class OwnSamples final : public NamedSamples {
 public:
  explicit OwnSamples(const Snapshot& snapshot) : snapshot_(snapshot) {}

  Result<std::vector<std::string>> dbs_with(const SeriesName& name) override;
  Result<Reader> read(const SeriesName& name, TimeBounds range) override;
  Result<Rows> newest(const SeriesName& name, TimeBounds range) override;
  Result<std::vector<TimeBounds>> conflicts(const SeriesName& name, TimeBounds range) override;
  Status check_rows_are_left(const SeriesName& name, TimeBounds range) override;
  Result<std::optional<int64_t>> expired_until_ns(const SeriesName& name, Needed needed) override;

 private:
  Selection select(const SeriesView& name, TimeBounds range = {}) const;

  const Snapshot& snapshot_;
  std::set<std::string_view> dbs_;  // once they have been needed
};

// Null for a source that the statement does not have.
using OtherSamples = std::function<NamedSamples*(const std::string& source)>;

}  // namespace weir
