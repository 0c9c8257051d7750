// A plant node: its replica of the history, and its end of the link. It touches the world only
// through its Environment, and lives on the loop except where a method says otherwise.
//
//     WEIR_ASSIGN(auto plant, Plant::open(environment, options));
//     plant->start();
//     WEIR_ASSIGN(ParsedWrite parsed, plant->parse("m v=1 1", {}));
//     plant->write(encode_entry(parsed.batch), [](Status saved) { ... });
#pragma once

#include <atomic>

#include "base/disk_delays.h"
#include "link/paths/senders.h"
#include "plant/api/ticket.h"
#include "plant/api/write_request.h"
#include "plant/collector_watch.h"
#include "plant/lead.h"
#include "plant/members.h"
#include "plant/peer_commands.h"
#include "plant/replica/register_saver.h"
#include "plant/replica/replica.h"
#include "plant/retired_series.h"
#include "plant/room/bulk_pace.h"
#include "plant/room/disk_room.h"
#include "plant/room/evictor.h"
#include "plant/room/writer_needs.h"
#include "plant/stall_relief.h"
#include "plant/time/plant_time.h"
#include "plant/time/site_clock.h"

namespace weir {

// The register in which the sender keeps its cursors.
inline constexpr const char* kCursorsRegister = "link";
// The one with the level of formats in force (base/formats.h), in decimal.
inline constexpr const char* kFormatsRegister = "formats";

// Of all series that a plant has ever had, the retired ones too.
inline constexpr uint64_t kSeriesEverMax = 16'000'000;

struct PlantOptions {
  ReplicaOptions replica;  // when it seals is taken from the sender's budget
  SenderOptions sender;
  std::vector<SenderOptions> twins;  // of further diodes, none with a shorter tick
  uint64_t series_max = 1'000'000;
  uint64_t name_bytes_max = kNameBytesMaxByDefault;
  uint32_t certificate_end_day = 0;                  // as in PlantNodeFacts
  double wan_mbit = 0;                               // behind the diode; 0 if it is no limit
  uint64_t headroom_bytes_max = uint64_t{16} << 20;  // a day of ticks and notes (headroom.h)
  std::map<NodeName, std::string> peer_urls;         // of each node, this one too, by its config
  std::string replaced_file;  // see KnownReplacements; by default, in the data folder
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

  using Lost = DroppedRows::Lost;

  // Blocks on the disk, so call it before the loop starts.
  static Result<std::unique_ptr<Plant>> open(Environment environment, PlantOptions options);
  // `listener` hears of the registers that the plant itself has no use for.
  void start(RegisterListener listener = {});

  // From any thread. Fills in the time and the limits of `options`.
  Result<ParsedWrite> parse(std::string_view body, WriteOptions options);
  int64_t wall_ns() const { return clock_->wall_ns(); }
  std::optional<TimeRange> read_clocks() const { return clock_->read(); }
  const PlantTime& time() const { return time_; }
  std::string ticket() const { return tickets_.issue(environment_.runtime.now()); }
  WriteCounters& counters() { return counters_; }
  const PlantOptions& options() const { return options_; }

  // As Replica::submit. Samples are refused, as `unavailable`, while disks are full.
  void write(SharedBytes entry, Callback<Status> done, Asker asker = {});
  // The same for a ParsedWrite that `is_bulk`. It first waits for room on the link, for `patience`
  // at most.
  void write_bulk(SharedBytes entry, uint64_t rows, Duration patience, Callback<Status> done,
                  Asker asker = {});
  // Ask before writing a ParsedWrite that `is_back_fill`. `unavailable` while disks are short.
  Status admit_back_fill(uint64_t entry_bytes);
  // Ask before writing a token's samples. `unavailable` if lighter writers need the room.
  Status admit_writer(const std::string& writer, uint64_t entry_bytes);
  void act(const Act& act, Callback<Status> done) { write(encode_entry(act), std::move(done)); }
  // As Replica::read.
  void read(Callback<Result<SnapshotPtr>> done);
  // The same for a user, who must get all that any node keeps (dropped_rows.h).
  void read_whole(Callback<Result<SnapshotPtr>> done, Lost lost = Lost::refuse);
  // The same for a query, with a time by which all that had been saved is in it.
  void pin(Callback<Result<PinnedSource>> done) { time_.pin(knows_registers(), std::move(done)); }

  // It is audited. As Sender::resend, so `refused` unless this node leads.
  void resend(const std::string& actor, const std::string& code, std::optional<double> mbit,
              Callback<Result<Range>> done);
  PeerCommands& commands() { return commands_; }

  // Where `node` has its peer port now.
  std::string url_of(const NodeName& node) const { return commands_.addresses().url_of(node); }
  DroppedRows dropped() const { return DroppedRows(*replica_); }
  Replica& replica() const { return *replica_; }
  const Senders& sender() const { return sender_; }
  LogRole role() const { return replica_->log().role(); }
  // Says why not, if a write sent here now would get 503.
  Status takes_writes() const;
  // Whether this node is in step, and has applied all that was saved before it started.
  bool knows_registers() const;
  // Whether this node leads, or has had the leader's registers in the last few seconds.
  bool hears_leader() const;
  // Whether writes go to an interim, and the other node there knows no later state of this token.
  bool holds_writes_of(const std::string& writer) const;
  // Succeeds once the listener has heard of all that was saved before this call. Needs a quorum.
  void refresh_registers(Callback<Status> done);
  // Of the whole plant, as far as this node has heard. This is what the office sees.
  PlantHealth health() const override;
  void note_access(std::vector<Alarm> alarms, uint64_t refused_logins) {
    access_alarms_ = std::move(alarms);
    refused_logins_ = refused_logins;
  }
  // Of this node.
  std::vector<Alarm> alarms() const;
  std::optional<Boundary> lost_through() const override { return evictor_.lost_through(); }
  void report(Metrics& metrics) const;
  // Stops the process unless this node's parts agree. The simulator calls it between tasks.
  void check_invariants() const;

 private:
  Plant(std::unique_ptr<SiteClock> clock, Environment environment, PlantOptions options,
        std::unique_ptr<Replica> replica, interim::Copies copies);

  void note(std::string cursors) override;
  void hand_over() override { lead_.hand_over_for_outbox(); }
  Duration log_time() const override { return replica_->log().log_time(); }
  bool has_quorum() const override { return lead_.has_quorum(); }

  void save(SharedBytes entry, Callback<Status> done, Asker asker);
  void role_changed(LogRole role);
  void register_changed(const std::string& name, const std::string& value);
  void send_report();
  void set_bulk_rate();
  uint64_t found_link_bytes_per_s() const;
  void renew_tickets();
  void keep_house();
  // The retired series that do not count against `series_max`.
  uint64_t excused_series() const;
  bool has_room_for(uint64_t entry_bytes) const;

  // plant_health.cc
  std::vector<Alarm> own_alarms() const;
  std::vector<NodeName> nodes_down() const;
  NodeReport own_report() const;
  void add_node_facts(PlantHealth& health) const;

  std::unique_ptr<SiteClock> clock_;
  Environment environment_;  // with `clock_` as its runtime
  PlantOptions options_;
  std::unique_ptr<Replica> replica_;
  Interims interims_;
  PeerCommands commands_;
  KnownReplacements replacements_;
  RegisterSaver register_saver_;
  Senders sender_;
  const Catalog& catalog_;
  mutable NameCensus names_;  // an alarm may finish its count
  RetiredSeries retired_;
  DiskRoom disk_room_;
  WriterNeeds writer_needs_;
  BulkPace bulk_pace_{environment_.runtime};
  Evictor evictor_;
  DiskJudge disk_judge_;
  PlantTime time_;
  uint64_t refused_bytes_ = 0;  // of the last write that found no room, at `refused_at_`
  Duration refused_at_{};
  std::optional<Duration> back_fill_held_at_;
  std::optional<std::pair<std::string, Duration>> writer_held_;  // the last, and when
  std::vector<Alarm> access_alarms_;
  uint64_t refused_logins_ = 0;
  CollectorWatch collectors_{environment_.runtime, *replica_};
  Spellings spellings_;
  WriteCounters counters_;
  TicketIssuer tickets_;
  RegisterListener register_listener_;
  Lead lead_;
  StallRelief stall_relief_;
  Lifetime lifetime_;
};

}  // namespace weir
