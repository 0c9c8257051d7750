// This node's copy of one chain. Replicas need no leader, since the plant has ordered the history:
// each applies what reaches it, and takes what it missed from the others.
#pragma once

#include "board/node.h"
#include "office/cluster/directory.h"
#include "office/cluster/directory_copy.h"
#include "office/cluster/options.h"
#include "office/cluster/requests.h"
#include "office/intake/deliveries.h"
#include "office/lag/told_lag.h"
#include "office/lineage/earlier_gap.h"
#include "office/lineage/histories.h"
#include "office/lineage/old_import.h"
#include "office/replica/chain_clock.h"
#include "office/replica/copy_watch.h"
#include "office/replica/diagnosis.h"
#include "office/replica/dissent.h"
#include "office/replica/eras.h"
#include "office/replica/gate.h"
#include "office/replica/lone_damage.h"
#include "office/replica/peer_repair.h"
#include "office/replica/quorum_read.h"
#include "office/replica/seal_wait.h"
#include "office/replica/third_copy.h"
#include "office/replica/trail_watch.h"
#include "office/replica/window.h"
#include "store/office_store.h"
#include "store/upkeep/retention_control.h"

namespace weir::office {

// What a replica keeps on disk beside its store.
struct ReplicaMemory {
  static constexpr std::string_view kMagic = "WEIROREP";
  static constexpr size_t kPackedFields = 2;

  ForkMemory forks;
  ManifestMemory hearing;
  std::vector<std::string> gateways;
  std::optional<Halt> halt;
};

// Lives on the loop, and may be destroyed at any time. It has its own copy of the chain's record,
// and hears of its peers only by `hear`.
class Replica final : QuorumRead::Reader {
 public:
  // What the replicas on one node share.
  struct Node {
    Environment environment;
    Calls& calls;
    SpanExchange& exchange;
    const DirectoryCopy& copy;
    Attester& attester;
    board::Node& board;
    transfer::Port& port;
  };

  struct Disk {
    std::string folder;
    std::unique_ptr<OfficeStore> store;
    ReplicaMemory memory;
    CompleteThrough::Saved through;
    Histories::Disk pool;
    Window::Files window;
  };

  static std::string store_folder(const std::string& folder) { return folder + "/store"; }
  // Blocks, so it runs on kDiskLane.
  static Result<Disk> load(Environment environment, const std::string& source,
                           const std::string& folder, const ChainOptions& options,
                           const std::vector<BreakRecord>& breaks);

  // `record` must name this node as a holder, here and in `adopt`. Large messages go by
  // `transfers`.
  Replica(Node node, Calls& transfers, Disk disk, const ChainOptions& options, SourceRecord record,
          PeerProgress::Message peers);
  ~Replica() override;

  void adopt(SourceRecord record, PeerProgress::Message peers);
  bool is_news(const PeerProgress::Message& peers) const { return peers_.is_news(peers); }
  void hear(PeerProgress::Message peers);
  // Until `may_open`, the node is not sure that its placement is current. A busy node has
  // another chain catching up.
  void tick(bool may_open, bool node_is_busy);
  void hear_of_old_copies(std::vector<NodeName> nodes) {
    copies_.hear_of_old_copies(std::move(nodes));
  }
  // Whether it has stopped to leave, and its successor has all that it has.
  bool has_handed_over() const;
  // Whether it is filling a gap that a majority waits for.
  bool is_catching_up() const;

  void take(const HeardFile& file);
  void take(const NodeName& door, GatewayNote note) {
    gateways_.hear(door, std::move(note), now());
  }
  void take(OldExport file, OldImport::Done done);
  void give_way(std::string_view why) { quorum_read_.give_way(why); }
  void read(Callback<Result<PinnedSource>> done, bool may_give_way) {
    quorum_read_.read(std::move(done), may_give_way);
  }
  // Whether it can do without ticks for a while, if `report` is that of the last.
  bool may_rest(const ReplicaReport& report) const;
  // In place of a `tick`. False if something has happened that calls for one.
  bool rest();
  void hurry_reads() { quorum_read_.hurry(); }
  // Why the last read here failed, or empty. There is one every few seconds at least.
  const std::string& read_failure() const { return quorum_read_.failure(); }
  Result<Probe::Reply> answer(const NodeName& from, const Probe& probe);
  void answer(const NodeName& from, const Confirm& confirm, Calls::Respond<Confirm> respond);
  void answer(const ReadForWitness& request, Calls::Respond<ReadForWitness> respond);
  Status force_gate();
  // Its disk may be old after all. Reads in progress fail, and it passes its gate again.
  void doubt_disk();
  // What to remove and fetch again, once this object is gone. That is all, if both peers are open
  // on one history and this copy holds another: no read ever showed the difference. Or it is an
  // earlier era that is wrong here, and right at a peer.
  std::vector<std::string> wrong_folders() const;
  // Whether the store has given up files or must number its eras anew. It is then opened again, to
  // stand where it now does.
  bool must_reopen() const;

  // Between any two tasks:
  // - its node is one of the chain's holders, and it is open only as one of its replicas;
  // - it shows no less than it has stored as files, and has applied nothing beyond a gap;
  // - its store takes no span from the diode while its chain is stopped by a fork.
  void check_invariants() const;
  ReplicaReport report() const;
  void report(Metrics& metrics) const;
  CompleteThrough::Saved complete_through() const { return manifests_.through().saved(); }
  Histories& histories() { return histories_; }
  OfficeStore& store() { return *store_; }
  Inlet& inlet() { return inlet_; }
  const Window& window() const { return window_; }

 private:
  static std::string memory_path(const std::string& folder) { return folder + "/replica"; }
  static std::string through_path(const std::string& folder) {
    return store_folder(folder) + "/" + CompleteThrough::Saved::kFileName;
  }

  ChainRef chain() const override { return {store_->source(), record_.placement.version}; }
  std::vector<NodeName> peers() const override { return peers_.replicas(); }
  Position position() const override { return store_->position(); }
  PinnedSource pin_own() const override { return {status(), store_->snapshot()}; }
  SourceStatus status_at(const Boundary& last, int64_t through_ns) const override {
    return clock_.status_at(status(), last, through_ns);
  }
  std::optional<int64_t> complete_through_ns() const override {
    return manifests_.complete_through_ns();
  }
  void vouch(std::optional<int64_t> through_ns) override { manifests_.through().vouch(through_ns); }
  CompleteThrough::Caveat caveat() const override { return clock_.caveat(); }
  bool is_open() const override { return state() == ReplicaState::open; }
  bool is_frozen() const override { return !eras_.can_be_read(); }
  RetentionControl& retention() const override { return store_->retention_control(); }
  DirectoryState directory_state() const override { return {node_.copy.get().version}; }
  const NodeName& self() const override { return node_.environment.transport.self(); }

  Duration now() const { return node_.environment.runtime.now(); }
  ReplicaState state() const;
  Status check(const NodeName& from, const ChainRef& chain) const;

  std::vector<NodeName> gate_peers() const;
  bool is_joining_by_the_gate() const;
  bool keeps_gate_under(const Placement& next) const;

  void close_gate();
  void store_changed();
  void update_inlet();
  Inlet::Mode inlet_mode() const;
  void tend_files(const Supply& supply, bool node_is_busy);
  void tend_pool();
  Boundary newest_shown() const;
  Diagnosis::Facts facts_for_diagnosis(const Supply& supply) const;
  void diagnose(const Supply& supply);
  bool is_being_filled() const;
  const ReplicaReport* source_of_repairs(const NodeName& peer) const;
  void mend();
  void note_copies();
  void hear(const HeardFile& file);
  void heed_peers();
  void heed_retention();
  std::optional<Successor> successor() const;
  SourceStatus status() const;
  void remember();
  std::vector<Alarm> alarms() const;
  std::optional<EarlierFigures> earlier_read() const;

  Node node_;
  std::string folder_;
  ChainOptions options_;
  SourceRecord record_;
  std::unique_ptr<OfficeStore> store_;
  PeerProgress peers_;
  Window window_;
  SealFiles seal_files_;
  PeerRepair repair_;
  ThirdCopy third_copy_;
  Gate gate_;
  QuorumRead quorum_read_;
  TrailWatch trail_;
  Dissent dissent_;
  LoneDamage lone_damage_;
  ManifestTracker manifests_;
  ChainClock clock_;
  Histories histories_;
  ForkWatch& forks_;
  CopyWatch copies_;
  Eras eras_;
  Inlet inlet_;
  GatewayWatch gateways_;
  SealWait seal_wait_;
  OldImport old_import_;
  Diagnosis diagnosis_;
  EarlierGapWatch earlier_gap_;
  ChainReport chain_report_;
  ToldLag told_lag_;

  SavedState<ReplicaMemory> memory_;
  std::vector<KeyId> signed_with_;  // the newest file
  Position position_;
  Position ticked_at_;  // the position at the last tick
  Position sealed_at_tick_;
  Duration gated_since_;
  Duration remembered_at_{};
  bool has_rested_ = false;  // since the last tick
};

}  // namespace weir::office
