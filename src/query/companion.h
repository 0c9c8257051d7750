// Fields that qualify the other fields of their key, such as a quality or a serial number.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "query/fold.h"

namespace weir {

// A companion's value, boiled down to a number. Zero means that it has had none.
using CompanionState = uint64_t;
inline constexpr CompanionState kGoodQuality = 1;

struct CompanionChange {
  int64_t time_ns = 0;
  CompanionState state = 0;
};

// Walks one companion forward in time.
class CompanionCursor {
 public:
  CompanionCursor() = default;
  explicit CompanionCursor(std::span<const CompanionChange> changes) : rest_(changes) {}

  // Passes the next change at or before `time_ns`, if there is one.
  const CompanionChange* step(int64_t time_ns) {
    if (rest_.empty() || rest_.front().time_ns > time_ns) return nullptr;
    const CompanionChange* change = rest_.data();
    state_ = change->state;
    rest_ = rest_.subspan(1);
    return change;
  }
  CompanionState state_at(int64_t time_ns) {
    while (step(time_ns) != nullptr) {
    }
    return state_;
  }

 private:
  std::span<const CompanionChange> rest_;
  CompanionState state_ = 0;
};

struct Companions {
  absl::flat_hash_map<SeriesId, SeriesId> companion_of;
  absl::flat_hash_map<SeriesId, std::vector<CompanionChange>> changes;  // by companion

  CompanionCursor of(SeriesId series) const;
};

// Each reads the selected series' companions over the selection's time range, and as far beyond it
// as a series' `neighbours` lie, with the values in force at the start.
Result<Companions> read_quality(const Snapshot& snapshot, const Selection& selection,
                                const Neighbours& neighbours, const QualityFilter& filter,
                                PageBuilder& out);
// States differ where values do.
Result<Companions> read_identity(const Snapshot& snapshot, const Selection& selection,
                                 const Neighbours& neighbours, const std::string& field,
                                 PageBuilder& out);

}  // namespace weir
