// What a plant or an office node offers to SQL.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "base/status.h"
#include "base/transport.h"
#include "base/wire.h"
#include "board/chain.h"
#include "query/sensors/sensor_edit.h"
#include "query/time_doubt.h"
#include "span/model.h"

namespace weir {

class SensorHistory;
class Snapshot;

// How likely a replica is to answer soon, beside the others of its source.
enum class Fitness : uint8_t { best, worse, down };

// A node that holds a source, and where its scan service listens.
struct ReplicaAddress {
  NodeName node;
  std::string url;  // its peer port
  Fitness fitness = Fitness::best;

  bool operator==(const ReplicaAddress&) const = default;
};

struct SourceLocation {
  std::string source;
  std::vector<ReplicaAddress> replicas;  // the fittest come first
  // The sensor catalog in force, which is one for all sources. A plant has none.
  std::optional<SensorsVersion> sensors;
  wire::Retired<Position> unforked_through;
  wire::Retired<bool> lacks_replicas;

  bool operator==(const SourceLocation&) const = default;
};

using Locations = std::shared_ptr<const std::vector<SourceLocation>>;

// How a source stood when it was pinned. A plant's own source is always "live".
struct SourceStatus {
  std::string state = "live";  // live, repairing, halted, silent or forked
  std::optional<double> lag_s;
  std::string lag_basis;  // clocks or least_delay; empty without a lag, and at a plant
  Position newest;        // the highest shown position heard of
  // A wall time such that the pinned history has everything saved before it
  // (office/lag/complete_through.h). Absent if nothing has been heard.
  std::optional<int64_t> complete_through_ns;
  // The plant's own clock at that moment, which may be wrong.
  std::optional<int64_t> plant_wall_ns;
  // The median of the replicas' clocks. Absent at a plant.
  std::optional<int64_t> office_wall_ns;
  // The source may be complete through this later time, or has been called so.
  std::optional<int64_t> taken_back_ns;
  TimeDoubt doubt = TimeDoubt::ruling;  // why that is not known

  // Whether the one time would go back, and the other would overstate.
  bool withholds_time() const { return complete_through_ns < taken_back_ns; }
  std::optional<int64_t> shown_through_ns() const {
    return withholds_time() ? std::nullopt : complete_through_ns;
  }
};

// How much of a source an office shows, by a board that has passed the barrier.
struct ShownPoint {
  uint64_t ruling = 0;
  board::Point point;
  board::Standing standing = board::Standing::shown;
  uint64_t directory = 0;  // that board's version, which a replica must have adopted

  bool operator==(const ShownPoint&) const = default;
};

// `unavailable` if no replica can read the source there.
Status check_is_shown(const std::string& source, const ShownPoint& point);

struct PinnedSource {
  SourceStatus status;
  std::shared_ptr<const Snapshot> snapshot;  // never null; a new store's if nothing has arrived
};

// Of a source that is not live, withholds its time, or has a break.
struct SourceTrouble {
  SourceStatus status;
  bool has_breaks = false;
};

struct TroubledSource {
  uint32_t source = 0;  // an index
  SourceTrouble trouble;
};

// What a statement gets at the barrier. It has each source and sensor catalog that any read had
// shown when the statement came. No such read had gone beyond these points, and no read that begins
// from now on ends before them.
struct Points {
  Locations sources;
  // Of each source. A plant has none, since each pin there confirms itself.
  std::vector<ShownPoint> shown;
  std::vector<TroubledSource> troubled;  // as their replicas last reported; in order
};
using PointsPtr = std::shared_ptr<const Points>;

// The methods run on the loop, unless they say otherwise.
class Sources {
 public:
  virtual ~Sources() = default;

  // Once for each statement, from any thread that holds no lock which a task takes. `done` runs on
  // any thread, and must be brief. By then this node also knows of each revocation that had ended.
  // The same points come as one object for as long as they last.
  virtual void confirm_points(Callback<Result<PointsPtr>> done) = 0;
  // From any thread: every enrolled source as far as this node knows, sorted by name. Null at a
  // plant.
  virtual Locations published() const { return {}; }

  // Pins this node's copy of `source` for a reader that has no point, no shorter than any read that
  // had ended before this call. A plant waits for a new boundary, and an office passes the barrier.
  // Gives `unavailable` at once if this node cannot, so that the reader can try another replica.
  virtual void pin(const std::string& source, Callback<Result<PinnedSource>> done) = 0;
  // The same, exactly at that point, and without asking any other node.
  virtual void read_at(const std::string& /*source*/, const ShownPoint& /*point*/,
                       Callback<Result<PinnedSource>> done) {
    done(invalid("only an office reads at a point"));
  }

  // From any thread. It has each version that `locate` has named.
  virtual const SensorHistory& sensors() const;

  // Administrative acts at the office. Those at a plant are in its snapshots.
  virtual void read_office_audit(Callback<Result<std::vector<AuditEvent>>> done) {
    done(std::vector<AuditEvent>());
  }
};

// Blocks.
Result<PointsPtr> confirm_points(Sources& sources);

}  // namespace weir
