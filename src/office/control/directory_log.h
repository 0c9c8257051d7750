// One voter of the small replicated log that orders changes to the directory. Only changes need
// it: files and queries go on while it has no leader.
#pragma once

#include <deque>

#include "consensus/replicated_log.h"
#include "office/cluster/calls.h"
#include "office/cluster/options.h"
#include "office/control/commands.h"
#include "office/control/landing_watch.h"

namespace weir::office {

// Lets the log address seats while the nodes in them change. It hears only a seat's present holder,
// so a voter that has been replaced counts for nothing, alive or not.
class SeatTransport final : public Transport {
 public:
  SeatTransport(Transport& nodes, NodeName seat, const Directory& directory)
      : nodes_(nodes),
        seat_(std::move(seat)),
        tenure_(directory.tenure_of(seat_)),
        directory_(directory) {}

  const NodeName& self() const override { return seat_; }
  // On the loop only.
  void send(const NodeName& to, std::string_view channel, std::string message) override;
  void listen(std::string_view channel, Handler handler) override;
  void locate(const NodeName& /*peer*/, const std::string& /*url*/) override {}

  // Whether this node has held the seat ever since this object was made.
  bool seated() const {
    return directory_.seat_of(nodes_.self()) == seat_ && directory_.tenure_of(seat_) == tenure_;
  }

 private:
  Transport& nodes_;
  NodeName seat_;
  uint64_t tenure_;
  const Directory& directory_;
  Lifetime lifetime_;
};

// Lasts for one tenure of a seat, so that a node that regains one passes the boot gate again.
class DirectoryLog final : ReplicatedLog::Application {
 public:
  // `adopted` is the node's own copy, which `committed` is to bring up to date.
  DirectoryLog(Environment environment, const OfficeOptions& options, const NodeName& seat,
               const Directory& adopted, const Roster& roster,
               std::function<void(const Directory&)> committed);

  void tick();
  // Answers once the nodes that are up have the change. A change to a token or a key fails unless
  // it is settled by then (quorum.h, key_witnesses.h), though it stays in force.
  void run(OfficeCommand command, Calls::Respond<OfficeCommand> done);
  void doubt_disk() { log_.doubt_disk(); }
  bool prepare_to_stop() {
    log_.prepare_to_stop();
    return log_.may_stop();
  }
  Status override_gate() { return log_.override_gate(); }
  std::optional<std::string> testament() const { return log_.testament(); }
  void inherit(std::string_view testament) { log_.inherit(testament); }

  bool seated() const { return transport_.seated(); }
  bool votes() const;
  // Whether its gate needs to hear no further peer.
  bool has_heard_enough() const { return votes() || log_.status().floor > Position{}; }
  // Whether it has a leader, and no voter that is back is still voted out.
  bool is_complete() const;
  bool leads() const { return log_.role() == LogRole::leader; }
  std::vector<Alarm> alarms() const;

 private:
  // A whole directory starts the log, restarts one that was lost, or lets it be trimmed.
  using Entry = DirectoryEntry;
  struct Waiting {
    OfficeCommand command;
    Calls::Respond<OfficeCommand> done;
    Duration deadline{};
  };
  struct Spreading {
    Waiting waiting;
    uint64_t version = 0;
    std::string detail;
    std::optional<Duration> settled_at;
  };

  void apply(const CommittedEntry& entry) override;
  void catch_up(LogMark target, const std::vector<NodeName>& peers,
                Callback<Result<LogMark>> done) override;

  void work();
  void carry_out(Waiting waiting);
  bool answer_if_spread(Spreading& change);
  Status check_in_force(const Spreading& change) const;
  bool awaits_cut_off_nodes(Spreading& change);
  std::optional<Patch> enrolment_from_settings() const;
  void propose(const Entry& entry, Callback<Status> done);

  Runtime& runtime_;
  const OfficeOptions& options_;
  const Directory& adopted_;
  const Roster& roster_;
  std::function<void(const Directory&)> committed_;
  SeatTransport transport_;
  ReplicatedLog log_;
  Directory agreed_;
  Position last_change_;      // of the last entry that took effect
  uint64_t whole_bytes_ = 0;  // of the last whole directory in the log
  uint64_t patch_bytes_ = 0;  // since then
  std::deque<Waiting> commands_;
  std::vector<Spreading> spreading_;
  LandingWatch landings_;
  Duration search_at_ = Duration::min();
  Duration floors_raised_at_ = runtime_.now() - 24h;
  bool proposing_ = false;
  Lifetime lifetime_;
};

}  // namespace weir::office
