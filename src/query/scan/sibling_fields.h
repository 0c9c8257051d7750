// A sibling is another field of a series' key that says something about its samples: their quality,
// or the serial number of the meter that took them. It has samples of its own, at any times.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <span>

#include "query/scan/fold.h"
#include "query/sensors/sensor_catalog.h"
#include "store/read/scan_memory.h"

namespace weir {

// A sibling's value, boiled down to a number. Zero means that it has had none.
using SiblingState = uint64_t;
inline constexpr SiblingState kGoodQuality = 1;
inline constexpr SiblingState kPoorQuality = 2;

struct SiblingChange {
  static constexpr int64_t kNone = INT64_MIN;

  int64_t time_ns = 0;
  SiblingState state = 0;
  int64_t previous_ns = kNone;  // of the sample before, if that was read
};

// Walks one sibling forward in time.
class SiblingCursor {
 public:
  SiblingCursor() = default;
  explicit SiblingCursor(std::span<const SiblingChange> changes) : rest_(changes) {}

  // Passes the next change at or before `time_ns`, if there is one.
  const SiblingChange* step(int64_t time_ns) {
    if (rest_.empty() || rest_.front().time_ns > time_ns) return nullptr;
    const SiblingChange* change = rest_.data();
    state_ = change->state;
    rest_ = rest_.subspan(1);
    return change;
  }
  SiblingState state_at(int64_t time_ns) {
    while (step(time_ns) != nullptr) {
    }
    return state_;
  }
  // The last time before the next change.
  int64_t same_until() const {
    return rest_.empty() ? INT64_MAX : add_saturating(rest_.front().time_ns, -1);
  }
  // Whether it changes after `from_ns`, up to `to_ns`. It must not have passed the first.
  bool changes_in(int64_t from_ns, int64_t to_ns) const {
    const auto next = std::ranges::upper_bound(rest_, from_ns, {}, &SiblingChange::time_ns);
    return next != rest_.end() && next->time_ns <= to_ns;
  }

 private:
  std::span<const SiblingChange> rest_;
  SiblingState state_ = 0;
};

struct SiblingFields {
  absl::flat_hash_map<SeriesId, SeriesId> sibling_of;
  absl::flat_hash_map<SeriesId, std::vector<SiblingChange>> changes;  // by sibling
  storage::ScanMemory memory;

  SiblingCursor of(SeriesId series) const;
};

// The fields that give a key's quality if the query names none.
inline constexpr std::array<std::string_view, 3> kQualityFields{"Quality", "quality", "QUALITY"};

// The field by which `weir collect` marks a PMU's bad frames.
inline constexpr std::string_view kValidField = "valid";
// Whether a trend heeds this field unasked.
bool marks_bad_samples(std::string_view field);

// In an overlaid snapshot, only the overlay knows the id.
Result<std::optional<SeriesId>> sibling_of(const Snapshot& snapshot, SeriesId series,
                                           std::string_view field);

// Each reads the selected series' siblings over the selection's time range, and as far beyond it
// as a series' `neighbours` lie, with the values in force at the start.
Result<SiblingFields> read_quality(const Snapshot& snapshot, const Selection& selection,
                                   const Neighbours& neighbours, const QualityFilter& filter,
                                   PageBuilder& out);
// Of a field `Quality` or `quality` that the query does not name. Only words that say so are good,
// and a key with several such fields needs them in each.
Result<SiblingFields> read_undeclared_quality(const Snapshot& snapshot, const Selection& selection,
                                              PageBuilder& out);
// States differ where values do. This also reads the next sample, if it comes by `look_until_ns`.
Result<SiblingFields> read_identity(const Snapshot& snapshot, const Selection& selection,
                                    const Neighbours& neighbours, const std::string& field,
                                    int64_t look_until_ns, PageBuilder& out);

// Samples of these times may have been marked as bad by rows of a field that have expired.
struct LostMarks {
  std::string field;
  std::vector<TimeBounds> times;  // in order, and apart

  bool cover(int64_t time_ns) const {
    const auto next = std::ranges::lower_bound(times, time_ns, {}, &TimeBounds::to_ns);
    return next != times.end() && next->from_ns <= time_ns;
  }
};

// The quality of each series that has a filter: the query's, or else the sensor catalog's.
class DeclaredQualities {
 public:
  // If it `heeds_marks`, any other series is bad while its key's own fields plainly say so.
  explicit DeclaredQualities(bool heeds_marks = false) : heeds_marks_(heeds_marks) {}

  Status read(const Snapshot& snapshot, const Selection& selection, const Neighbours& neighbours,
              const std::optional<QualityFilter>& given, const SensorCatalog& sensors,
              PageBuilder& out);
  bool has_filter(SeriesId series) const { return filter_of_.contains(series); }
  // Empty for a series of which all samples count.
  std::optional<SiblingCursor> of(SeriesId series) const;
  // For one with a filter. Empty if its key lacks that field.
  std::optional<SeriesId> field_of(SeriesId series) const;
  std::optional<LostMarks> lost_marks_of(SeriesId series) const;

 private:
  bool heeds_marks_;
  std::vector<SiblingFields> by_filter_;
  SiblingFields marks_;
  absl::flat_hash_map<SeriesId, LostMarks> lost_marks_;
  absl::flat_hash_map<SeriesId, size_t> filter_of_;
};

}  // namespace weir
