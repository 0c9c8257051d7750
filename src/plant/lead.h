// What a plant node does while it leads, and when it leaves that to a peer. On the loop.
#pragma once

#include "base/metronome.h"
#include "link/paths/senders.h"
#include "plant/interim/interims.h"
#include "plant/replica/write_rhythm.h"
#include "plant/room/dropped_rows.h"

namespace weir {

class Lead {
 public:
  enum class State : uint8_t {
    gated,
    following,  // or standing, or stopped
    settling,   // it leads and closes ticks, but its log lacks writes that were held
    opening,    // it leads and closes ticks, but its store has yet to learn of its epoch
    sending,
  };

  Lead(Runtime& runtime, Replica& replica, Senders& sender, const Interims& interims,
       Duration tick);

  State state() const { return state_; }
  // Whether this node has known a leader in the last few seconds, and keeps no data back itself.
  bool has_quorum() const;

  void role_changed(LogRole role);
  void write_came();
  // Call it twice a second.
  void keep_house();
  // As SenderHost::hand_over.
  void hand_over_for_outbox();
  // Call it after each chance of an eviction.
  void yield_if_evicted();

 private:
  bool leads() const { return state_ >= State::settling; }
  void begin_sending();
  void begin_ticks();
  void tick();

  Runtime& runtime_;
  Replica& replica_;
  Senders& sender_;
  const Interims& interims_;
  Duration tick_;
  State state_ = State::gated;
  WriteRhythm rhythm_;
  Duration leader_known_at_;
  Duration kept_most_at_;  // when no peer last kept more
  Duration yield_at_ = Duration::min();
  std::optional<Metronome> ticks_;  // while it leads
  Lifetime leadership_;
};

}  // namespace weir
