// A plant node: its replica of the history, and its end of the link. It touches the world only
// through its Environment, and lives on the loop except where a method says otherwise.
//
//     WEIR_ASSIGN(auto plant, Plant::open(environment, options));
//     plant->start();
//     WEIR_ASSIGN(ParsedWrite parsed, plant->parse("m v=1 1", {}));
//     plant->write(encode_entry(parsed.batch), [](Status saved) { ... });
#pragma once

#include <atomic>
#include <set>

#include "base/metronome.h"
#include "link/send/sender.h"
#include "plant/api/ticket.h"
#include "plant/api/write_request.h"
#include "plant/peer_addresses.h"
#include "plant/replica/replica.h"
#include "plant/replica/write_rhythm.h"
#include "plant/room/disk_room.h"
#include "plant/time/held_up_clock.h"
#include "plant/time/plant_time.h"
#include "plant/time/site_clock.h"
#include "plant/unaudited.h"

namespace weir {

// The register in which the sender keeps its cursors.
inline constexpr const char* kCursorsRegister = "link";

struct PlantOptions {
  ReplicaOptions replica;  // when it seals is taken from the sender's budget
  SenderOptions sender;
  uint64_t series_max = 1'000'000;
  uint64_t name_bytes_max = kNameBytesMaxByDefault;
  uint64_t headroom_bytes_max = uint64_t{16} << 20;  // a day of ticks and notes (headroom.h)
  std::map<NodeName, std::string> peer_urls;         // of each node, this one too, by its config
};

// Of the writes that came to this node since it started. Any thread may count.
struct WriteCounters {
  std::atomic<uint64_t> saved_writes = 0;
  std::atomic<uint64_t> saved_samples = 0;
  std::atomic<uint64_t> refused_writes = 0;  // with a 4xx, so that a client drops some or all
  std::atomic<uint64_t> refused_lines = 0;
  std::atomic<uint64_t> deferred_writes = 0;  // with a 503, or for a stale ticket
};

class Plant final : private SenderHost {
 public:
  using RegisterListener = std::function<void(const std::string& name, const std::string& value)>;

  // What a read does about rows that every node has dropped ahead of the retention.
  enum class Lost : uint8_t { refuse, leave_out };

  // Blocks on the disk, so call it before the loop starts.
  static Result<std::unique_ptr<Plant>> open(Environment environment, PlantOptions options);
  // `listener` hears of the registers that the plant itself has no use for.
  void start(RegisterListener listener = {});

  // From any thread. Fills in the time and the limits of `options`.
  Result<ParsedWrite> parse(std::string_view body, WriteOptions options);
  int64_t wall_ns() const { return clock_->wall_ns(); }
  const PlantTime& time() const { return time_; }
  std::string ticket() const { return tickets_.issue(environment_.runtime.now()); }
  WriteCounters& counters() { return counters_; }
  const PlantOptions& options() const { return options_; }

  // As Replica::submit. Samples are refused, as `unavailable`, while disks are full.
  void write(SharedBytes entry, Callback<Status> done, Asker asker = {});
  // Ask before writing a ParsedWrite that `is_back_fill`. `unavailable` while disks are short.
  Status admit_back_fill(uint64_t entry_bytes);
  void act(const Act& act, Callback<Status> done) { write(encode_entry(act), std::move(done)); }
  // As Replica::read.
  void read(Callback<Result<SnapshotPtr>> done);
  // The same for a user, who must get all that any node keeps: it is checked by `check_keeps_most`,
  // and guarded by `guard_dropped`.
  void read_whole(Callback<Result<SnapshotPtr>> done, Lost lost = Lost::refuse);
  // The same for a query, with a time by which all that had been saved is in it.
  void pin(Callback<Result<PinnedSource>> done) { time_.pin(knows_registers(), std::move(done)); }

  // Each of these is audited. As Sender::resend, so `refused` unless this node leads.
  void resend(const std::string& actor, const std::string& code, std::optional<double> mbit,
              Callback<Result<Range>> done);
  // As ReplicatedLog::override_gate. The audit event follows once there is a leader. `forbidden`
  // if a peer knows that the actor's token is revoked. False if no peer is heard: the override then
  // takes effect, or lapses, when one is.
  Result<bool> override_gate(const std::string& actor);
  // Tells every node that the dead `node` will come back, empty, with its peer port at `url`.
  // `then` runs once the commands so far would be audited even after a restart.
  void when_noted(Task then) { unaudited_.save(std::move(then)); }
  // Without a leader the news goes by the nodes' reports, and is audited once there is one.
  void replace(const std::string& actor, const NodeName& node, const std::string& url,
               Callback<Status> done);

  // Where `node` has its peer port now.
  std::string url_of(const NodeName& node) const { return addresses_.url_of(node); }
  // The peers that are in step, and have files that this node has dropped ahead of the retention.
  // The one that keeps most comes first.
  std::vector<NodeName> peers_that_keep_more() const;
  // `unavailable` if there is such a peer, or may be.
  Status check_keeps_most() const;
  // A read of the result fails if it may need rows that this node has dropped: as `unavailable` if
  // a peer that cannot answer may have them, and otherwise as `refused`.
  Result<SnapshotPtr> guard_dropped(SnapshotPtr snapshot, Lost lost = Lost::refuse) const;
  Replica& replica() const { return *replica_; }
  const Sender& sender() const { return sender_; }
  LogRole role() const { return replica_->log().role(); }
  // Says why not, if a write sent here now would get 503.
  Status takes_writes() const;
  // Whether this node is in step, and has applied all that was saved before it started.
  bool knows_registers() const;
  // Whether this node leads, or has had the leader's registers in the last few seconds.
  bool hears_leader() const;
  // Succeeds once the listener has heard of all that was saved before this call. Needs a quorum.
  void refresh_registers(Callback<Status> done) { write(encode_entry(Tick{}), std::move(done)); }
  // Of the whole plant, as far as this node has heard. This is what the office sees.
  PlantHealth health() const override;
  // A failure raises an alarm.
  void note_revocations_saved(Status saved) { revocations_saved_ = std::move(saved); }
  // Of this node.
  std::vector<Alarm> alarms() const;
  // The end of a damaged last copy that the office has asked for, if there is one.
  std::optional<Boundary> lost_through() const override;
  void report(Metrics& metrics) const;
  // Stops the process unless this node's parts agree. The simulator calls it between tasks.
  void check_invariants() const;

 private:
  Plant(std::unique_ptr<SiteClock> clock, Environment environment, PlantOptions options,
        std::unique_ptr<Replica> replica);

  void note(std::string cursors) override;
  void hand_over() override;
  Duration log_time() const override { return replica_->log().log_time(); }
  bool has_quorum() const override;

  void begin_ticks();
  void tick();
  void write_came();
  void role_changed(LogRole role);
  void register_changed(const std::string& name, const std::string& value);
  Result<bool> is_vouched_for(const std::string& actor) const;
  void retry_overrides();
  void audit_late();
  void follow_witnesses();
  void keep_registers();
  void save_registers();
  void send_report();
  void renew_tickets();
  void keep_house();
  bool is_in_step() const;
  bool has_room_for(uint64_t entry_bytes) const;

  // plant_eviction.cc
  void time_hold_ups();
  bool may_be_evicting() const;
  std::vector<SpanPtr> oldest_files(size_t count_max) const;
  void evict(std::span<const SpanPtr> files, std::string_view why);
  void count_evicted();
  std::vector<SpanPtr> files_that_may_go(uint64_t wanted_bytes, Position carried) const;
  bool keeps_more_without_stranded() const;
  uint64_t stranded_bytes_to_drop(uint64_t wanted_bytes, Position carried) const;
  void evict_if_full();
  std::vector<Range> damage_beyond_repair() const;
  void evict_if_beyond_repair();
  bool has_evicted() const;
  void yield_if_evicted();

  // plant_health.cc
  std::vector<Alarm> own_alarms() const;
  std::vector<NodeName> nodes_down() const;
  NodeReport own_report() const;

  std::unique_ptr<SiteClock> clock_;
  Environment environment_;  // with `clock_` as its runtime
  PlantOptions options_;
  std::unique_ptr<Replica> replica_;
  PeerAddresses addresses_;
  Unaudited unaudited_;
  bool is_auditing_ = false;
  bool registers_are_unsaved_ = false;
  bool is_saving_registers_ = false;
  Sender sender_;
  const Catalog& catalog_;
  mutable NameCensus names_;  // an alarm may finish its count
  DiskRoom disk_room_;
  HeldUpClock held_up_;
  WriteRhythm rhythm_;
  PlantTime time_;
  std::optional<Duration> back_fill_held_at_;
  Status revocations_saved_;
  Spellings spellings_;
  WriteCounters counters_;
  TicketIssuer tickets_;
  RegisterListener register_listener_;
  Duration leader_known_at_;
  Duration kept_most_at_;  // when no peer last kept more
  std::optional<Duration> evicted_at_;
  Duration yield_at_ = Duration::min();
  std::deque<Range> evicting_needed_;    // what the link still needs, of the last files to go
  std::optional<Range> evicted_needed_;  // what the link still needed, of all evicted so far
  uint64_t evicted_spans_ = 0;
  std::optional<Position> office_waits_after_;  // by the last resend code
  std::set<std::string> overriders_;            // whose overrides await a peer's word
  bool is_gated_ = true;
  bool sending_ = false;
  std::optional<Metronome> ticks_;  // while it leads
  Lifetime leadership_;
  Lifetime lifetime_;
};

}  // namespace weir
