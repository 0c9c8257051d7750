// How long the diodes' files wait for this node's network, and how much of it that leaves for
// peers.
//
// A file that a diode cannot deliver is lost, while a packet on a peer can wait. TCP would share
// the port equally between them. So once uploads fall behind, this node tells its peers to send
// more slowly: the longer the wait, the less. The wait then settles where the diodes get all that
// they need and the peers get the rest.
//
// A diode may also be slow for a reason of its own. If it gains nothing while the peers all but
// stand still, it is left out of account for a while, and for longer each time.
#pragma once

#include <deque>
#include <map>

#include "link/format/manifest.h"
#include "office/cluster/report.h"

namespace weir::office {

class DiodeQueues {
 public:
  // For each genuine file, whose upload ended `now`.
  void note(const std::string& source, const Manifest& manifest, Duration upload_took,
            Duration now);

  // Ten times a second.
  void tick(Duration now);

  // The longest of any diode.
  Duration wait() const { return wait_; }
  Room room() const { return room_; }

 private:
  struct Upload {
    Duration ended_at{};
    Duration took{};
    Duration waited{};
  };
  struct Diode {
    uint64_t session = 0;
    // The least time from the plant's log clock to the start of an upload, as of the last one.
    Duration least_delay{};
    std::deque<Upload> recent;
    // When the peers began to stand still for it, and its wait then.
    std::optional<std::pair<Duration, Duration>> trial;
    Duration ignored_until{};
    Duration ignored_for{};

    Duration wait(Duration now) const;
    bool is_helped(Duration wait, Duration now);
  };

  std::map<std::string, Diode> diodes_;
  Duration wait_{};
  Room room_;
  Duration short_until_{};
};

}  // namespace weir::office
