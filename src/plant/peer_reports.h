// What a plant's nodes tell each other twice a second, outside the log.
#pragma once

#include <functional>
#include <map>

#include "base/environment.h"
#include "plant/registers.h"
#include "span/header.h"
#include "store/common/options.h"

namespace weir {

struct NodeReport {
  std::string version;
  std::string url;  // tells a node from the heir of its name
  LogRole role = LogRole::gated;
  Boundary floor;
  Position sealed;
  std::map<Position, uint64_t> overruled_files;  // see SealAgreement
  RetentionReport retention;
  Registers registers;
  bool outbox_writable = false;
  DiskSpace disk;
  bool has_room_for_back_fill = false;
  uint64_t refused_writes = 0;
  uint64_t refused_lines = 0;
  uint64_t evicted_spans = 0;
  std::vector<Alarm> alarms;
};

class PeerReports {
 public:
  static constexpr Duration kFreshFor = 3s;

  static constexpr Duration kInterval = 500ms;

  // `heard` runs for each report that arrives.
  PeerReports(Environment environment, std::vector<NodeName> peers,
              std::function<void(const NodeReport&)> heard);

  const std::vector<NodeName>& peers() const { return peers_; }
  void broadcast(const NodeReport& own);
  // The newest report of `peer`, unless it has been silent for 3 s.
  const NodeReport* fresh(const NodeName& peer) const;
  // A peer that is in step, and has the file that ends at `last`. Null if there is none.
  const NodeName* holder_of_seal(Position last) const;
  // Whether there is none, and a peer has expired or evicted that file.
  bool has_dropped_seal(Position last) const;
  // Whether every peer that runs has had the time to report since this node started.
  bool has_listened() const;
  // Refuses if a node of that name has reported from another URL than `url` in the last 3 s, or if
  // this node has listened for less than that.
  Status check_only_at(const NodeName& peer, const std::string& url) const;
  // How long since `peer` was heard, or since this node started.
  Duration silence(const NodeName& peer) const;

 private:
  struct Heard {
    Duration at{};
    std::optional<NodeReport> report;
    std::map<std::string, Duration> at_by_url;
  };

  Environment environment_;
  std::vector<NodeName> peers_;
  Duration started_at_;
  std::map<NodeName, Heard> heard_;
  Lifetime lifetime_;
};

}  // namespace weir
