// What each office node tells the others of its progress (report_pace.h). It steers files, repairs
// and moves. It may be stale, so no read ever rests on it. What is only for people is
// in chain_report.h.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/alarm.h"
#include "base/file_system.h"
#include "base/formats.h"
#include "base/transport.h"
#include "base/wire.h"
#include "link/format/keys.h"
#include "office/cluster/history_facts.h"
#include "office/lag/lag.h"
#include "query/time_doubt.h"
#include "store/common/holdings.h"
#include "store/common/options.h"
#include "store/common/runs.h"

namespace weir::office {

// From best to worst.
// No replica reports `retired`: the overview makes it of `silent` or `halted`.
enum class ChainState : uint8_t { live, repairing, silent, halted, forked, retired };
std::string_view name_of(ChainState state);

enum class ReplicaState : uint8_t {
  open,
  gated,     // has yet to reach the board's point since it started
  joining,   // copies the chain, and is not yet a replica
  diverged,  // holds another history than the one that is shown
  failed,    // its store cannot be opened
};
std::string_view name_of(ReplicaState state);

struct GapReport {
  Position first;  // shown positions
  Position last;
  int64_t from_ns = 0;  // plant wall times; 0 before the chain's first entry
  int64_t to_ns = 0;
  bool being_sent = false;
};

struct CatchUp {
  Duration missing{};  // plant time
  double progress = 0;
  std::optional<Duration> left;
  bool office_is_slower = false;  // than the link
};

struct ChainAlarm {
  Alarm alarm;
  std::string resend_code;  // empty unless a resend would help
  std::optional<int64_t> resend_until_ns;
};

// A `complete_through` that a replica withholds.
struct WithheldTime {
  int64_t through_ns = 0;
  TimeDoubt doubt{};
  int64_t now_ns = 0;  // by the median of the replicas' clocks
};

// The members of a ChainReport that others act on.
struct ChainProgress {
  ChainState state = ChainState::silent;
  std::optional<Duration> lag;
  std::optional<Duration> clock_offset;
  std::optional<PlantClock> plant_clock;
  Position newest;  // shown
  std::optional<int64_t> complete_through_ns;
  std::vector<GapReport> gaps;
  std::optional<CatchUp> catch_up;
  std::optional<Successor> successor;  // only while halted or forked
  std::optional<ChainAlarm> halt;      // which a peer that has just started takes over
  bool has_two_diodes = false;
};

struct ReplicaReport {
  ReplicaState state = ReplicaState::gated;
  uint64_t placement_version = 0;
  Position position;               // shown
  uint64_t hash = 0;               // at that position
  std::vector<uint64_t> old_ends;  // as OldEnds::hashes
  Holdings holdings;
  std::vector<Range> shared_damage;  // as OfficeStore::shared_damage
  Runs sealed;                       // as sound sealed files, or expired
  Runs window;                       // as the plant sends them
  bool is_catching_up = false;       // and a majority waits for it
  bool copies_later = false;         // it is the third copy (replica/third_copy.h)
  bool leans_on_peers = false;       // it has lately had to fetch from them what it lacked
  bool at_rest = false;              // no span is on its way into the store
  std::set<NodeName> dissenters;     // the peers that hold another history
  uint64_t lineage = 0;
  uint64_t stored_bytes = 0;
  int64_t wall_ns = 0;  // its node's clock
  RetentionReport retention;
  std::optional<Fork> fork;
  bool takes_all = false;       // another history's positions mean other spans, so it wants all
  uint64_t pool_digest = 0;     // changes with what its peers should copy; 0 if that is nothing
  bool lacks_pools = false;     // it has yet to copy a peer's for the first time, and weigh it
  std::vector<Choice> choices;  // while forked, as ForkWatch::choices
  Runs pooled;                  // while forked, of whichever history
  std::vector<LeftRun> left_out;
  std::optional<int64_t> given_ns;  // no read here has given a later `complete_through`
  Position shown;                   // the last point of the board that it has had
  ChainProgress chain;
  std::optional<WithheldTime> withheld;
  bool hears_nothing = false;             // for long, by its own count
  std::optional<double> rows_per_second;  // these two as in StoreStats
  double copied_bytes_per_second = 0;
  bool trails = false;             // see replica/trail_watch.h
  std::vector<KeyId> signed_with;  // the newest file, and its head as a plant position
  Position signed_through;
  uint64_t cold_bytes = 0;
  uint64_t erasure_digest = 0;  // as ColdKeeper gives it
  // It may lack some of what its peers have and do not show: the spans behind a gap, and their
  // pools. Reads need none of that, but it may be the only copy (replica/copy_watch.h).
  bool lacks_copies = false;
  std::set<NodeName>
      copied_from;  // in a move, and of old copies: the nodes of which it has all that
  std::vector<Admission> admissible;          // of `left_out`, once it has been read
  bool pool_is_full = false;                  // so it copies no more from its peers
  std::vector<Successor> further_successors;  // while forked, as ForkWatch gives them
  bool cannot_copy = false;        // what it lacks of a peer's, and has lacked for some time
  bool has_long_withheld = false;  // for as long as its alarm waits
  Duration made_at{};              // by its node's monotonic clock
  uint64_t gist = 0;               // changes with what all nodes should hear of at once
  uint64_t lag_corrections = 0;    // as in lag/told_lag.h
  SharedBytes status;              // a ReplicaStatus

  bool keeps_unshown() const {
    return pool_digest != 0 || !holdings.held.empty() || holdings.era < holdings.breaks;
  }
  bool has_unshown_of(const NodeName& node, const ReplicaReport& its) const {
    return !its.keeps_unshown() || copied_from.contains(node);
  }
  // For people, who may empty the next disk once no replica is `gated`.
  ReplicaState shown_state() const {
    return state == ReplicaState::open && lacks_copies ? ReplicaState::gated : state;
  }
};

// A replica that has just restarted may not have heard both histories, or may lack what its peers
// hold. So this is the best informed of theirs, with what any of them knows of the gaps.
std::optional<Successor> successor_among(const std::vector<const ReplicaReport*>& reports);
// Where to go on past a gap: at `new_after`, or sooner if any of these replicas, which are at one
// position, holds a sealed span before it.
Position sparing_held_files(Position new_after, const std::vector<const ReplicaReport*>& reports);

// What a node's diodes leave of its network.
struct Room {
  std::optional<double> now;  // in bytes a second for each peer, if that is little
  bool was_short = false;     // in the last seconds
};

// The last report that a node has had from the one to which it reports.
struct Echo {
  uint64_t sequence = 0;
  uint64_t boot = 0;
  // Its `made_at`, and the time since it came. The clock of its maker has come at least that far.
  std::optional<Duration> clock;
  bool lacks_changes = false;  // since one before it was lost
};

struct NodeReport {
  uint64_t boot = 0;  // random
  uint64_t sequence = 0;
  std::string version;
  uint64_t directory_version = 0;
  uint64_t access_digest = 0;
  bool directory_unsaved = false;  // so that a restart would bring back an older one
  bool votes = false;              // it is a keeper of the board, and open
  bool leads = false;              // it is the clerk
  bool has_clients = false;        // it has lately had a query or a command
  DiskSpace disk;
  Duration disk_stalled_for{};
  std::optional<double> disk_days_left;
  uint64_t landing_files = 0;
  std::map<std::string, uint64_t> files;  // by outcome
  std::set<std::string> landing;          // the sources whose files come to this node
  std::set<std::string> solving;          // the sources whose packets this node solves for all
  Room room;
  std::vector<Alarm> alarms;
  std::map<std::string, ReplicaReport> replicas;     // by source
  std::set<NodeName> unheard;                        // the nodes that it takes to be down
  std::map<std::string, std::string> failing_reads;  // why, for the sources where that has lasted
  bool disk_is_slow = false;
  Duration made_at{};  // by its node's monotonic clock
  // If not 0, `replicas` has only what has changed since the report with that number, less `gone`
  // (report_parts.h).
  uint64_t follows = 0;
  std::set<std::string> gone;
  int64_t wall_ns = 0;  // at `made_at`
  FormatLevels formats;
  bool can_stand_in = false;  // for another node: in a quorum, and as a witness
  std::map<NodeName, std::string> other_addresses;  // as Addresses::differing_from
  // The chains that have moved away, and whose replicas have yet to take what only this node may
  // have (replica/old_copies.h).
  std::set<std::string> old_copies;
  std::string zone;         // its `node.zone`
  bool is_retired = false;  // by its own directory
  // What has come to it from a diode, and no replica has taken. Its disk may have the only copy.
  std::set<std::string> undelivered;
};

}  // namespace weir::office
