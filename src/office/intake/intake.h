// Takes any chain's diode files on this node: verifies each, drops by its manifest what the
// replicas already hold, and forwards the rest.
#pragma once

#include <variant>

#include "base/metrics.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"
#include "office/intake/forwarder.h"

namespace weir::office {

// A file as uploaded, or as it lies in a folder. Of the second, only what is wanted is read.
using FileBytes = std::variant<SharedBytes, std::shared_ptr<const File>>;

// Reads as much of `file` as `read_head` needs, or as there is.
Result<std::string> read_start(const File& file);

struct Receipt {
  std::optional<Rejection> rejection;  // of the whole file, or of some of its packets
  std::string source;                  // as claimed
  std::string detail;
};

class Intake {
 public:
  enum class Pace : uint8_t {
    // The diode does not wait. Live packets leave at once, and `done` runs then. Bulk packets are
    // dropped if too many are waiting.
    live,
    // All packets go as bulk, and `done` runs once a replica has taken them. If none has, it gets
    // `unavailable`, and the caller may try again. An exported file is always taken this way.
    patient,
  };

  Intake(Environment environment, Calls& bulk_calls, const Roster& roster);

  // `directory` must stay until the next call.
  void adopt(const Directory& directory);
  // A file that could not be read is `unavailable` too, and is not counted.
  // At the live pace, `live_sent` runs in the place of `done`, if given. `done` then waits until
  // the bulk packets have been read.
  void take(FileBytes file, Pace pace, Callback<Result<Receipt>> done, Task live_sent = {});

  // By outcome.
  const std::map<std::string, uint64_t>& files() const { return files_; }
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  void route(const JobPtr& job);
  void unpack_then(const JobPtr& job, bool bulk, Callback<std::vector<Packet>> then);
  void send_live(const JobPtr& job, const std::vector<Packet>& packets);
  void send_bulk(const JobPtr& job, const std::vector<Packet>& packets);
  void count(const Job& job);

  Environment environment_;
  const Roster& roster_;
  Forwarder forwarder_;
  const Directory* directory_ = nullptr;
  std::shared_ptr<const Keyring> keyring_;
  uint64_t unpacking_bytes_ = 0;
  uint64_t bulk_jobs_ = 0;

  std::map<std::string, uint64_t> files_;
  uint64_t received_bytes_ = 0;
  uint64_t forwarded_bytes_ = 0;
  uint64_t skipped_bytes_ = 0;
  std::optional<std::pair<Duration, std::string>> last_stranger_;
};

}  // namespace weir::office
