// What a chain's history is made of, on both sides of the diode.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/ordinal.h"
#include "base/time.h"

namespace weir {

// Assigned in log order from 0, and never reused within a lineage.
using SeriesId = uint32_t;

struct SeriesName {
  std::string db;
  std::string key;    // measurement and sorted tags, escaped as in line protocol
  std::string field;  // unescaped

  auto operator<=>(const SeriesName&) const = default;
};

// Belongs to the sample, not the series: a replaced device may change it.
enum class ValueType : uint8_t { float64, integer, unsigned_integer, boolean, string };

// Samples as columns of equal length.
struct Rows {
  std::vector<SeriesId> series;
  std::vector<int64_t> time_ns;
  std::vector<ValueType> type;
  std::vector<uint64_t> bits;      // the value's bits; for a string, an index into `texts`
  std::vector<Position> position;  // of the boundary that closed the sample's tick
  std::vector<std::string> texts;

  size_t size() const { return series.size(); }
};

// As much of a boundary as tells whether two histories are the same up to there.
struct Landmark {
  Position position;
  uint64_t hash = 0;

  auto operator<=>(const Landmark&) const = default;
};

// A log entry that closes a tick. Spans begin and end only here, and so do reads.
struct Boundary {
  Position position;
  uint64_t hash = 0;    // the log's running hash up to and including this entry
  Duration log_time{};  // monotonic time, summed over all leaders
  int64_t wall_ns = 0;  // the leader's wall clock, for people only

  Landmark landmark() const { return {position, hash}; }
  bool operator==(const Boundary&) const = default;
};

// One leadership. The id of a chain's first epoch names its lineage.
struct Epoch {
  Position first;
  uint64_t id = 0;
  Landmark follows;     // the last boundary before it
  Duration log_time{};  // of its first entry

  bool operator==(const Epoch&) const = default;
};

// Hides these series' samples in [from_ns, to_ns] whose position is at most `position`. A deletion
// always closes its tick, so `position` is a boundary.
struct Deletion {
  Position position;
  std::vector<SeriesId> series;  // sorted
  int64_t from_ns = 0;
  int64_t to_ns = 0;

  bool operator==(const Deletion&) const = default;
};

// An administrative act. Those at a plant cross the diode in its chain.
struct AuditEvent {
  Position position;
  int64_t wall_ns = 0;
  std::string actor;
  std::string action;
  std::string detail;

  bool operator==(const AuditEvent&) const = default;
};

}  // namespace weir
