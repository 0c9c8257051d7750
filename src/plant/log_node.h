// A plant's optional fourth node (docs/operate/plant.md#a-log-node). It keeps about the last two
// minutes of the log, and nothing else. On the loop.
#pragma once

#include "consensus/replicated_log.h"
#include "plant/peer_addresses.h"
#include "plant/peer_reports.h"

namespace weir {

class LogNode final : private ReplicatedLog::Application {
 public:
  struct Options {
    std::string folder;
    ReplicatedLog::Options log;                 // its folder is filled in
    std::map<NodeName, std::string> peer_urls;  // of the three others, by this node's config
    uint32_t certificate_end_day = 0;           // as in PlantNodeFacts
  };

  // Blocks on the disk.
  LogNode(Environment environment, const Options& options);
  void start();

  ReplicatedLog& log() { return log_; }

 private:
  // What a restart must know before it hears a leader.
  struct Known {
    uint64_t lineage = 0;
    Registers addresses;
  };

  void apply(const CommittedEntry& entry) override { applied_ = entry.position; }
  void catch_up(LogMark target, const std::vector<NodeName>& peers,
                Callback<Result<LogMark>> done) override;
  Announcement announce(const Tidings& tidings, Duration log_time) override;
  uint64_t lineage(uint64_t first_epoch) const override {
    return known_.lineage != 0 ? known_.lineage : first_epoch;
  }

  bool hear(const NodeName& peer, const NodeReport& report);
  void follow_replacements();
  void keep_house();

  Environment environment_;
  NoteFile<Known> file_;
  Known known_;
  PeerAddresses addresses_;
  PeerReports reports_;
  ReplicatedLog log_;
  uint32_t certificate_end_day_;
  Position applied_;
  Lifetime lifetime_;
};

}  // namespace weir
