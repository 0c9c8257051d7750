#pragma once

#include <map>

#include "base/timer.h"
#include "consensus/leader_clock.h"
#include "consensus/proposals.h"
#include "consensus/replicated_log.h"
#include "consensus/revert_detector.h"
#include "consensus/storage.h"

namespace weir {

// The shell around the core: performs its effects, and feeds the application.
class ReplicatedLog::Node {
 public:
  Node(Environment environment, Options options, Application& application);

  void start(LogMark snapshot);
  void propose(SharedBytes payload, Callback<Result<Position>> done, Asker asker);
  void trim(Position position);
  void pause_applying(bool paused);
  Stamp stamp_for(const NodeName& voter) const { return reverts_.stamp_for(voter); }
  void hear_stamp(const NodeName& voter, const Stamp& stamp);
  void doubt_disk();
  void shut_gate();
  void abandon_proposals(const Status& cause) { proposals_.abandon_all(cause); }
  void set_ailing(bool ailing) { ailing_ = ailing; }
  void prepare_to_stop() { stopping_ = true; }
  bool may_stop() const;
  void note_replaced(const NodeName& voter, Position position);
  void set_knows_replacements(bool knows) { knows_replacements_ = knows; }
  Status hand_over(const NodeName& successor);
  Status override_gate();
  Status check_override() const;

  LogRole role() const;
  bool holds_lease() const;
  Duration log_time() const;
  int64_t last_wall_ns() const { return core_ ? core_->log().last_wall_ns() : 0; }
  std::optional<LogMoment> moment() const;
  LogStatus status() const;
  void report(Metrics& metrics) const;

 private:
  using Entries = std::vector<raft::Entry>;

  // node.cc
  void open(bool cut_at_damage);
  void on_opened(bool cut_at_damage, const Result<raft::Storage::Opened>& opened);
  void on_storage_error(const Status& error);
  void drop_core();
  void stop(Alarm alarm);
  void set_timer(int ticks);
  void count_ticks();
  void tick();
  void receive(const NodeName& from, std::string_view bytes);
  bool is_from_known_machines(const NodeName& from, const raft::Message& message) const;
  bool is_wary() const;
  void wake();
  void advance();
  Duration by_leaders_clock(Duration own) const;
  Duration log_time_lead() const;
  bool has_passed(LogMoment end) const;
  void forward_proposals();
  void linger(std::optional<Duration> until);
  void hedge(std::optional<Duration> at);
  void write(raft::Write write);
  void send(raft::Outbox messages);
  void send_loaded_appends();
  // Reads the payloads that are on disk only. After an error `done` gets no entries.
  void load(Entries entries, Callback<Entries> done);
  void transmit(raft::Outgoing outgoing);
  bool has_peers() const { return group_.voters.size() > 1; }

  // reverts.cc
  void change_proposer();
  bool is_overtaken_append(const raft::Message& message);

  // applying.cc
  void feed_application();
  bool catch_up_if_behind();
  void on_caught_up(LogMark target, const Result<LogMark>& reached);
  bool find_applied_in_log();
  void apply(const Entries& entries);
  void stop_diverged();
  bool in_leaders_epoch() const;

  // health.cc
  void watch_progress();
  bool is_ill_served();
  bool may_widen() const;
  bool keeps_up() const;
  bool gets_no_entries() const;
  bool saves_proposals() const;
  std::vector<Alarm> alarms() const;

  Environment environment_;
  Options options_;
  Application& application_;
  raft::Group group_;
  std::vector<Position> replaced_at_;  // by voter
  std::optional<bool> knows_replacements_;
  Duration wary_until_{};
  std::string data_channel_;
  std::string lane_;
  std::shared_ptr<raft::Storage> storage_;  // used on the lane only
  std::optional<raft::Core> core_;          // while the log is open
  raft::Proposals proposals_;
  RevertDetector reverts_;
  std::pair<raft::Term, uint64_t> appender_;  // the term and the run of the last append
  Duration newest_append_at_{};
  raft::LeaderClock leader_clock_{kSlewApartOneIn};
  Duration leaders_log_time_lead_{};
  Duration next_tick_at_{};
  Duration timer_at_{};
  bool awake_ = false;
  std::optional<Duration> lingers_until_;
  std::optional<Duration> hedges_at_;
  std::map<NodeName, std::deque<raft::Outgoing>> queued_appends_;
  LogRole announced_role_ = LogRole::gated;

  LogMark applied_;
  std::optional<raft::Point> applied_point_;  // once `applied_` is found to be committed here
  Duration applied_at_{};
  Position snapshot_;  // how far the application's durable state reaches
  Position trim_wanted_;
  bool paused_ = false;
  bool ailing_ = false;
  bool stopping_ = false;
  Position received_at_tick_;
  int unserved_ticks_ = 0;  // with a proposal waiting, and saved entries not arriving
  std::pair<raft::Term, Duration> complained_{{}, Duration::min()};  // last, and when
  Position applied_at_tick_;
  int behind_ticks_ = 0;  // with saved entries to apply, and none applied
  bool loading_ = false;
  bool catching_up_ = false;
  // Stays until the application has reached it, even if the entries turn up after all.
  std::optional<LogMark> catch_up_target_;
  Duration retry_at_{};  // of a failed load or catch-up

  // While a bad sector keeps the log from opening.
  struct Unreadable {
    int opens = 0;
    uint64_t nonce = 0;              // of the probe since the last of them
    std::set<NodeName> whole_peers;  // by their answers
  };
  Unreadable unreadable_;
  uint64_t first_epoch_ = 0;  // see Application::lineage

  Status disk_error_;
  std::optional<Duration> repair_at_;  // the log is damaged, and will be cut then
  std::optional<Alarm> stopped_;
  Duration served_at_{};  // when this node last had an open gate and a leader
  Duration heard_at_{};   // from any peer
  uint64_t repairs_ = 0;
  uint64_t catch_ups_ = 0;
  uint64_t bad_messages_ = 0;

  Timer tick_timer_{environment_.runtime};
  Timer linger_timer_{environment_.runtime};
  Timer hedge_timer_{environment_.runtime};
  Lifetime core_lifetime_;
  Lifetime lifetime_;
};

}  // namespace weir
