// What a sender notes in the log, so that any node can go on
// (docs/internals/formats/diode-file.md). A stale note costs only duplicates.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "link/outbox/resend_limit.h"
#include "link/send/encore_feed.h"
#include "link/send/tail_feed.h"
#include "link/send/window_feed.h"
#include "store/common/range.h"

namespace weir {

// Windows count only time spent sending: log time, less the pauses in which the outbox took
// nothing, nobody led, a backlog was still leaving, or a resend left no room for repeats.
struct SendingClock {
  struct Pause {
    Duration from{};
    Duration to{};
  };
  std::vector<Pause> pauses;  // in order, and few

  void pause(Duration from, Duration to);
  // The log time since which there has been `window` of sending. Earlier pauses are forgotten.
  Duration wind_back(Duration now, Duration window);
  // How much sending there has been between two log times.
  Duration between(Duration from, Duration to) const;
};

struct Cursors {
  Duration noted_at{};      // log time
  Position sent;            // all up to here has left at least once
  Position window_after;    // all up to here has left the window
  Duration slowest_turn{};  // of late, which the window is sized for
  WindowFeed::Cursor window;
  SendingClock clock;
  std::vector<Range> resends;  // passes still to be made, in order
  ResendLimit resend_limit;
  // As in the leader's KeptBudget, for the status of the other nodes.
  Duration catch_up{};
  Duration stated_catch_up{};
  std::optional<TailFeed::Cursor> tail;     // release 0.4.0 has none
  Duration extension{};                     // of the window, in place of a tail
  Position core_after;                      // where the window would begin without that
  std::vector<EncoreFeed::Encore> encores;  // release 0.4.1 has none

  std::string encode() const;
  // Also takes earlier versions, after which the window is a new stream.
  static Result<Cursors> decode(std::string_view bytes);

  // The link needs no span up to here.
  Position needed_after() const;
};

}  // namespace weir
