// This node's copy of one chain. Replicas need no leader, since the plant has ordered the history:
// each applies what reaches it, and takes what it missed from the others.
#pragma once

#include "base/timer.h"
#include "board/node.h"
#include "office/cluster/directory.h"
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
#include "office/replica/eras.h"
#include "office/replica/lone_damage.h"
#include "office/replica/peer_repair.h"
#include "office/replica/seal_wait.h"
#include "office/replica/tail.h"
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
class Replica {
 public:
  // What the replicas on one node share.
  struct Node {
    Environment environment;
    SpanExchange& exchange;
    board::Node& board;
    transfer::Port& port;
  };

  // Whether it could turn to another replica, or had better wait for this one.
  enum class Reader : uint8_t { has_others, has_no_other };

  struct Disk {
    std::string folder;
    std::unique_ptr<OfficeStore> store;
    ReplicaMemory memory;
    CompleteThrough::Saved through;
    Histories::Disk pool;
    Window::Files window;
    Tail::Disk tail;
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
  // Reads that are waiting end with `unavailable`.
  ~Replica();

  void adopt(SourceRecord record, PeerProgress::Message peers);
  // After each `adopt` that this version of the directory called for.
  void hear_directory(uint64_t version);
  // The chain, on the latest settled board.
  void follow(const board::Chain& chain);
  bool is_news(const PeerProgress::Message& peers) const { return peers_.is_news(peers); }
  void hear(PeerProgress::Message peers);
  // Until `may_open`, the node is not sure that its board is current. A busy node has
  // another chain catching up.
  void tick(bool may_open, bool node_is_busy);
  void hear_of_old_copies(std::vector<NodeName> nodes) {
    copies_.hear_of_old_copies(std::move(nodes));
  }
  // Whether it may have spans that no peer has.
  bool may_have_last_copies() const;
  // Whether it is filling a gap that a majority waits for.
  bool is_catching_up() const;

  void take(const HeardFile& file);
  void take(const NodeName& door, GatewayNote note) {
    gateways_.hear(door, std::move(note), now());
  }
  void take(OldExport file, OldImport::Done done);
  // The rows up to exactly that point. `shown` is from a board that has passed a barrier.
  void read(const ShownPoint& shown, Reader reader, Callback<Result<PinnedSource>> done);
  void answer(const TailFetch& fetch, Calls::Respond<TailFetch> respond);
  // Whether it can do without ticks for a while, if `report` is that of the last.
  bool may_rest(const ReplicaReport& report) const;
  // In place of a `tick`. False if something has happened that calls for one.
  bool rest();
  // Why a read at the board's point would fail here, or empty.
  std::string read_failure() const;
  // Its disk may be old after all.
  void doubt_disk();
  // What to remove and fetch again, once this object is gone. That is all, if this copy holds
  // another history than the one that is shown. Or it is an earlier era that is wrong here, and
  // right at a peer.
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
  struct Read {
    ShownPoint shown;
    Duration awaits_change_until{};
    Duration awaits_rows_until{};
    Callback<Result<PinnedSource>> done;
  };

  static std::string memory_path(const std::string& folder) { return folder + "/replica"; }
  static std::string through_path(const std::string& folder) {
    return store_folder(folder) + "/" + CompleteThrough::Saved::kFileName;
  }

  std::vector<NodeName> peers() const { return peers_.replicas(); }
  Position position() const { return store_->position(); }
  bool is_open() const { return state() == ReplicaState::open; }
  const NodeName& self() const { return node_.environment.transport.self(); }
  Duration now() const { return node_.environment.runtime.now(); }
  ReplicaState state() const;

  bool may_report() const;
  void advance_copy();
  void heed_point();
  void report_to_board();
  void tend_tail();
  Status check_readable() const;
  void serve_reads();
  bool serve(Read& read);
  SourceStatus status_at(const board::Point& point, const Boundary& last) const;
  void take_peers_lag(SourceStatus& status) const;
  void note_held_point();
  void end_doubt();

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
  BoardCopy copy_;
  Tail tail_;
  TrailWatch trail_;
  StrayWatch strays_;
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
  uint64_t directory_version_ = 0;
  bool may_open_ = false;
  bool has_caught_up_ = false;       // with the board's point, since it started
  Position shown_;                   // the last such point
  Duration behind_since_{};          // when it last had that point or was advancing
  std::optional<Boundary> held_at_;  // the point, while that stands still behind the store
  bool seeks_held_point_ = false;
  std::optional<Duration> doubted_at_;  // its disk and its clock, until it has heard a peer again
  bool reports_tail_ = false;
  // The board's point a while ago, when that was, and the one that is to follow.
  Position aged_point_;
  Duration aged_at_{};
  Position ageing_point_;
  std::vector<Read> reads_;  // that wait
  Timer read_timer_;
  Duration remembered_at_{};
  bool has_rested_ = false;  // since the last tick
  Lifetime lifetime_;
};

}  // namespace weir::office
