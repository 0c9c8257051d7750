// The frames, windows and timers of one connection of IEC 60870-5-104, at the controlling station.
// It does no I/O. After any error the connection must be closed.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace weir::iec104 {

// The standard's defaults. Its t2 and w never run out, since frames are acknowledged once synced.
struct Timers {
  Duration answer_within = 15s;  // t1
  Duration test_after = 20s;     // t3
};

class Session {
 public:
  static constexpr size_t kUnacknowledgedMax = 12;  // k

  // Times are on a steady clock.
  Session(Timers timers, Duration now) : timers_(timers), heard_at_(now) {}

  // Asks for data. Until then, it only keeps the connection alive.
  void start(Duration now);
  bool is_started() const { return is_started_; }

  // Adds the data units that have come whole, also those before an error.
  Status take(std::string_view bytes, Duration now, std::vector<std::string>& units);
  // Tells the device that all the units so far are safe, so it may forget them.
  void acknowledge();
  // Once it is started. A unit that is waiting already is not added again.
  void send(std::string unit, Duration now);
  Status tick(Duration now);

  std::string take_output() { return std::exchange(output_, {}); }

 private:
  Status take_frame(std::string_view frame, Duration now, std::vector<std::string>& units);
  Status take_function(uint8_t function);
  Status take_acknowledgement(uint16_t number, Duration now);
  void send_waiting(Duration now);
  void write(uint16_t first, uint16_t second, std::string_view unit = {});

  const Timers timers_;
  std::string input_;
  std::string output_;
  bool is_started_ = false;
  Duration heard_at_;
  std::optional<Duration> start_asked_at_;
  std::optional<Duration> test_asked_at_;
  // These count modulo 2^15, and are kept doubled as on the wire.
  uint16_t received_ = 0;
  uint16_t acknowledged_ = 0;
  uint16_t sent_ = 0;
  std::deque<Duration> unanswered_at_;
  std::deque<std::string> waiting_;
};

}  // namespace weir::iec104
