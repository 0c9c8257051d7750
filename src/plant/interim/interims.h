// Decides where a plant node's writes go while its log cannot be trusted to be whole. On the loop.
//
// Two nodes that wait for the third begin an interim. Both then pass their gates again with a
// notice of it, so every later leader puts it in the log before any client's write. From there
// until all of it has been moved, the log takes no client's write, answers no read, and sends
// nothing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "plant/interim/mover.h"
#include "plant/interim/session.h"

namespace weir {

class Interims {
 public:
  Interims(Environment environment, Replica& replica, interim::Copies copies,
           Duration write_timeout);

  // Whether writes go to `write`, and not to the log.
  bool takes_writes() const { return session_ && session_->is_live() && !is_closing_; }
  // As Replica::submit, for an entry of samples. Their series must fit `limits` beside the catalog.
  void write(SharedBytes entry, NameLimits limits, Callback<Status> done, const Asker& asker);
  // `unavailable` while the log lacks writes that an interim has saved.
  Status check_settled() const;
  // `task` runs once that is over, and at `deadline` at the latest. Tasks keep their order.
  void when_settled(Duration deadline, Task task);
  // For tickets, while it `takes_writes`.
  std::optional<LogMoment> moment() const { return session_->moment(); }
  std::optional<Alarm> alarm() const;

  // As the Herald of the log.
  std::set<std::string> notices() const;
  Announcement announce(const std::set<std::string>& notices);
  // The office takes an entry's wall time to mean that it has all that was saved by then.
  int64_t entry_wall_ns(int64_t now_ns) const;

  // Call it twice a second.
  void tick(bool has_room);
  void role_changed(LogRole role);
  // Takes each value of a register that begins with kInterimPrefix or kMovedPrefix. Says whether a
  // restart should know of it.
  bool register_changed(const std::string& name, const std::string& value);

 private:
  struct Need {
    NodeName partner;
    bool is_gated = false;
  };

  std::optional<Need> need() const;
  void send(const NodeName& to, interim::Body body);
  void receive(const NodeName& from, const std::string& bytes);
  void on(const NodeName& from, const interim::Wish& wish);
  void on(const NodeName& from, interim::Step& step);
  void on(const NodeName& from, const interim::Fetch& fetch);
  void on(const NodeName& from, interim::Part& part);
  void join(const Interim& interim, uint64_t invited);
  void end_session();
  void release_tasks();
  Status admit_names(const std::string& entry, NameLimits limits);
  bool is_moved(InterimId id) const { return moved_of(replica_.registers(), id).is_all; }
  std::vector<Interim> waiting() const;

  Environment environment_;
  NodeName self_;
  Replica& replica_;
  interim::Copies copies_;
  Duration write_timeout_;
  std::map<InterimId, Interim> waiting_;    // by the registers
  std::map<InterimId, Interim> announced_;  // by this node, at its last election
  Duration led_at_;                         // when this node last knew a leader
  bool has_room_ = false;
  uint64_t nonce_;
  bool is_joining_ = false;
  bool is_closing_ = false;
  std::optional<interim::Session> session_;
  std::set<InterimId> seen_whole_;  // see Part::saw_all
  bool has_passed_gate_ = false;    // since it last joined one
  std::set<InterimId> reading_;
  std::deque<std::pair<Duration, Task>> tasks_;  // see `when_settled`
  absl::flat_hash_set<uint64_t> new_names_;      // hashes of those that the catalog lacks
  uint64_t new_name_bytes_ = 0;
  std::optional<interim::Mover> mover_;  // while it leads
  Lifetime lifetime_;
};

}  // namespace weir
