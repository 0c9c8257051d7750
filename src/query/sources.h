// What a plant or an office node offers to SQL.
#pragma once

#include <absl/functional/function_ref.h>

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

// A node that holds a source, and where its scan service listens.
struct ReplicaAddress {
  NodeName node;
  std::string url;  // its peer port

  bool operator==(const ReplicaAddress&) const = default;
};

struct SourceLocation {
  std::string source;
  std::vector<ReplicaAddress> replicas;  // those believed to be up come first
  // The sensor catalog in force, which is one for all sources. A plant has none.
  std::optional<SensorsVersion> sensors;
  wire::Retired<Position> unforked_through;
  // Most have been silent for so long that a statement must not keep its worker to wait for them.
  bool lacks_replicas = false;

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

// What an office node said of its copy of the directory (office/cluster/roll_call.h).
struct DirectoryState {
  uint64_t version = 0;
  uint64_t access_digest = 0;
  bool vouched_for = false;
};
using DirectoryStates = std::map<NodeName, DirectoryState>;

struct PinnedSource {
  SourceStatus status;
  std::shared_ptr<const Snapshot> snapshot;  // never null; a new store's if nothing has arrived
  DirectoryStates directories;               // of the replicas that took part, since the pin began
};

// Every method but `published` runs on the loop.
class Sources {
 public:
  // Several round trips in an office's network, and all that a paused peer adds to a pin.
  static constexpr Duration kHurryEvery = 2ms;
  static constexpr int kHurriesMax = 12;

  virtual ~Sources() = default;

  // Every enrolled source, sorted by name. Called for each query, so it must be cheap.
  virtual std::vector<SourceLocation> locate() const = 0;
  // From any thread: what `locate` would give, as one object for as long as that stays the same.
  // Null if only the loop can tell.
  virtual Locations published() const { return {}; }

  // Succeeds once `locate` is known to list every source that had rows when this was called.
  // Gives a number for `hurry_confirmation`, which must follow once the statement has pinned.
  virtual uint64_t confirm_sources(Callback<Status> done) {
    done(ok());
    return 0;
  }

  // Pins this node's copy of `source`, no shorter than any read that finished before this call:
  // at the office by a confirmed majority read, at a plant by waiting for a new boundary. Gives
  // `unavailable` at once if this node cannot, so that the query can try another replica.
  virtual void pin(const std::string& source, Callback<Result<PinnedSource>> done) = 0;

  // Runs `act`, and lets the pins that it begins or hurries share their messages.
  virtual void together(absl::FunctionRef<void()> act) { act(); }

  // Whoever waits for `confirm_sources` or `pin` calls these each kHurryEvery, at most kHurriesMax
  // times. The node then asks more peers, which it would otherwise do only at its next tick.
  // The nodes in `heard`, which have spoken since the statement began, need not be asked.
  virtual void hurry_confirmation(uint64_t /*number*/, const DirectoryStates& /*heard*/) {}
  virtual void hurry_pin(const std::string& /*source*/) {}

  // What `pin` would probably give, or null. It is not confirmed, and serves only to get ahead.
  virtual std::shared_ptr<const Snapshot> peek(const std::string& /*source*/) const { return {}; }

  // From any thread. It has each version that `locate` has named.
  virtual const SensorHistory& sensors() const;

  // Administrative acts at the office. Those at a plant are in its snapshots.
  virtual void read_office_audit(Callback<Result<std::vector<AuditEvent>>> done) {
    done(std::vector<AuditEvent>());
  }
};

}  // namespace weir
