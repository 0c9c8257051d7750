// One sensor's samples under all its names, with its amendments, and the same for the other fields
// of its key.
#pragma once

#include <deque>

#include "query/sensors/former_names.h"

namespace weir {

// At one time, an amendment outranks the present name, and that the former ones.
class JoinedRows final : public RowOverlay {
 public:
  // A trend takes no amendments. It is refused where only rollups are left, and has no value in a
  // time that a former name's source has yet to deliver.
  enum class Use : uint8_t { trend, bill, bill_without_estimates, unamended };

  // From this time on, the sensor's samples are those of this one of its names.
  struct Turn {
    int64_t from_ns = 0;
    size_t name = 0;
  };

  // `former_names` must outlive it. `series` is the id by which the sensor is asked for.
  static Result<std::unique_ptr<JoinedRows>> open(FormerNames& former_names, SeriesId series,
                                                  std::vector<NameInUse> names, Use use);
  // Null unless the snapshot is overlaid.
  static const JoinedRows* of(const Snapshot& snapshot) {
    return dynamic_cast<const JoinedRows*>(snapshot.overlay());
  }

  std::unique_ptr<Scan> scan(const Selection& selection) const override;
  Result<Rows> newest(const Selection& selection) const override;

  // The sensor's own, by time and number.
  const std::vector<Amendment>& amendments() const { return tracks_.front().amendments; }
  // Which name has the sensor's last sample up to this time.
  Result<std::optional<size_t>> name_at(int64_t time_ns) const;
  // The first is from the start of time.
  Result<std::vector<Turn>> turns(TimeBounds range) const;

  // The ids that these give are known only here, since the present key may lack the field.
  // Empty if no name has that field.
  Result<std::optional<SeriesId>> sibling(std::string_view field) const;
  // That sibling under each of the sensor's names alone, where it exists. No entries if the sensor
  // has one name, or the sibling was renamed apart from it.
  Result<std::vector<std::optional<SeriesId>>> by_name(SeriesId sibling) const;

  // When two histories differ on a sample that counts. Not in order.
  Result<std::vector<TimeBounds>> conflicts(SeriesId series) const;
  // As in store/read/expired_series.h, for the names that it has had since that time.
  Result<std::optional<int64_t>> expired_until_ns(SeriesId series, Needed needed,
                                                  int64_t since_ns) const;

 private:
  class Merge;

  struct Track {
    std::vector<NameInUse> names;
    std::vector<Amendment> amendments;
  };

  JoinedRows(FormerNames& former_names, SeriesId series, Use use)
      : former_names_(former_names), sensor_(series), use_(use) {}

  Result<SeriesId> add_track(std::vector<NameInUse> names) const;
  const Track& track(SeriesId series) const { return tracks_.at(series - sensor_); }

  // Its names, cut to `range`, and without the times that amendments disregard.
  std::vector<NameInUse> heeded_in(SeriesId series, TimeBounds range) const;
  // The rows that no name has at those times.
  Result<Rows> added_in(SeriesId series, TimeBounds range) const;
  Status add_ends_of_delivery(TimeBounds range, std::map<int64_t, Rows>& added) const;
  Status add_values_in_force(const Track& sibling, TimeBounds range,
                             std::map<int64_t, Rows>& added) const;
  Result<NamedSamples::Reader> read(const SourcedName& name, TimeBounds range) const;
  Result<Rows> newest(const SourcedName& name, TimeBounds range) const;
  // With the place of the part that has it.
  Result<std::pair<Rows, std::optional<size_t>>> newest_among(std::span<const NameInUse> parts,
                                                              Rows best) const;

  FormerNames& former_names_;
  const SeriesId sensor_;
  const Use use_;
  mutable std::deque<Track> tracks_;  // their ids count on from the sensor's
  mutable std::map<std::string, std::optional<SeriesId>, std::less<>> siblings_;
};

}  // namespace weir
