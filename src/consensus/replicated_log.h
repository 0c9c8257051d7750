// One node's part in a replicated log (docs/internals/consensus.md). Everything here runs on the
// loop, and no callback runs inside the call that caused it, so callbacks may call back in.
#pragma once

#include <memory>

#include "base/environment.h"
#include "base/metrics.h"
#include "consensus/asker.h"
#include "consensus/herald.h"
#include "consensus/model.h"
#include "consensus/stamp.h"

namespace weir {

class ReplicatedLog {
 public:
  static constexpr size_t kPayloadBytesMax = size_t{48} << 20;

  struct Options {
    std::string folder;  // the log's own
    // One name or three, the same on every node and with this node among them. A dead voter is
    // replaced by an empty node of its name.
    std::vector<NodeName> voters;
    // With three voters: a fourth node, the same on each, that keeps only the log. While all four
    // are well an entry needs three disks, and any three nodes pass their gates. Its application
    // keeps no state, and trims only what two voters have in theirs.
    NodeName log_node;
    std::string channel = "log";  // this, and this with "-data" added
    // The heartbeat. An election starts after 8 or 9 silent ticks.
    Duration tick = 50ms;
    // Whether voters get new machines by `note_replaced`. A starting node may not know of that,
    // and hear the old machine. So it gives a voted-out peer a second to answer, and with an empty
    // log it waits for that peer.
    bool replaces_machines = false;
    Duration proposal_timeout = 4s;
    Duration vote_out_after = 9s;                  // so that it is done within 10 s
    size_t proposed_bytes_max = size_t{64} << 20;  // awaiting their outcome on this node
    size_t cache_bytes_max = size_t{16} << 20;     // synced entries that stay in memory
    size_t append_bytes_max = size_t{1} << 20;     // entries that share a message
    uint64_t segment_bytes = uint64_t{16} << 20;
  };

  class Application : public Herald {
   public:
    // Every committed entry after the snapshot, once and in order, the log's own entries included.
    virtual void apply(const CommittedEntry& entry) = 0;

    // The entries up to `target` are trimmed away. Get the state up to there or beyond from
    // `peers` (likeliest first), durably, and report how far it reaches: entries resume after
    // that, even if some of them were applied before. Nothing is applied meanwhile. After an error
    // it is called again, perhaps with another target, and never with entries in between, so
    // partial progress may be kept.
    virtual void catch_up(LogMark target, const std::vector<NodeName>& peers,
                          Callback<Result<LogMark>> done) = 0;

    // On the leader: any node's proposal has come, and is yet to be appended. What is proposed
    // during this call shares its messages and syncs.
    virtual void proposal_came(const NodeName& /*from*/, std::string_view /*payload*/) {}

    // Whether the node that is not needed to commit this entry may get it up to 4 ticks late.
    virtual bool is_routine(std::string_view /*payload*/) const { return false; }

    // On the leader: the wall time for an entry that is appended at `now_ns`.
    virtual int64_t entry_wall_ns(int64_t now_ns) const { return now_ns; }

    virtual void role_changed(LogRole /*role*/) {}

    // For a group of one: the last entry of the application's durable state, with its log time. If
    // the log has lost that entry, an override lets it go on from there.
    virtual std::pair<LogMark, Duration> durable_end() const { return {}; }

    // Names the history that the applied state belongs to; 0 if that is not known. A node whose
    // disk is of another history than its peers' does not pass the gate. `first_epoch` is that of
    // entry 1, if the log had it at the start and it is committed, and otherwise 0.
    virtual uint64_t lineage(uint64_t /*first_epoch*/) const { return 0; }
  };

  ReplicatedLog(Environment environment, Options options, Application& application);
  ~ReplicatedLog();

  // Call once, with how far the application's durable state reaches (any committed entry).
  void start(LogMark snapshot);

  // On any node. `done` gets the position just after this node has applied the entry, which is
  // then saved. With `unavailable` the outcome is unknown: the entry may yet be applied, whole and
  // once. That comes at once if too much is waiting or this node is unwell. A change of leader
  // only delays a proposal, and one node's proposals keep their order. `payload` is not empty.
  //
  // An entry gets its place in the log within `proposal_timeout` of being asked for and before
  // `done` runs, or never. It may be applied later, but not after one that is proposed later. Once
  // its asker has left, no leader is offered it again. A ticket that has ended gives `aborted` if
  // this node can tell at once, and otherwise `unavailable`.
  void propose(SharedBytes payload, Callback<Result<Position>> done, Asker asker = {});
  // Offers no leader the proposals that wait here. Each ends with `cause` once it has expired.
  void abandon_proposals(const Status& cause);

  // The application's state up to `position` is durable, and peers can `catch_up` from it.
  void trim(Position position);
  // Back-pressure: while paused, nothing is applied. Entries wait on disk.
  void pause_applying(bool paused);

  // While the application cannot do a leader's work, this node hands over to a peer that can, and
  // is handed nothing. The same holds, unasked, once applying has stood still for 3 s.
  void set_ailing(bool ailing);

  // This node is about to stop on purpose. It hands the lead over and is voted out, or has a silent
  // peer voted out, so that no restart has to wait for a node that is away. That is done, or cannot
  // be, once `may_stop`. Stopping sooner is as safe as any crash.
  void prepare_to_stop();
  bool may_stop() const;

  // The entry at `position` gave `voter` a new machine, and the transport has its address. A node
  // that has not heard of this is then ignored under that name. A gate counts no answer from a peer
  // that has heard of it, until this node has too. So the application must spread such news to
  // gated nodes by itself, and repeat it at each start.
  void note_replaced(const NodeName& voter, Position position);
  // Before `start`, if the machine has its own record: whether the disk knows of each replacement
  // there. That decides, in place of an empty log, whether the gate waits for both peers.
  void set_knows_replacements(bool knows);

  // Two followers exchange no messages. So the application must carry a stamp to each other voter
  // every RevertDetector::kStampEvery, and as this node passes its gate. It must not pass on that
  // of a replaced machine, or of another lineage.
  Stamp stamp_for(const NodeName& voter) const;
  void hear_stamp(const NodeName& voter, const Stamp& stamp);
  // The node takes no part until it has passed its gate again. From then on it serves only a leader
  // that has heard the notices (see Herald) which it or its peers have now.
  void shut_gate();

  // Starts to pass the leadership to `successor`, or if that is empty to the best fit peer.
  // Refused if this node does not lead or there is no such fit peer.
  Status hand_over(const NodeName& successor = {});
  // The operator's word that a silent peer is gone: carry on with the one other. Until this node
  // next follows or leads, one peer suffices for its gate, and a voted-out node may stand in.
  // Writes that only the silent peer still holds are lost. Refused if nothing waits for it.
  Status override_gate();
  // What that would answer.
  Status check_override() const;

  LogRole role() const;
  // Whether this node leads, and a quorum said so too lately to have elected another. A paused or
  // cut-off node may think that it leads for longer. Fit for saying how fresh something is; what
  // must be exact goes through `propose`, since a peer that restarts forgets its promise.
  bool holds_lease() const;
  // The newest applied entry's log time, plus the time since. Falls back when a leader changes.
  Duration log_time() const;
  // Of the newest entry in this node's log, or 0.
  int64_t last_wall_ns() const;
  // A moment that the present leader has surely reached. Empty while this node knows none.
  std::optional<LogMoment> moment() const;
  LogStatus status() const;
  void report(Metrics& metrics) const;

 private:
  class Node;
  std::unique_ptr<Node> node_;
};

}  // namespace weir
