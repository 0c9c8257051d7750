// One node's copy of a plant's history: the replicated log, applied to the store
// (docs/use/writing.md). Lives on the loop.
//
// Each stage trails the one before it, which `check_invariants` asserts:
//
//     applied from the log >= last closed tick >= in the store >= in files >= in the checkpoint
//
// Only files put the store ahead of the log: a peer's in a catch-up, or this node's own that lay
// behind a gap when it started. Those apply as soon as the log has filled the gap. The log is
// trimmed only up to the checkpoint, and the registers are complete at least that far.
#pragma once

#include <memory>

#include "consensus/replicated_log.h"
#include "plant/peer_reports.h"
#include "plant/replica/offer_channel.h"
#include "plant/replica/seal_agreement.h"
#include "plant/replica/seal_copier.h"
#include "plant/replica/span_maker.h"
#include "store/exchange/exchange.h"
#include "store/plant_store.h"

namespace weir {

struct ReplicaOptions {
  std::string source;
  std::string folder;
  ReplicatedLog::Options log;  // its folder is filled in
  Duration retention{};        // zero keeps everything that the disk holds
  Duration scrub_period = 168h;
  Duration seal_interval = 60s;
  uint64_t seal_bytes_max = uint64_t{96} << 20;  // of encoded live spans
  size_t encode_lanes = 2;
  size_t seal_lanes = 2;

  std::string checkpoint_path() const { return folder + "/checkpoint"; }
};

class Replica final : private ReplicatedLog::Application {
 public:
  struct Listener {
    std::function<void(LogRole)> role_changed = [](LogRole) {};
    // On the leader: a write is about to go into the log, and an entry submitted now goes with it.
    std::function<void()> write_came = [] {};
    // On every node: an entry of samples, of this size, has been applied.
    std::function<void(uint64_t bytes)> write_saved = [](uint64_t) {};
    std::function<void(const ClosedTick&)> tick_closed = [](const ClosedTick&) {};
    std::function<void(const Span&)> span_appended = [](const Span&) {};
    // Also for each register that a restart finds.
    std::function<void(const std::string& name, const std::string& value)> register_changed =
        [](const std::string&, const std::string&) {};
    // As in ReplicatedLog::Application.
    std::function<std::set<std::string>()> notices = [] { return std::set<std::string>(); };
    std::function<Announcement(const std::set<std::string>&)> announce =
        [](const std::set<std::string>&) { return Announcement(); };
    std::function<int64_t(int64_t)> entry_wall_ns = [](int64_t now_ns) { return now_ns; };
  };

  // Blocks on the disk, so call it before the loop starts.
  static Result<std::unique_ptr<Replica>> open(Environment environment, ReplicaOptions options);
  void start(Listener listener);

  // `done` gets ok once a quorum has synced `entry` and this node has applied it. After
  // `unavailable` it may still be saved, whole, but only ahead of all that is submitted later. It
  // expires 4 s after it was asked for: see ReplicatedLog::propose.
  void submit(SharedBytes entry, Callback<Status> done, Asker asker = {});
  // On the leader: proposes a boundary if anything waits for one. `done` runs, if at all, once the
  // store has all that was saved before this call.
  void close_tick(Task done);
  // `done` gets all that was saved, through any node, before this call.
  void read(Callback<Result<SnapshotPtr>> done);
  // Whether too few disks have room for the log to grow. Then only the leader reads, with no entry.
  bool spares_log() const;
  // `task` runs once every tick closed so far is in the store.
  void when_stored(Task task);
  // Sets an address without the log. It outranks the last entry that did, and no later one.
  void presume(const Note& note);
  // Writes the registers to the checkpoint now, and not only at the next seal.
  void save_registers(Callback<Status> done) { save_checkpoint(offered_, std::move(done)); }

  PlantStore& store() const { return *store_; }
  ReplicatedLog& log() { return log_; }
  const ReplicatedLog& log() const { return log_; }
  PeerReports& reports() { return reports_; }
  const PeerReports& reports() const { return reports_; }
  SealAgreement& seal_agreement() { return agreement_; }
  const Registers& registers() const { return registers_; }
  // The history in which their positions count. While that is unknown it is 0, and the tokens are
  // announced again afterward.
  uint64_t registers_lineage() const { return machine_->lineage(); }
  // Whether the whole history so far is elections.
  bool is_just_founded() const { return applied_ == Position{machine_->elections()}; }
  // Up to here a restart needs no entry of the log.
  Position checkpointed() const { return checkpointed_.position; }
  // How many of a peer's spans have passed their check, and spared this node the making.
  uint64_t copied_spans() const { return spans_.copied_spans() + seals_.copied_seals(); }
  // False for another plant's disk, and for a machine that has not heard that it was replaced.
  bool is_member(const NodeName& peer, uint64_t lineage, Position replaced_at) const;
  std::vector<Alarm> alarms() const;
  void check_invariants() const;
  // While held, a catch-up fetches no files: dropping old ones to make room needs a little too.
  void hold_catch_up(bool held);
  // Tells the log whether this node can store what a leader must send. Call it now and then.
  void judge_fitness(bool reads_hang);
  // Why this node has stopped applying for good, if it has.
  Status failure() const;
  // Has the store propose the retention that most nodes report, and a leader append a proposal.
  void heed_retention();

 private:
  Replica(Environment environment, ReplicaOptions options, std::unique_ptr<PlantStore> store,
          Checkpoint checkpoint);

  void apply(const CommittedEntry& entry) override;
  void catch_up(LogMark target, const std::vector<NodeName>& peers,
                Callback<Result<LogMark>> done) override;
  void proposal_came(const NodeName& from, std::string_view payload) override;
  std::pair<LogMark, Duration> durable_end() const override {
    return {sealed_mark(), store_->sealed().log_time};
  }
  bool is_routine(std::string_view payload) const override;
  std::set<std::string> notices() const override { return listener_.notices(); }
  Announcement announce(const Tidings& tidings, Duration log_time) override;
  int64_t entry_wall_ns(int64_t now_ns) const override { return listener_.entry_wall_ns(now_ns); }
  void role_changed(LogRole role) override;
  uint64_t lineage(uint64_t first_epoch) const override {
    return store_->lineage() != 0 ? store_->lineage() : first_epoch;
  }

  void span_appended(const Span& span, SpanMaker::Offer offer);
  void note_disagreement(const Status& difference);

  Status apply_to_history(const CommittedEntry& entry, const PlantEntry* decoded);
  void apply_to_registers(Position position, const PlantEntry& decoded);
  void register_changed(const std::string& name, const std::string& value);
  bool hear(const NodeName& peer, const NodeReport& report);
  bool ask_around_for_registers(Position target);
  void merge_registers(const Registers& theirs);
  bool shows_all_that_is_saved() const;
  void read_through_log(Callback<Result<SnapshotPtr>> done);
  void give_snapshot_once_stored(Callback<Result<SnapshotPtr>> done);
  void give_snapshot(Duration deadline, Callback<Result<SnapshotPtr>> done);
  void restart_machine();
  void heed_lineage();
  bool damage_parts_last_copies(const NodeReport& peer) const;
  void finish_catch_up(LogMark target, Callback<Result<LogMark>> done);
  bool seal_is_due() const;
  int64_t seal_period_at(Duration log_time) const;
  void regulate();
  LogMark sealed_mark() const;
  static Result<Checkpoint> load_checkpoint(FileSystem& fs, const std::string& path);
  void read_checkpoint_again();
  // Whether the checkpoint could not be read, and may be the only one to have the registers.
  bool awaits_checkpoint() const { return checkpoint_unread_ && registers_.through == Position{}; }
  void checkpoint_if_due();
  void save_checkpoint(LogMark sealed, Callback<Status> done);

  Environment environment_;
  ReplicaOptions options_;
  std::unique_ptr<PlantStore> store_;
  SpanExchange exchange_;
  SpanMaker spans_;
  PeerReports reports_;
  OfferChannel offers_;
  SealCopier seals_;
  SealAgreement agreement_;
  ReplicatedLog log_;
  Listener listener_;
  std::optional<StateMachine> machine_;
  Registers registers_;
  bool knows_lineage_ = false;
  Duration floors_raised_at_ = environment_.runtime.now() - 24h;
  bool is_proposing_retention_ = false;
  LogMark checkpointed_;
  LogMark offered_;  // in the newest checkpoint, which may still be on its way to the disk
  Position applied_;
  Status last_outcome_;  // of the entry that was applied last, which its proposer hears at once
  Status unreadable_;    // an entry of a later release, at which applying has stopped
  Status checkpoint_failure_;
  Status disagreement_;  // the latest span that differed from this node's rows
  bool checkpoint_unread_ = false;
  bool checkpointing_ = false;
  bool paused_ = false;
  bool catching_up_ = false;  // from its first try until the state machine restarts
  bool catch_up_held_ = false;
  bool holds_last_copies_ = false;  // the last try was given up for their sake
  bool found_later_files_ = false;  // behind a gap or unreadable, at the start
  uint64_t pulls_ = 0;
  std::optional<Duration>
      costly_since_;  // when a catch-up first passed over a peer that keeps less
  Lifetime lifetime_;
};

}  // namespace weir
