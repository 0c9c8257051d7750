// How long the diodes' files wait for this node's network, and how much of it that leaves for
// peers.
//
// A file that a diode cannot deliver is lost, while a packet on a peer can wait. TCP would share
// the port equally between them. So once uploads fall behind, this node tells its peers to send
// more slowly: the longer the wait, the less. The wait then settles where the diodes get all that
// they need and the peers get the rest.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "link/format/manifest.h"

namespace weir::office {

class DiodeQueues {
 public:
  // For each genuine file, whose upload ended `now`.
  void note(const std::string& source, const Manifest& manifest, Duration upload_took,
            Duration now);

  // The longest of any diode.
  Duration wait(Duration now) const;
  // The most bytes a second of queued packets that each peer should send here, if there is a limit.
  std::optional<double> room_for_a_peer(Duration now) const;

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
  };

  std::map<std::string, Diode> diodes_;
};

}  // namespace weir::office
