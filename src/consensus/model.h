// What the replicated log tells its application.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/alarm.h"
#include "base/bytes.h"
#include "base/ordinal.h"
#include "base/time.h"
#include "base/transport.h"

namespace weir {

// A place in one particular history. The default is the start of every history.
struct LogMark {
  Position position;
  uint64_t hash = 0;  // the running hash of all entries up to and including this one

  bool operator==(const LogMark&) const = default;
};

inline constexpr Duration kWallStepMax = 10s;

// The wall time of an entry that follows one of `last_ns`.
int64_t next_wall_ns(int64_t last_ns, int64_t now_ns);

// Identical on every node.
struct CommittedEntry {
  Position position;
  uint64_t hash = 0;
  Duration log_time{};  // monotonic time, summed over all leaders; never falls
  int64_t wall_ns = 0;  // the leader's clock; rises, unless that has gone back by over kWallStepMax
  // Set on the entry that opens a leadership, as the entry at position 1 does. Random, never 0.
  std::optional<uint64_t> epoch;
  // What was proposed. Never null; empty on the log's own entries (openings and membership).
  SharedBytes payload;
};

enum class LogRole : uint8_t {
  gated,  // starting, and not yet sure that its disk holds all that it once confirmed
  follower,
  candidate,
  leader,   // and has applied the opening of its epoch, and so all earlier history
  stopped,  // needs a person; see the alarms
};

std::string_view name_of(LogRole role);

// A voter, as the leader sees it.
struct VoterHealth {
  NodeName name;
  bool reachable = false;
  bool fit = false;        // reachable, through its gate, and with a working disk
  bool voted_out = false;  // long dead, so that the other two can restart without it
  Position synced;
  Duration silent_for{};
  Duration stalled_for{};  // with entries to store, and none stored
};

struct LogStatus {
  LogRole role = LogRole::gated;
  NodeName leader;  // empty if none is known
  uint64_t term = 0;
  Position first;  // the oldest entry kept
  Position last;
  Position committed;
  Position applied;
  std::vector<NodeName> waiting_for;  // peers that the boot gate has yet to hear
  Position floor;                     // what the gate must reach, once it has heard them
  bool catching_up = false;           // Application::catch_up is running
  bool saves = false;  // as far as this node can tell, a proposal made here would succeed
  std::vector<VoterHealth> voters;  // and the log node; empty while no leader is known
  std::vector<Alarm> alarms;
  // By this node's own log: the voters that count, and whether the log node does too.
  std::vector<NodeName> deciders;
  bool is_wide = false;

  bool is_in_step() const {
    return (role == LogRole::leader || role == LogRole::follower) && !leader.empty();
  }
};

}  // namespace weir
