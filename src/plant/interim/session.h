// One node's part in an interim that takes writes. The first node numbers them, and each is
// acknowledged once both disks have it. Nothing is ever overwritten, so there is no election: if
// either process ends or loses touch, the session is over. On the loop.
#pragma once

#include <deque>

#include "base/metronome.h"
#include "consensus/asker.h"
#include "consensus/leader_clock.h"
#include "plant/interim/copies.h"

namespace weir::interim {

class Session {
 public:
  struct Options {
    Interim interim;  // which is among the copies
    bool is_first = false;
    uint64_t invited = 0;  // as in a Step
    Duration write_timeout{};
    int64_t last_wall_ns = 0;  // that the plant has given to a write
  };

  Session(Runtime& runtime, Copies& copies, Send send, Options options);
  Session(const Session&) = delete;

  const Interim& interim() const { return options_.interim; }
  // Whether the other node is known to have joined.
  bool is_live() const { return is_live_; }
  // Why it cannot go on, if it cannot.
  const Status& failure() const { return failure_; }
  // For tickets. Empty until it is live.
  std::optional<LogMoment> moment() const;

  void hear(Step& step);
  // As Replica::submit, for an entry of samples.
  void write(SharedBytes entry, Callback<Status> done, const Asker& asker);
  // The last call. Each waiting write gets `unavailable` once it has expired.
  void end();

 private:
  struct Unsettled {
    LogMark mark;
    Numbered numbered;
  };
  struct Waiting {
    SharedBytes entry;
    Duration deadline{};
    Callback<Status> done;
  };

  Status check_write(const std::string& entry, const Asker& asker, Duration expires_at) const;
  Duration by_firsts_clock(Duration own) const;
  void tick();
  void number(const Offer& offer, bool is_first);
  void add(Numbered numbered);
  LogMark mark_at(Position position) const;
  void hear_synced(LogMark mark);
  void wake();
  void sync();
  void settle();
  void send_step();

  Runtime& runtime_;
  Copies& copies_;
  Send send_;
  Options options_;
  bool is_live_ = false;
  Status failure_;
  raft::LeaderClock firsts_clock_{kSlewApartOneIn};
  Duration heard_at_;
  Duration settled_at_;  // or when nothing was last unsettled
  Duration sent_at_{};   // since when the peer has received nothing of what was sent

  LogMark settled_;                  // on both disks
  std::deque<Unsettled> unsettled_;  // the writes after that
  size_t unsettled_bytes_ = 0;
  LogMark end_;
  LogMark synced_;
  bool is_syncing_ = false;
  Position sent_;
  Position peer_received_;
  Position peer_synced_;

  std::map<uint64_t, Waiting> waiting_;  // by serial
  size_t waiting_bytes_ = 0;
  uint64_t serial_ = 0;
  uint64_t peer_serial_ = 0;  // the newest that was taken
  std::vector<Offer> offers_;
  bool is_awake_ = false;
  Metronome ticks_;
  Lifetime lifetime_;
};

}  // namespace weir::interim
