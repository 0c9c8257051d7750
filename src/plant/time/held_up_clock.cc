#include "plant/time/held_up_clock.h"

#include "base/log.h"
#include "base/tagged.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr char kNoteVersion = 2;
// A longer step means that this process was not running.
constexpr Duration kStepMax = 2s;
constexpr Duration kNoteIntervalMax = 10s;

}  // namespace

void HeldUpClock::restore(std::string_view note) {
  Result<State> state = note.starts_with(kNoteVersion) ? tagged::decode<State>(note.substr(1))
                        : note.starts_with('\1')       ? wire::decode<State>(note.substr(1))
                                                 : too_new("the hold-ups are of a later version");
  if (!state.ok()) return log::warning("ignoring a note: {}", message_of(state.status()));
  noted_ = *std::move(state);
  if (noted_.at <= own_.at) return;
  own_ = noted_;
  runs_ = false;
}

void HeldUpClock::add(Duration from, Duration to) {
  own_.clock.pause(own_.at, from);
  own_.at = to;
}

std::optional<std::string> HeldUpClock::run(Duration log_time, Duration allowed) {
  if (log_time <= own_.at) return std::nullopt;
  if (!std::exchange(runs_, true) || log_time - own_.at > kStepMax) {
    own_.clock.pause(own_.at, log_time);
  }
  own_.at = log_time;
  if (log_time < note_at_) return std::nullopt;
  note_at_ = log_time + std::min(allowed / 32, kNoteIntervalMax);
  // On a copy, since winding back forgets the pauses that a longer `allowed` would reach.
  own_.given_up_before = SendingClock(own_.clock).wind_back(log_time, allowed);
  return kNoteVersion + tagged::encode(own_);
}

}  // namespace weir
