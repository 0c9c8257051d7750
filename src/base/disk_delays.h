// How long a node's data disk takes over the work that it is really given.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/alarm.h"
#include "base/time.h"

namespace weir {

// Times one kind of work. Any thread may use it, and none ever waits for another.
class DelayMeter {
 public:
  struct Reading {
    uint64_t done = 0;
    uint64_t slow = 0;  // of those
    Duration oldest_under_way{};
  };

  // One piece of work, for as long as this lives. A null meter times nothing. Work that is not
  // `counted` shows only while it is under way.
  class Timed {
   public:
    explicit Timed(DelayMeter* meter, bool counted = true);
    Timed(const Timed&) = delete;
    ~Timed();

   private:
    DelayMeter* meter_;
    bool counted_;
    Duration began_{};
    std::atomic<Duration>* slot_ = nullptr;
  };

  explicit DelayMeter(Duration slow_from) : slow_from_(slow_from) {}
  Reading read() const;

 private:
  static constexpr size_t kSlots = 64;  // more work than this at once is counted only as it ends

  Duration slow_from_;
  std::atomic<uint64_t> done_ = 0;
  std::atomic<uint64_t> slow_ = 0;
  std::array<std::atomic<Duration>, kSlots> under_way_{};  // when each began, or zero
};

struct DiskDelays {
  DelayMeter::Reading reads;
  DelayMeter::Reading syncs;
};

// What posix_file_system times. A process has one.
struct DataDisk {
  std::string folder;  // set once, before any thread starts; empty for none
  // Several seeks of a busy spinning disk.
  DelayMeter reads{80ms};
  DelayMeter syncs{200ms};

  bool holds(const std::string& path) const { return !folder.empty() && path.starts_with(folder); }
};
DataDisk& data_disk();
DiskDelays data_disk_delays();

// Says whether work should go elsewhere, and raises an alarm once that has lasted.
class DiskJudge {
 public:
  // Call it at least twice a second.
  void tick(Duration now, const DiskDelays& delays);

  bool is_slow() const { return slow_since_.has_value(); }
  // Whether a read has been under way for seconds.
  bool reads_hang() const;
  std::optional<Alarm> alarm(std::string_view node) const;

 private:
  DiskDelays last_;
  DiskDelays counted_;  // at `counted_at_`
  Duration counted_at_{};
  std::string_view trouble_;
  Duration troubled_at_{};
  std::optional<Duration> slow_since_;
};

}  // namespace weir
