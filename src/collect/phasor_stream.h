// Works out which configuration each data frame of one stream was sent under.
//
// A data frame does not say. By the edition of 2011 a PMU raises a flag for the minute before a
// change, and by that of 2005 for the minute after it. So frames are held whenever a change may
// have come, until the configuration has been heard again. If it is the same, all are decoded. If
// not, only those that are known to lie before the change, or after it.
#pragma once

#include <deque>
#include <functional>

#include "base/time.h"
#include "collect/losses.h"
#include "collect/phasor_frames.h"

namespace weir::c37118 {

class PhasorStream {
 public:
  using Sink = std::function<void(const PmuBlock&)>;

  explicit PhasorStream(Losses& losses) : losses_(losses) {}
  PhasorStream(const PhasorStream&) = delete;
  ~PhasorStream() { losses_.add(Loss::undecoded_frames, held_.size()); }

  // `now` is on a steady clock.
  void take_data(PhasorFrame frame, Duration now, const Sink& sink);
  void take_configuration(StreamLayout heard, Duration now, const Sink& sink);
  void drop_oldest_frame();
  // Anything may have changed before the next frame.
  void interrupt();
  // A configuration has come that cannot be read.
  void doubt() { is_doubted_ = true; }

  bool needs_configuration() const {
    return !layout_ || is_interrupted_ || is_doubted_ || !held_.empty();
  }
  bool has_had_configuration() const { return layout_ || coming_; }
  size_t held_bytes() const { return held_bytes_; }
  Duration period() const { return Duration(layout_ ? layout_->period_ns : 0); }

 private:
  struct Held {
    PhasorFrame frame;
    Duration came_at{};
    bool follows_interruption = false;
  };

  // Of one PMU, as of the last frame that is not held.
  struct Watch {
    std::optional<bool> is_flagged;
    uint32_t flagged_in_second = 0;
    // Its configuration is the same as before the flag rose, so the change is yet to come.
    bool gives_notice = false;
    Duration heard_at{};
    uint64_t last_ns = 0;  // the time of its last frame, while it is flagged
  };

  // Of one PMU's held frames: those before `old_end` are of the former configuration, and those
  // from `new_begin` on of the one just heard.
  struct Sides {
    size_t old_end = 0;
    size_t new_begin = 0;
  };

  struct Heard {
    StreamLayout layout;
    Duration at{};
    const PhasorFrame* next = nullptr;  // the data frame that followed it
  };

  static Duration unheard_max(const StreamLayout& layout);
  bool is_certain(const Held& data) const;
  void adopt(Heard heard, const Sink& sink);
  Sides sides_of(std::optional<size_t> former, const Heard& heard, std::optional<size_t> pmu) const;
  size_t end_of_old(size_t pmu, const Heard& heard) const;
  size_t begin_of_lasting_flag(const Heard& heard, size_t pmu) const;
  size_t begin_of_new(std::optional<size_t> former, const Heard& heard, size_t pmu) const;
  Watch watch_after(std::optional<size_t> former, const Heard& heard, size_t pmu) const;

  Losses& losses_;
  std::optional<StreamLayout> layout_;
  // A new one waits for the next frame, whose flag shows whether the change came only just now.
  std::optional<Heard> coming_;
  std::vector<Watch> watches_;  // as the layout's PMUs
  std::deque<Held> held_;
  size_t held_bytes_ = 0;
  bool is_interrupted_ = false;
  bool is_doubted_ = false;
  std::optional<FrameTime> changed_at_;  // of the first frame that is known to be of the layout
};

}  // namespace weir::c37118
