// What all office nodes must agree on: nodes, sources, placement, tokens, sensors and the audit
// trail.
// Every node keeps a copy on its disk, and goes on with that copy whoever else is down.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/tagged.h"
#include "base/transport.h"
#include "board/board.h"
#include "node/tokens.h"
#include "office/cluster/access.h"
#include "office/cluster/history_facts.h"
#include "office/cluster/retirement.h"
#include "office/lag/lag.h"
#include "query/sensors/sensor_edit.h"
#include "store/common/descent.h"
#include "store/common/options.h"
#include "store/common/range.h"

namespace weir::office {

inline constexpr size_t kReplicasPerChain = 3;
inline constexpr size_t kSeats = 3;

struct NodeRecord {
  std::string url;   // its peer port
  std::string http;  // its client port
  bool draining = false;
  // Named in the settings at the first start, so each node's own settings say where it is.
  bool founder = false;
  // These two as in addresses.h.
  uint64_t commands = 0;
  std::set<std::string> overruled;
  std::string zone;  // as its `node.zone`; empty if it is in a zone of its own (zones.h)

  static constexpr size_t kPackedFields = 4;
};

// `joining` copies the chain, and takes the place of `leaving` once it has the board's point.
struct Move {
  NodeName joining;
  NodeName leaving;  // empty if the chain only gains a replica
  wire::Retired<bool> stopped;
  // Beside a lone replica, the third copies too. So the chain has two only for a moment.
  NodeName next_joining;
  bool is_forced = false;  // `leaving` was down, failed or draining, so its return ends the move

  static constexpr size_t kPackedFields = 4;
};

// Its version rises with each change, and goes with every request between replicas.
struct Placement {
  uint64_t version = 1;
  std::vector<NodeName> replicas;  // balance.h explains their order
  std::optional<Move> move;
  NodeName lost;  // was forced out by the last move, and may come back with its copy

  static constexpr size_t kPackedFields = 3;

  bool is_replica(const NodeName& node) const;
  // The replicas and the nodes that are joining them.
  std::vector<NodeName> holders() const;
  // Those whose reports move the board's point. A lone replica does not wait for its first peers.
  std::vector<NodeName> counted() const;
  size_t majority() const { return replicas.size() / 2 + 1; }
};

struct BreakRecord {
  static constexpr size_t kPackedFields = 6;

  LineageBreak facts;
  Position ended_at;                // `facts.old_last` as a shown position
  std::optional<Descent> followed;  // if it is another history, and not the same one past a gap
  // Set if it gives up a gap in this earlier era, and so takes that number among the breaks.
  std::optional<uint64_t> splits_era;
  // The history that is followed saved nothing of its own before this wall time, if one is known.
  std::optional<int64_t> began_ns;
  // No read before the break gave a later `complete_through`.
  std::optional<int64_t> given_ns;
  // While it is pending and follows another history: the risks that the operator has accepted.
  std::string accepted;
  std::vector<Admission> admissions;  // while it is pending: the runs that are to show
};

// A ruling has set an ended history aside, to be admitted once the replicas have read it.
struct DueAdmission {
  LineageBreak ruled;  // only who, when and why
  std::set<uint64_t> epochs;
};

// The chain record. `breaks` and `path` say which of the spans that it has received it shows.
struct SourceRecord {
  static constexpr size_t kPackedFields = 11;

  std::vector<std::string> keys;  // public, in hex
  Placement placement;
  bool pinned = false;  // the settings chose the replicas, so they stay until a node is added
  // New lineages and dismissed forks so far, and the epochs that those left behind.
  uint64_t rulings = 0;
  std::set<uint64_t> retired_epochs;
  std::vector<BreakRecord> breaks;
  // Replicas take no files until they agree on where the old lineage ends. If another history is to
  // follow, they first apply what their pools have of the old one, which `path` then names.
  std::optional<BreakRecord> pending_break;
  bool awaited = false;  // it takes no file until all its replicas are open
  NodeName lands_on;     // where its diode delivers; empty if that is not known
  wire::Retired<uint64_t> held_dropped_by;
  wire::Retired<std::optional<Descent>> kept;
  ClockAcceptance clocks;
  Path path;
  std::vector<Landmark> discarded;  // the ends of the last runs that an operator has had deleted
  std::optional<Retirement> retirement;
  std::optional<RetentionRecord> retention;  // with its floors
  std::optional<DueAdmission> due_admission;
  std::vector<Standstill> standstills;  // one for each place at which it has been retired
  uint64_t overrides = 0;               // how often an operator has given up what was shown

  // As on the board.
  uint64_t ruling() const { return breaks.size() + clocks.count + overrides; }
};

// What the office is called in its cold store (cold/cold_tier.h).
struct ColdRecord {
  std::string name;
  std::set<std::string> peer_urls;  // of the nodes that may go by it
};

// Releases up to 0.4.1 counted their quorums among these.
struct Electorate {
  std::vector<NodeName> members;
  std::vector<NodeName> voters;
};

struct RetiredHeir {
  NodeName former;
  uint64_t former_tenure = 0;
  uint64_t boot = 0;
};
using RetiredHeirs = wire::Retired<std::map<NodeName, RetiredHeir>>;

// The ids of the plants' keys that this office's own commands have been about. It may have learned
// of other revocations and retirements from its machines' notes, as after a restore.
struct KeyCommands {
  std::set<std::string> named;
  std::set<std::string> retired;  // of those
};

struct Directory {
  uint64_t version = 0;  // 0 until the settings of one node have been agreed on
  std::map<NodeName, NodeRecord> nodes;
  // The nodes that must all meet to found a board from this directory, as after a restore. There is
  // one seat or three, each named for the node that first had it.
  std::map<NodeName, NodeName> seats;
  wire::Retired<std::map<NodeName, uint64_t>> seated_at;
  std::map<std::string, SourceRecord> sources;
  TokenChanges tokens;
  std::vector<AuditEvent> audit;
  Access access;  // outranks `tokens` and each source's keys
  wire::Retired<std::vector<Electorate>> earlier;
  RetiredHeirs heirs;
  tagged::Vital<SensorEdits> sensors = {SensorEdits()};
  wire::Retired<bool> sensors_awaited;
  ColdRecord cold;
  uint64_t format_level = 0;  // in force, if it has ever been raised (base/formats.h)
  // So many audit events are in a backup. It is noted again only for the sake of an amendment.
  std::optional<uint64_t> backed_up;
  KeyCommands key_commands;
  board::Term doubted;  // the last of board::Roster::doubted that the audit trail has

  static constexpr size_t kPackedFields = 10;

  // How many chains the node holds or is about to.
  size_t load_of(const NodeName& node) const;
  std::optional<NodeName> seat_of(const NodeName& node) const;
  // The holders of the seats.
  std::vector<NodeName> first_keepers() const;
  bool holds_a_replica(const NodeName& node) const;
  // Drained: it may be switched off for good, once it is no keeper.
  bool is_retired(const NodeName& node) const;
  // All nodes but the retired.
  std::vector<NodeName> members() const;
  // The oldest such event. Null in an office that has noted no backup.
  const AuditEvent* amendment_not_backed_up() const;

  void merge_access(const Access& other);
};

// How the audit event of `weir sensors copy` ends.
inline constexpr std::string_view kFromAnotherOffice = "changes from another office";
// Whether it is an amendment, or a copy of a catalog, which may have some.
bool may_amend(const AuditEvent& event);

// A change to one version of the directory. Each record replaces the one of its name.
struct Patch {
  uint64_t based_on = 0;
  std::map<NodeName, NodeRecord> nodes;
  std::map<NodeName, NodeName> seats;
  std::map<std::string, SourceRecord> sources;
  Access access;
  wire::Retired<bool> settles_electorate;
  std::optional<AuditEvent> event;
  RetiredHeirs heirs;
  tagged::Vital<SensorEdits> sensors = {SensorEdits()};
  wire::Retired<bool> settles_sensors;
  std::map<std::string, RetentionRecord> retentions;  // by source
  std::optional<ColdRecord> cold;
  uint64_t format_level = 0;
  std::optional<uint64_t> backed_up;
  KeyCommands key_commands;
  std::optional<board::Term> doubted;

  static constexpr size_t kPackedFields = 8;
};

// As the board carries it.
using DirectoryEntry = std::variant<Patch, Directory>;

// Does nothing, and says so, if the patch is for another version.
bool apply(const Patch& patch, Directory& directory);
// The same for an entry. A whole directory takes effect if it is newer.
bool apply_entry(const DirectoryEntry& entry, Directory& directory);

// The placement with `move` complete. The joining node takes the other's place in the order.
Placement after_move(Placement placement, const Move& move);

}  // namespace weir::office
