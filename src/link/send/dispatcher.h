// Works a node's outbox from the loop: one file at a time on each connection, and none while the
// diode takes none. Where there are two, a file passes one whose upload has stalled, and its echoes
// stand in for that one's live spans.
#pragma once

#include <list>

#include "base/alarm.h"
#include "base/runtime.h"
#include "link/format/cut_span.h"
#include "link/outbox/outbox_gauge.h"
#include "link/send/sender.h"

namespace weir {

struct Cargo {
  Manifest manifest;             // without its counter and its packets
  std::vector<ShardOrder> live;  // cut as the file is written; only files have their spans
  std::vector<Packet> sealed;
  bool in_backlog = false;
  // While these live, the sender's note does not count the packets as sent.
  std::vector<std::shared_ptr<const void>> holds;
  int failures = 0;
  int probe_after = 0;  // so many failures, a heartbeat goes before the next try
  int refusals = 0;     // those of its later tries that came just after a file was written
};

class Dispatcher {
 public:
  Dispatcher(Runtime& runtime, const Plan& plan, std::string source, const SenderOptions& options);

  // Once a tick while sending: looks at what waits, and removes what is stale. `then` runs if a
  // listing comes of it, since that may make room for a file.
  void survey(Task then = [] {});
  // Once a tick while another node sends: a stall is no longer this one's to report, but what it
  // has left in an outbox is still its own to remove.
  void rest();
  // Once a tick on every node: finds out now and then whether the outbox can be written.
  void check();

  // Whether `send` may be called with packets.
  bool ready() const;
  // Whether files are leaving about as fast as they are made.
  bool flowing() const;
  // Whether to send a heartbeat out of turn. One goes into a stalled outbox now and then: if the
  // diode takes it, the files before it were passed over, and hold nothing up any more. And one
  // follows each hundred large files, in case only small ones cross.
  bool wants_probe() const;
  // The packets of a file that could not be written, which belong in the next. Once they have
  // failed often, it may give a heartbeat instead.
  std::optional<Cargo> take_returned();
  void send(Cargo cargo, Task done);

  // Not if only a listing could make room, and none succeeds.
  bool writable() const { return !broken_at_ && !hangs() && !(unlisted_ && gauge_.is_blocked()); }
  // Whether writing has failed or hung for a while, for a reason that another node may not have.
  bool wants_relief() const;

  // Holds the link below this rate, or lets go of it.
  void limit(std::optional<double> bytes_per_s) { gauge_.limit(bytes_per_s); }
  void note_ready() { gauge_.ready(runtime_.now()); }
  void hurry() { gauge_.hurry(); }
  const OutboxGauge& gauge() const { return gauge_; }
  uint64_t files() const { return files_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t failed_files() const { return failed_files_; }
  std::optional<Alarm> alarm() const;

 private:
  struct Upload {
    uint64_t number = 0;
    Duration began{};
    uint64_t session = 0;
    uint64_t counter = 0;
    bool passed = false;  // a later file has been written
  };
  struct Written {
    uint64_t bytes = 0;
    Status outcome;
  };
  struct Unlisted {
    Duration since{};
    Status error;
  };
  struct Connection {
    std::shared_ptr<Outbox> outbox;
    Lane lane;
    std::optional<Upload> upload;
  };
  using Connections = std::list<Connection>;

  // The first that is idle, or else the first.
  Connections::iterator next_connection();
  // Whether an upload is under way that no other has passed.
  bool awaits_upload() const;
  // Whether the next file must wait for the connection's upload, and not pass it.
  bool holds_back(const Connection& connection) const;
  void list(Task then = [] {});
  uint64_t next_counter(uint64_t session) const;
  void sent(Connections::iterator connection, std::string name, const Written& file, Cargo cargo);
  void failed(const Status& error, bool in_test = false);
  Duration stalled_for() const;
  bool hangs() const;

  Runtime& runtime_;
  const Plan& plan_;
  Connections connections_;  // the one that last wrote promptly comes first
  std::string source_;
  std::vector<SigningKey> keys_;
  Duration remove_after_;
  OutboxGauge gauge_;

  Upload newest_written_;
  Duration usual_upload_{};  // the longest of the last few
  std::optional<Duration> full_since_;
  std::optional<Duration> failing_since_;  // until a file is written
  std::optional<Duration> broken_at_;      // the latest failure that is this node's own
  std::optional<Duration> doubted_until_;  // after such a failure that was no test write's
  std::optional<Unlisted> unlisted_;       // until a listing succeeds, though files may be written
  Duration busy_until_ = Duration::min();  // a file has passed after all, so the diode is only busy
  Duration retry_at_{};
  Duration check_at_{};
  Status error_;
  bool resting_ = true;
  Duration tidy_at_{};
  bool surveying_ = false;
  std::optional<Duration> checking_since_;
  std::optional<Duration> probed_at_;  // during this stall
  int large_files_in_a_row_ = 0;
  std::deque<Cargo> returned_;
  uint64_t uploads_begun_ = 0;
  uint64_t files_ = 0;
  uint64_t bytes_ = 0;
  uint64_t failed_files_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir
