// Works a node's outbox from the loop: one file at a time, and none while the diode takes none.
#pragma once

#include "base/alarm.h"
#include "base/runtime.h"
#include "link/cut_span.h"
#include "link/outbox_gauge.h"
#include "link/sender.h"

namespace weir {

struct Cargo {
  Manifest manifest;             // without its packets
  std::vector<ShardOrder> live;  // cut as the file is written; no other lane has their spans
  std::vector<Packet> sealed;
  bool in_backlog = false;
};

class Dispatcher {
 public:
  Dispatcher(Runtime& runtime, const Plan& plan, std::string source, const SenderOptions& options);

  // Once a tick while sending: looks at what waits, and removes what is stale.
  void survey();
  // Once a tick while another node sends: a stall is no longer this one's to report.
  void rest();
  // Once a tick on every node: finds out now and then whether the outbox can be written.
  void check();

  // Whether `send` may be called with packets.
  bool ready() const;
  // Whether files are leaving about as fast as they are made.
  bool flowing() const;
  // Whether to send one heartbeat into a stalled outbox. If the diode takes it, the files before it
  // were passed over, and hold nothing up any more.
  bool wants_probe() const;
  // The packets of a file that could not be written, which belong in the next.
  std::optional<Cargo> take_returned() { return std::exchange(returned_, std::nullopt); }
  void send(Cargo cargo, Task done);

  bool writable() const { return !broken_at_; }
  // Whether writing has failed for a while, for a reason that another node may not have.
  bool wants_relief() const;

  const OutboxGauge& gauge() const { return gauge_; }
  uint64_t files() const { return files_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t failed_files() const { return failed_files_; }
  std::optional<Alarm> alarm() const;

 private:
  void sent(std::string name, const Result<uint64_t>& size, Cargo cargo);
  void failed(const Status& error);
  Duration stalled_for() const;

  Runtime& runtime_;
  const Plan& plan_;
  std::shared_ptr<Outbox> outbox_;
  std::string source_;
  std::vector<SigningKey> keys_;
  OutboxGauge gauge_;

  std::optional<Duration> writing_since_;
  std::optional<Duration> full_since_;
  std::optional<Duration> failing_since_;  // until a file is written
  std::optional<Duration> broken_at_;      // the latest failure that is this node's own
  Duration retry_at_{};
  Duration check_at_{};
  Status error_;
  bool surveying_ = false;
  bool checking_ = false;
  bool probed_ = false;
  std::optional<Cargo> returned_;
  uint64_t files_ = 0;
  uint64_t bytes_ = 0;
  uint64_t failed_files_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir
