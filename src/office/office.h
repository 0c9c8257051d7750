// One office node (docs/operate/office.md). It runs whole on a simulated machine:
//
//     OfficeOptions options{.data_folder = "/data", .seed = seed_directory(nodes, sources)};
//     WEIR_ASSIGN(auto office, Office::open(machine.environment(), options));
//     office->take_file(bytes, done);
//     office->pin("s01", done);  // on a node that `locate` names
//
// Every method but `open` runs on the loop. The node must outlive the loop's tasks.
#pragma once

#include <atomic>

#include "base/disk_delays.h"
#include "office/cluster/addresses.h"
#include "office/cluster/directory_copy.h"
#include "office/cluster/disk_watch.h"
#include "office/cluster/readers.h"
#include "office/cluster/report_pace.h"
#include "office/cluster/stamped_transport.h"
#include "office/cluster/zones.h"
#include "office/cold/cold_tier.h"
#include "office/control/directory_clerk.h"
#include "office/door/office_door.h"
#include "office/intake/intake.h"
#include "office/replica/replica_set.h"
#include "office/status/chain_watch.h"
#include "office/status/rollout.h"
#include "query/sensors/sensor_history.h"

namespace weir::office {

class Office final : public Sources {
 public:
  // Reads the directory from disk. The rest begins once the loop runs.
  static Result<std::unique_ptr<Office>> open(Environment environment, OfficeOptions options);

  // Alarms from outside the loop, which the node shows as its own.
  void report_too(std::function<std::vector<Alarm>()> alarms) { more_alarms_ = std::move(alarms); }
  // `listener` runs now, and after each change to the directory.
  void watch_directory(std::function<void(const Directory&)> listener);
  void watch_time(std::function<void(int64_t)> listener) {
    directory_.watch_time(std::move(listener));
  }
  // Those of the settings, which have been read again.
  void take_addresses(std::vector<Peer> peers);

  // An error means that no replica took the file; a bad file has a receipt that says why.
  void take_file(SharedBytes bytes, Callback<Result<Receipt>> done, Duration upload_took = {},
                 std::string uploader = {});

  void take(gateway::Offer offer) { intake_.take(std::move(offer)); }
  gateway::Door& door() { return door_; }
  gateway::DoorServer& door_server() { return intake_.door_server(); }
  transfer::Port& port() { return door_calls_.port; }
  // Empty for a stranger.
  std::string peer_url_of(const NodeName& node) const {
    return nodes_.contains(node) ? nodes_.at(node).url : "";
  }

  std::vector<SourceLocation> locate() const { return *published(); }
  Locations published() const override { return readers_.published(); }
  void confirm_points(Callback<Result<PointsPtr>> done) override;
  // From any thread. As OfficeBoard::pass_barrier, for a caller that has checked its token.
  void confirm(OfficeBoard::Done done) {
    board_.pass_barrier(OfficeBoard::Token::checked_before, std::move(done));
  }
  void confirm_sources(Callback<Status> done) {
    client_seen_at_ = environment_.runtime.now();
    confirm([done = std::move(done)](const auto& board) mutable { done(board.status()); });
  }
  // Succeeds once the directory's listener has had each revocation that has ended.
  void confirm_tokens(Callback<Status> done) {
    board_.pass_barrier(
        OfficeBoard::Token::checked_after,
        [done = std::move(done)](const auto& board) mutable { done(board.status()); });
  }
  void pin(const std::string& source, Callback<Result<PinnedSource>> done) override;
  // The rows of this node's replica up to exactly that point, or soon `unavailable`.
  void read_at(const std::string& source, const ShownPoint& shown,
               Callback<Result<PinnedSource>> done) override;
  SnapshotPtr peek(const std::string& source) const;
  const SensorHistory& sensors() const override { return sensors_; }
  const std::vector<AuditEvent>& office_audit() const { return directory().audit; }
  void read_office_audit(Callback<Result<std::vector<AuditEvent>>> done) override;

  // Gives this node's store of the chain once that has all that any read has shown. It lasts until
  // `done` returns.
  void read_through_quorum(const std::string& source, Callback<Result<OfficeStore*>> done);

  // With `unavailable`, the command may yet take effect.
  void run(const OfficeCommand& command, Calls::Respond<OfficeCommand> done);
  // Lets the office go on with the nodes that are up, or lets it be founded or grow without others.
  Result<std::string> open_directory_gate(const std::string& actor);
  Rollout rollout(Rollout::Depth depth = Rollout::Depth::readiness) const {
    return survey_rollout(directory(), roster_, depth);
  }
  // As Host::on_stop.
  bool prepare_to_stop() { return board_.node().prepare_to_stop(); }

  // For the simulator. They stand with the class Replica.
  void check_invariants() const;
  Overview overview(std::string_view only_source = {}) const;
  std::vector<PossibleLoss> losses() const { return survey_losses(directory(), roster_); }
  const LagHistory::Steps& lag_history() const { return chain_watch_.history(); }
  // Those that this node is the one to raise, by source, or by "" for the rest.
  std::vector<std::pair<std::string, Alarm>> own_alarms() const;
  void report(Metrics& metrics) const;

  const Directory& directory() const { return directory_.get(); }
  const DirectoryCopy& copy() const { return directory_; }
  OfficeBoard& board() { return board_; }
  const OfficeBoard& board() const { return board_; }
  const ColdTier& cold() const { return cold_; }
  // Null unless this node holds the chain.
  Replica* replica(const std::string& source) const { return replicas_.find(source); }
  // The same, for a command whose effect the other nodes must soon hear of.
  Replica* wake_replica(const std::string& source) { return replicas_.wake(source); }

 private:
  Office(Environment environment, OfficeOptions options, DirectoryCopy::Opened opened);

  const NodeName& self() const { return environment_.transport.self(); }
  void start();
  void tick();
  void directory_changed();
  void close_gates(const NodeName& witness, bool may_have_restarted);
  void publish_readers(const std::set<std::string>& news = {});
  bool is_deaf(const NodeName& node);
  void send_report();
  void send_to(const std::set<NodeName>& due);
  void receive_report(bool is_proven, const NodeName& from, std::string_view message);
  void audit_gate(const std::string& source, const std::string& nodes, const std::string& actor);
  void send_to_clerk(const OfficeCommand& command, Duration given_at, int tries,
                     Calls::Respond<OfficeCommand> done);
  void run_until_done(const OfficeCommand& command);

  Environment environment_;
  std::function<std::vector<Alarm>()> more_alarms_;
  OfficeOptions options_;
  Roster roster_;
  DirectoryCopy directory_;
  PartnersTransport partners_;
  uint64_t boot_;
  StampedTransport stamped_;
  Calls calls_;
  Addresses addresses_;
  std::map<NodeName, NodeRecord> nodes_;  // the directory's, at the addresses that this node uses
  // The nodes that have a later directory, and are reached where they themselves said.
  std::set<NodeName> guides_;
  ReportPace pace_;
  ReportParts parts_;
  SensorHistory sensors_;
  Readers readers_;
  std::function<void(const Directory&)> directory_listener_;
  ReservedRoom room_;
  OfficeBoard board_;
  DirectoryClerk clerk_;
  PathWatch paths_;
  DoorCalls door_calls_;
  SpanExchange exchange_{environment_, &door_calls_.port};
  ColdTier cold_{
      environment_, options_, directory_.get(), roster_,
      [this](const OfficeCommand& command) { run(command, [](const auto& /*outcome*/) {}); }};
  ReplicaSet replicas_;
  OfficeDoor door_;
  Intake intake_;
  DiskWatch disk_;
  DiskJudge disk_judge_;
  mutable ChainWatch chain_watch_{directory_.get(), nodes_, roster_};  // a cache
  ZoneWatch zones_;
  std::map<NodeName, int64_t> deaf_for_ticks_;
  std::map<NodeName, Duration> unproven_at_;  // when such a report last came
  Duration client_seen_at_ = Duration::min();
  std::set<std::string> undelivered_;  // as Intake has lately said
  uint64_t ticks_ = 0;
};

}  // namespace weir::office
