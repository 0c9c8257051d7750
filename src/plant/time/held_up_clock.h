// Tells when the link has been out for longer than its budget, as far as a plant can see.
//
// The link's window moves only while files leave, so behind a stalled diode it never passes a file.
// This clock runs instead: while a sender is at work, and its outbox takes nothing or has a
// backlog. Neither runs while there is no sender, whatever stopped it.
//
// The leader notes it in a register (docs/internals/formats/plant-notes.md). A lost note makes
// files count as younger.
#pragma once

#include <optional>

#include "link/send/cursors.h"

namespace weir {

inline constexpr const char* kHeldUpRegister = "held-up";

class HeldUpClock {
 public:
  // Takes the newest note: at a start, and whenever one is applied.
  void restore(std::string_view note);

  // Call twice a second while this node's sender is held up, and `rest` otherwise. Now and then it
  // gives a note to put in the log. `allowed` is the longest hold-up that a file must outlast.
  std::optional<std::string> run(Duration log_time, Duration allowed);
  // Until it has run or had a note, as after an upgrade, the caller may tell it of earlier
  // hold-ups, in order.
  bool is_new() const { return own_.at == Duration{}; }
  void add(Duration from, Duration to);
  void rest() { runs_ = false; }

  // Whether a file that ended at `log_time` has been held up for longer than that.
  bool has_given_up(Duration log_time) const { return log_time < noted_.given_up_before; }

 private:
  struct State {
    Duration at{};       // log time
    SendingClock clock;  // paused whenever no sender was held up
    Duration given_up_before{};
  };

  State noted_;
  State own_;
  Duration note_at_{};
  bool runs_ = false;
};

}  // namespace weir
