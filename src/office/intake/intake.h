// Takes any chain's diode files on this node: verifies each, drops by its manifest what the
// replicas already hold, and forwards the rest. Being busy makes it slower, but drops nothing.
#pragma once

#include <variant>

#include "office/intake/deferred_uploads.h"
#include "office/intake/diode_queues.h"
#include "office/intake/forwarder.h"

namespace weir::office {

// A file as uploaded, or as it lies in a folder. Of the second, only what is wanted is read.
using FileBytes = std::variant<SharedBytes, std::shared_ptr<const File>>;

struct Receipt {
  std::optional<Rejection> rejection;  // of the whole file, or of some of its packets
  std::string source;                  // as claimed
  std::string detail;
  // This node has kept what it could, but cannot pass it on. Another should get the file too.
  bool cut_off = false;

  bool damaged() const {
    return rejection == Rejection::corrupt || rejection == Rejection::truncated;
  }
};

class Intake {
 public:
  enum class Pace : uint8_t {
    // The diode does not wait. Live packets leave at once, and sealed ones join the queue.
    live,
    // All packets join the queue, and the file is kept until a replica has taken them. An exported
    // file is always taken this way.
    patient,
  };
  // An error is `io_error` for a file that could not be read, and `unavailable` if this node is out
  // of touch, or no replica was up or had room. The caller may try again. A diode cannot, so its
  // upload has then been deferred.
  using Done = Callback<Result<Receipt>>;
  struct Offer {
    FileBytes file;
    Pace pace = Pace::live;
    bool may_be_unfinished = false;  // so that damage is not counted yet
    // Runs once the next file may come. The sealed packets may not have been checked by then.
    Done accepted = [](const Result<Receipt>&) {};
    // Runs after that, once the file is no longer needed.
    Done finished = [](const Result<Receipt>&) {};
    Duration upload_took{};  // zero if it lay in a folder
    std::string uploader;    // the name of its token; empty for a folder
  };

  Intake(Environment environment, const Roster& roster, Forwarder::Options options);

  // `directory` must stay until the next call.
  void adopt(const Directory& directory);
  void tick();
  void take(Offer offer);

  // By outcome.
  const std::map<std::string, uint64_t>& files() const { return files_; }
  // The sources whose live files have come to this node in the last moments.
  std::set<std::string> landing_sources() const;
  Room room() const { return diodes_.room(); }
  const Forwarder& forwarder() const { return forwarder_; }
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  bool is_cut_off_from(const std::string& source) const;
  bool knows_keys(const SourceRecord& record) const;
  void take_deferred(std::shared_ptr<const File> file, Callback<Result<bool>> done);
  void turn_away(const JobPtr& job, const Status& why);
  void verify(const JobPtr& job);
  void route(const JobPtr& job);
  void route_to_newest(const JobPtr& job);
  void sort_export(const JobPtr& job, bool retired);
  void ask_earlier_eras(const JobPtr& job, std::vector<Packet> packets,
                        Callback<OldExport::Reply> then);
  static Status outcome_of(const OldExport::Reply& reply, const Job& job);
  static Status check_stored(const Job& job);
  void unpack_then(const JobPtr& job, bool bulk, Callback<std::vector<Packet>> then);
  void send_live(const JobPtr& job, const std::vector<Packet>& packets);
  void send_bulk(const JobPtr& job);
  void finish(Job& job, const Status& status);

  Environment environment_;
  const Roster& roster_;
  OwnReplicas* replicas_;
  ParkedFiles::Options deferral_;                    // with the folder of all chains
  std::map<std::string, DeferredUploads> deferred_;  // by source
  Forwarder forwarder_;
  DiodeQueues diodes_;
  const Directory* directory_ = nullptr;
  std::shared_ptr<const Keyring> keyring_;
  uint64_t unqueued_bytes_ = 0;  // of accepted files
  uint64_t bulk_jobs_ = 0;

  std::map<std::string, uint64_t> files_;
  std::map<std::string, Duration> landed_at_;
  uint64_t received_bytes_ = 0;
  uint64_t forwarded_bytes_ = 0;
  std::optional<std::pair<Duration, std::string>> last_stranger_;
  std::optional<std::pair<Duration, std::string>> last_cut_off_;
};

}  // namespace weir::office
