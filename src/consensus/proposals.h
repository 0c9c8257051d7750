#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "base/runtime.h"
#include "consensus/asker.h"
#include "consensus/failure_run.h"
#include "consensus/messages.h"

namespace weir::raft {

// One node's proposals, from `add` until their outcome. A leader takes each serial once and in
// order, so repeating a forward is harmless. A proposal goes to a second leader only once it is
// certain that the first did not commit it: when that leader's opening is applied without it.
//
// No leader appends a proposal once it has expired, and none is reported as failed before then
// unless it is certain to stay out of the log. So it never follows what its proposer sends next.
class Proposals {
 public:
  using Done = Callback<Result<Position>>;

  explicit Proposals(uint64_t proposer) : proposer_(proposer) {}

  uint64_t proposer() const { return proposer_; }
  size_t waiting_bytes() const { return waiting_bytes_; }
  // Its outcome is awaited until `deadline`, which is no earlier than `expires_at`. It expires
  // early if it is to be sent when its asker has left, and with the asker's ticket.
  void add(SharedBytes payload, Duration expires_at, Duration deadline, Asker asker, Done done);

  // Whether the leader has lately taken nothing for 3 s, of all that was sent to it.
  bool are_unheard() const { return unheard_ticks_left_ > 0; }
  // Whether one has waited out its whole life, and no entry has been applied since.
  bool have_waited_in_vain() const { return have_waited_in_vain_; }
  FailureRun& failures() { return failures_; }
  const FailureRun& failures() const { return failures_; }
  bool has_unsent() const { return resume_ < newest_; }
  // What to send now to the leader whose opening was applied last. Log time is `log_time_lead`
  // ahead of that leader's clock.
  std::vector<Forward> take_forwards(absl::FunctionRef<Duration(Duration)> by_leaders_clock,
                                     Duration log_time_lead, uint64_t leadership);
  // `taken` is that leader's word.
  void tick(Duration now, ProposalId taken);
  // Whether the entry is of this proposer, and is not what that has proposed under its serial.
  bool has_forgotten(ProposalId id, std::string_view payload) const;
  void applied(const EntryHead& head, Duration now = {});
  // Entries were skipped, so the fate of what was sent cannot be learned.
  void abandon_sent();
  void abandon_all(const Status& cause);
  // The log may hold serials that this node has forgotten using, so it goes on as another proposer.
  void start_over(uint64_t proposer);
  // How long the leader has taken none of those that were sent.
  int unheard_ticks() const { return static_cast<int>(stalled_ticks_); }

 private:
  struct Waiting {
    uint64_t serial = 0;
    SharedBytes payload;
    Duration expires_at{};
    Duration deadline{};
    Asker asker;
    Done done;
    // Reckoned once for each leader, in case this node's clock later stands still.
    std::optional<Duration> expires_at_leader;
    // The same in log time, which runs on under the next leader while this node is suspended.
    std::optional<Duration> expires_at_log_time;
  };

  void note_taken(uint64_t serial);
  Waiting take_oldest();
  void abandon_oldest(const Status& cause);
  void finish_oldest(Result<Position> outcome);

  uint64_t proposer_;
  std::deque<Waiting> waiting_;              // with consecutive serials
  std::multimap<Duration, Task> abandoned_;  // their answers, by when they expire
  size_t waiting_bytes_ = 0;
  uint64_t newest_ = 0;
  uint64_t sent_ = 0;    // the newest serial that this leader was ever sent
  uint64_t resume_ = 0;  // sending continues after this serial
  uint64_t taken_ = 0;
  unsigned stalled_ticks_ = 0;
  unsigned unheard_ticks_left_ = 0;
  bool have_waited_in_vain_ = false;
  FailureRun failures_;
  Duration cold_opening_{};  // the log time of the last one
  Duration cold_opening_applied_at_ = Duration::min();
};

}  // namespace weir::raft
