// What a lossy one-way link does to files, with no I/O and no clock: the same calls and seed give
// the same files at the same times. The relay and the simulator both drive it.
//
//     take ─▶ waiting ─▶ the wire (caps, loss, damage) ─▶ in transit (delay) ─▶ deliver
//
// Nothing here depends on what becomes of a delivered file.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "relay/faults.h"

namespace weir {

struct DiodeFile {
  std::string name;
  uint64_t size = 0;
  // Called on demand, so that a long queue can lie on disk.
  std::function<SharedBytes()> bytes;

  static DiodeFile of(std::string name, std::string contents);
};

struct DiodeStats {
  uint64_t files_in = 0;  // with those that are then lost
  uint64_t bytes_in = 0;
  uint64_t files_out = 0;  // with duplicates and replays
  uint64_t bytes_out = 0;
  uint64_t files_lost = 0;
  uint64_t files_damaged = 0;
  uint64_t bytes_waiting = 0;
};

class Diode {
 public:
  explicit Diode(const DiodeFaults& faults = {}) : faults_(faults), random_(faults.seed) {}

  const DiodeFaults& faults() const { return faults_; }
  // Caps and delay also apply to the files inside. A new seed restarts the random numbers.
  void set_faults(const DiodeFaults& faults, Duration now);
  void restart_random();

  // False in a stall, and while a cap keeps the wire busy: the file then stays with the sender.
  bool takes() const;
  void take(DiodeFile file, Duration now);
  // A datagram cannot stay with its sender. It is lost in a stall, or if the buffer before a cap is
  // full, and otherwise fares as a file does.
  void take_datagram(DiodeFile datagram, Duration now);
  // Whether a file of this size, taken now, would be held in the queue.
  bool would_queue(uint64_t size) const;

  // Delivers `count` files again, shuffled, whatever the mode. They come from the first few and at
  // least the last 100 that were delivered.
  void replay(size_t count, Duration now);

  // The files that come out up to `now`, in order.
  std::vector<DiodeFile> deliver(Duration now);
  // When `deliver` next has work, unless another call comes first.
  std::optional<Duration> next_event() const;

  const DiodeStats& stats() const { return stats_; }

 private:
  struct Passenger {
    DiodeFile file;
    Duration since{};
    bool doomed = false;      // taken by a blackhole
    uint64_t overtakers = 0;  // of a reordered file: how many more may pass it
  };

  bool has_room_within(Duration wait) const;
  bool overflows(uint64_t size) const;
  Duration crossing_time(uint64_t size) const;
  std::optional<Duration> next_crossing_start() const;
  void cross(Passenger passenger);
  bool drops();
  void damage(DiodeFile& file);
  void send_on(Passenger passenger);
  void release_overtaken(Duration now);
  void remember(const DiodeFile& file);
  bool chance(double share);

  DiodeFaults faults_;
  std::mt19937_64 random_;
  DiodeStats stats_;

  std::deque<Passenger> waiting_;
  Duration wire_free_{};
  std::optional<Duration> last_start_;
  bool in_burst_ = false;
  std::deque<Passenger> overtaken_;
  std::deque<Passenger> in_transit_;
  uint64_t in_transit_bytes_ = 0;

  std::deque<DiodeFile> remembered_;
  uint64_t remembered_bytes_ = 0;
  std::deque<Passenger> replays_;
};

}  // namespace weir
