// The replicas on this node: opens and closes them as the placement says, and routes requests.
//
// On a node with many replicas, one that is at ease *rests*: it has a tick each second, or every
// five if its chain is silent. Whatever it must act on wakes it: a change of its record, news of a
// peer, a request, a gap, or the first file after a silence.
#pragma once

#include "office/replica/replica.h"
#include "office/replica/stray_retentions.h"

namespace weir::office {

// Why a chain that is not `shown` is refused.
Status check_standing(const std::string& source, board::Standing standing);

class ReplicaSet {
 public:
  static std::string chains_folder(const std::string& data_folder) {
    return data_folder + "/chains";
  }

  // `directory` is the node's copy. It and `roster` outlive this.
  ReplicaSet(Replica::Node node, DoorCalls& doors, const OfficeOptions& options,
             const Directory& directory, const Roster& roster);

  // Call it as soon as the directory has changed.
  void adopt();
  void tick(bool directory_is_current);
  // Call it when the roster has had a report of a peer's copy.
  void hear_of(const std::string& source);
  void close_gates();
  // As board::Node::Listener.
  void follow(const board::Board& before, const board::Board& settled);
  // As Replica::read.
  void read(const std::string& source, const ShownPoint& shown, Replica::Reader reader,
            Callback<Result<PinnedSource>> done);

  // To the replica on any node.
  void send_old_export(const NodeName& to, const OldExport& file,
                       Callback<Result<OldExport::Reply>> done);

  // Null unless this node holds the chain and has opened its store.
  Replica* find(const std::string& source) const;
  // The same, for one that is about to be given work.
  Replica* wake(const std::string& source);
  // After each tick. Adds the replicas that took part in it, and those that have gone.
  void add_reports(NodeReport& report);
  std::map<std::string, std::string> failing_reads() const;
  std::optional<double> disk_days_left() const { return disk_days_left_; }
  std::vector<Alarm> alarms() const { return strays_.alarms(); }
  void report(Metrics& metrics) const;

 private:
  struct Slot {
    std::unique_ptr<Replica> replica;
    bool busy = false;  // its folder is being opened or removed
    Status failure;
    std::optional<Duration> failed_since;  // at each try
    bool removed = false;
    std::vector<std::string> wrong_folders;  // to remove before it is opened
    std::optional<Duration> closed_at;       // or failed to open
    std::optional<Duration> unneeded_since;
    // Of a copy that has moved away (old_copies.h), once it has been looked at. It is emptied when
    // the replicas have taken it.
    std::optional<PoolSurvey::Reply> offer;
    bool owes_offer = false;
    std::string adopted;  // the chain's record, encoded
    // These are numbers of ticks.
    uint64_t ticked_at = 0;
    uint64_t due_at = 0;
    uint64_t awake_until = 0;
    bool is_dormant = false;  // it rests, and its chain is silent
  };
  // What a tick goes by, beside the chain's record and its peers.
  struct Conditions {
    bool directory_is_current = false;
    std::map<std::string, std::vector<NodeName>> old_copies;
    std::map<NodeName, std::pair<uint64_t, bool>>
        nodes;  // the boots of those that are up, and if stuck

    bool operator==(const Conditions&) const = default;
  };

  static std::string read_failure(const Slot& slot);
  PeerProgress::Message peers_of(const std::string& source) const;
  void wake(const std::string& source, Slot& slot, uint64_t for_ticks);
  void tell_of_peers(const std::string& source, Slot& slot);
  bool rests(const std::string& source, Slot& slot, size_t number);
  void tend(const std::string& source, const SourceRecord& record, Slot& slot);
  void tick_replica(const std::string& source, const SourceRecord& record, Replica& replica);
  void plan_rest(Slot& slot, const ReplicaReport& report);
  std::optional<double> find_disk_days_left() const;
  void serve();
  void serve_doors(DoorCalls& calls);
  void take_tidings(const NodeName& from, const std::string& message);
  bool holds(const SourceRecord& record) const;
  void open(const std::string& source, Slot& slot);
  const PoolSurvey::Reply* offer_of(const std::string& source) const;
  void make_offer(const std::string& source, Slot& slot);
  void remove_if_unneeded(const std::string& source, Slot& slot);
  std::string folder_for(const std::string& source) const;
  const ChainOptions& options_for(const std::string& source) const;

  Replica::Node node_;
  const OfficeOptions& options_;
  const Directory& directory_;
  const Roster& roster_;
  StrayRetentions strays_;
  size_t opened_ = 0;
  Calls imports_;  // on a channel of their own, since no read may wait behind a file
  std::map<std::string, Slot> slots_;
  std::vector<std::pair<const std::string, Slot>*> ticked_;  // at the last tick
  std::set<std::string> reported_;
  Conditions conditions_;
  std::optional<double> disk_days_left_;
  size_t catch_ups_ = 0;
  uint64_t ticks_ = 0;
  std::map<std::string, Duration> failing_since_;  // of reads, by source
};

}  // namespace weir::office
