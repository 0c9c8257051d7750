// Decides under which tags a PMU's frame is written, so that it replaces no other.
//
// Two streams may have a PMU of one ID and name. They are two paths from one device if the channels
// that both have measure the same at the same time. Otherwise only the stream that came first is
// written. A later stream's frames wait until that is known.
#pragma once

#include <bitset>
#include <deque>
#include <mutex>

#include "base/time.h"
#include "collect/losses.h"
#include "collect/phasor_frames.h"
#include "collect/used_times.h"

namespace weir::c37118 {

// One for the whole collector. Any thread may use it.
class PmuRegister {
 public:
  uint64_t new_stream() { return ++streams_; }
  void end_stream(uint64_t stream);
  // Appends the block's line, now or with a later one, unless it is a copy or is counted as lost.
  void write(const PmuBlock& block, uint64_t stream, Duration now, std::string& lines);

  Losses losses;

 private:
  enum class Kin : uint8_t { unknown, same, other };
  // How far a path's frames show that it still measures. Only a dead bus gives values that stand
  // still, and those are zero.
  enum class Life : uint8_t { none, dead_bus, live };
  static constexpr size_t kUnranked = SIZE_MAX;

  struct Frame {
    uint64_t time_ns = 0;
    bool is_in_leap_second = false;
    uint64_t hash = 0;
    uint64_t stream = 0;
    bool is_in_error = false;
    bool shows_dead_bus = false;
    bool is_newest = false;                 // of its stream, when it came
    std::vector<Measurement> measurements;  // kept only where another stream may need them
    size_t repeat = 0;
    uint64_t rounding_ns = 0;  // how far another stream's time base may have moved its time

    bool has_time_of(const Frame& other) const;
  };

  // The times of the last frames that differed from those before.
  struct LastChange {
    uint64_t of_waveform_ns = 0;
    uint64_t of_any_value_ns = 0;

    void catch_up(const LastChange& other);
    void cap_at(uint64_t time_ns);
  };

  struct Path {
    Kin kin = Kin::unknown;
    size_t agreements = 0;  // since it last differed
    size_t strayings = 0;   // frames since it last was kin that differed from a changing path's
    uint64_t agreed_hash = 0;
    uint64_t last_hash = 0;
    uint64_t last_waveform = 0;  // its hash
    LastChange last_change;
    bool shows_dead_bus = false;  // in a sound frame
    uint64_t rounding_ns = 0;
    std::bitset<8> changes;   // which of its last frames were sound and had a new waveform
    size_t rank = kUnranked;  // by when it first was the owner with a sound frame
    bool is_proven = false;   // it has once agreed for too long to be another device
    std::optional<uint64_t> newest_ns;
    Duration newest_came_at{};
    // Its last time before its clock leapt ahead of the collector's, and when that came.
    std::optional<std::pair<uint64_t, Duration>> before_leap;
    bool has_just_leapt = false;
    uint64_t leapt_to_ns = 0;
    // The leaps that were taken back have used these times, which are not new when they come.
    std::vector<std::pair<uint64_t, uint64_t>> used_by_leaps;  // each from and to
    uint64_t period_ns = 0;
    uint64_t forgotten_ns = 0;                          // of its last frame that has left `written`
    std::deque<std::pair<Frame, std::string>> waiting;  // with their fields
    std::deque<Frame> dropped;  // the owner's frames of their times may be yet to come

    bool take_back_leap(uint64_t time_ns, Duration now);
    void note_change(const Frame& frame);
  };

  struct Pmu {
    uint64_t owner = 0;
    Duration owner_heard_at{};
    size_t owner_rank = kUnranked;
    size_t sound_owners = 0;
    std::map<uint64_t, Path> paths;  // by stream
    std::deque<Frame> written;
    UsedTimes times;
    uint32_t time_base = 0;  // of its first frame
    bool has_two_time_bases = false;
    bool has_unequal_times = false;  // its paths have given one frame two times
    LastChange last_change;          // on any proven path that showed life

    Life life_of(const Path& path) const;
    void choose_owner(const Frame& frame, bool is_owner_silent);
    void judge(const Frame& known, const Frame& claimant);
    void take_time_of_twin(Frame& frame, std::string& fields);
    bool may_replace_unseen(const Frame& frame) const;
  };

  // The frame's tag `repeat`, or nothing if it is not to be written. Takes from `fields` the values
  // that another path has brought.
  std::optional<size_t> place(Pmu& pmu, Frame frame, std::string& fields, uint64_t period_ns);

  std::atomic<uint64_t> streams_ = 0;
  std::mutex mutex_;
  std::map<std::string, Pmu> pmus_;  // by key
};

}  // namespace weir::c37118
