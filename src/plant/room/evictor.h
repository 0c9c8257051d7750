// What a plant node gives up when its disk is full, or a file is beyond repair. On the loop.
#pragma once

#include "link/paths/senders.h"
#include "plant/replica/replica.h"
#include "plant/room/disk_room.h"
#include "plant/time/held_up_clock.h"

namespace weir {

class Evictor {
 public:
  Evictor(Runtime& runtime, Replica& replica, const Senders& sender, DiskRoom& disk_room,
          const Budget& budget)
      : runtime_(runtime),
        replica_(replica),
        sender_(sender),
        disk_room_(disk_room),
        budget_(budget) {}

  // Call it twice a second. `is_sending` if this node's sender is at work.
  void tick(bool is_sending);
  // Call it when this node's role has changed.
  void rest() { held_up_.rest(); }
  // As HeldUpClock::restore.
  void restore_hold_ups(std::string_view note) { held_up_.restore(note); }
  // The office's resend code has asked for this range.
  void note_resend(Range range);

  // The end of a damaged last copy that the office has asked for, if there is one.
  std::optional<Boundary> lost_through() const;
  // Those that the link still needed.
  uint64_t evicted_spans() const { return evicted_spans_; }
  std::optional<Alarm> alarm() const;

 private:
  Duration log_time() const { return replica_.log().log_time(); }
  void time_hold_ups(bool is_sending);
  bool may_be_evicting() const;
  std::vector<SpanPtr> oldest_files(size_t count_max) const;
  void evict(std::span<const SpanPtr> files, std::string_view why);
  void count_evicted();
  std::vector<SpanPtr> files_that_may_go(uint64_t wanted_bytes, Position carried) const;
  bool keeps_more_without_stranded() const;
  uint64_t stranded_bytes_to_drop(uint64_t wanted_bytes, Position carried) const;
  void evict_if_full();
  std::vector<Range> damage_beyond_repair() const;
  void evict_if_beyond_repair();

  Runtime& runtime_;
  Replica& replica_;
  const Senders& sender_;
  DiskRoom& disk_room_;
  const Budget& budget_;
  HeldUpClock held_up_;
  std::optional<Duration> evicted_at_;
  std::deque<Range> evicting_needed_;    // what the link still needs, of the last files to go
  std::optional<Range> evicted_needed_;  // what the link still needed, of all evicted so far
  uint64_t evicted_spans_ = 0;
  std::optional<Position> office_waits_after_;  // by the last resend code
};

}  // namespace weir
