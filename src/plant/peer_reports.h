// What a plant's nodes tell each other twice a second, outside the log.
#pragma once

#include <functional>
#include <map>

#include "base/environment.h"
#include "base/formats.h"
#include "consensus/stamp.h"
#include "plant/log/registers.h"
#include "span/header.h"
#include "store/common/options.h"

namespace weir {

// The URLs from which each peer has reported in the last 3 s.
using Sightings = std::map<NodeName, std::vector<std::string>>;

// When a report left, by its sender's monotonic clock in one run of its process.
struct ReportStamp {
  uint64_t run = 0;
  Duration at{};
};

struct NodeReport {
  std::string version;
  std::string url;                            // tells a node from the heir of its name
  std::optional<Sightings> sightings;         // none until it has listened for that long
  std::map<NodeName, std::string> addresses;  // at which it calls its peers
  uint64_t lineage = 0;
  LogRole role = LogRole::gated;
  bool reads = false;  // it is in step, and could answer a query
  Duration log_time{};
  Boundary floor;
  Position sealed;
  std::map<Position, uint64_t> overruled_files;  // see SealAgreement
  RetentionReport retention;
  Registers registers;
  uint32_t writable_outboxes = 0;
  DiskSpace disk;
  std::optional<uint64_t> capacity_bytes;  // see DiskRoom
  bool has_room = false;                   // for writes
  bool has_room_for_back_fill = false;
  uint64_t refused_writes = 0;
  uint64_t refused_lines = 0;
  uint64_t evicted_spans = 0;
  std::vector<Alarm> alarms;
  std::map<NodeName, Stamp> log_stamps;  // by receiver; see ReplicatedLog::stamp_for
  // Filled in as it leaves.
  ReportStamp stamp;
  std::map<NodeName, ReportStamp> echoes;  // of each peer's newest
  FormatLevels formats;
  std::map<std::string, uint64_t> writer_needs;  // see WriterNeeds
  std::vector<uint32_t> stalled_links;           // see StallRelief
  bool would_relieve = false;
  std::vector<std::string> revoked;  // hashes that its machine has noted, and its registers lack
  bool knows_revocations = false;
  uint64_t link_bytes_per_s = 0;     // that a leader finds its link to carry; 0 while it is stalled
  uint32_t certificate_end_day = 0;  // these two are as in PlantNodeFacts
  uint64_t refused_logins = 0;
};

class PeerReports {
 public:
  static constexpr Duration kFreshFor = 3s;

  static constexpr Duration kInterval = 500ms;

  // `heard` runs for each report that arrives, and says whether it counts. A `log_node` gets and
  // sends reports too, but is none of the peers.
  PeerReports(Environment environment, std::vector<NodeName> peers,
              std::function<bool(const NodeName&, const NodeReport&)> heard,
              NodeName log_node = {});

  const std::vector<NodeName>& peers() const { return peers_; }
  // Null if there is none, or it has been silent for 3 s.
  const NodeReport* of_log_node() const;
  void broadcast(NodeReport own);
  // After a restore, only the machines' own files have the later revocations. So each report
  // carries what `own` gives, and `learn` gets what a peer's carries.
  void share_revocations(std::function<std::vector<std::string>()> own,
                         std::function<void(const std::string&)> learn);
  // Whether every peer has reported since this node started, or one that could say the same.
  bool knows_revocations() const { return knows_revocations_; }
  // Runs `done` once that is so, or the missing peers have had 3 s more.
  void await_revocations(Task done, Duration waited = {});
  // The newest report of `peer` since this node started, if there is one.
  const NodeReport* last(const NodeName& peer) const;
  // The same, unless it has been silent for 3 s.
  const NodeReport* fresh(const NodeName& peer) const;
  // The same, if it is known to have been made in the last 3 s. A fresh one may have waited in a
  // socket while this node was frozen.
  const NodeReport* current(const NodeName& peer) const;
  // Whether `peer` has yet to report, and this node has listened for under 3 s.
  bool is_awaited(const NodeName& peer) const;
  // Whether `peer` could answer a query within the last 5 s, or has been heard for less than that.
  // An election or a restart is shorter.
  bool has_read_lately(const NodeName& peer) const;
  // Whether some peer has a fresh report, and no such report has `flag` set.
  bool all_deny(bool NodeReport::* flag) const;
  // A peer that is in step, and has the file that ends at `last`. Null if there is none.
  const NodeName* holder_of_seal(Position last) const;
  // Whether there is none, and a peer has expired or evicted that file.
  bool has_dropped_seal(Position last) const;
  // Whether every peer that runs has had the time to report since this node started.
  bool has_listened() const;
  std::optional<Sightings> sightings() const;
  // Refuses unless both this node and the third have listened for 3 s, and have had no report under
  // that name from another URL than `url`.
  Status check_only_at(const NodeName& peer, const std::string& url) const;
  // How long since `peer` was heard, or since this node started.
  Duration silence(const NodeName& peer) const;

 private:
  struct Heard {
    Duration at{};
    Duration read_at{};
    std::optional<NodeReport> report;
    std::map<std::string, Duration> at_by_url;
  };

  Environment environment_;
  std::vector<NodeName> peers_;
  NodeName log_node_;
  Heard log_node_heard_;
  Duration started_at_;
  uint64_t run_ = environment_.runtime.random();
  std::map<NodeName, Heard> heard_;
  std::function<std::vector<std::string>()> own_revocations_;
  std::function<void(const std::string&)> learn_revocation_ = [](const std::string&) {};
  bool knows_revocations_ = peers_.empty();
  Lifetime lifetime_;
};

}  // namespace weir
