#include "collect/iec104/session.h"

#include <algorithm>

#include "base/bytes.h"

namespace weir::iec104 {
namespace {

constexpr uint8_t kStartByte = 0x68;
constexpr size_t kControlBytes = 4;
constexpr size_t kFrameBytesMax = 253;
constexpr uint16_t kSupervisory = 0x01;
constexpr uint8_t kStart = 0x07;
constexpr uint8_t kStarted = 0x0B;
constexpr uint8_t kTest = 0x43;
constexpr uint8_t kTested = 0x83;

}  // namespace

void Session::write(uint16_t first, uint16_t second, std::string_view unit) {
  ByteWriter out(output_);
  out.fixed(kStartByte);
  out.fixed(static_cast<uint8_t>(kControlBytes + unit.size()));
  out.fixed(first);
  out.fixed(second);
  out.raw(unit);
}

void Session::start(Duration now) {
  start_asked_at_ = now;
  write(kStart, 0);
}

Status Session::take(std::string_view bytes, Duration now, std::vector<std::string>& units) {
  std::string_view rest = input_ += bytes;
  while (rest.size() >= 2) {
    const size_t size = static_cast<uint8_t>(rest[1]);
    if (rest[0] != kStartByte || size < kControlBytes || size > kFrameBytesMax) {
      return corrupt("what it sends is not IEC 104");
    }
    if (rest.size() < 2 + size) break;
    heard_at_ = now;
    WEIR_TRY(take_frame(rest.substr(2, size), now, units));
    rest.remove_prefix(2 + size);
  }
  input_.erase(0, input_.size() - rest.size());
  return ok();
}

Status Session::take_frame(std::string_view frame, Duration now, std::vector<std::string>& units) {
  ByteReader in(frame);
  const auto first = in.fixed<uint16_t>();
  const auto second = in.fixed<uint16_t>();
  if (first % 4 == 3) return take_function(static_cast<uint8_t>(first));
  if (first % 2 == 0) {
    if (!is_started_ && !start_asked_at_) return corrupt("it sends data on a standby connection");
    if (first != received_) {
      return corrupt("it has sent frame {} where {} was due", first / 2, received_ / 2);
    }
    received_ += 2;
    units.emplace_back(in.rest());
  }
  return take_acknowledgement(second, now);
}

Status Session::take_function(uint8_t function) {
  if (function == kTest) {
    write(kTested, 0);
  } else if (function == kTested) {
    test_asked_at_.reset();
  } else if (function == kStarted && start_asked_at_) {
    start_asked_at_.reset();
    is_started_ = true;
  } else if (function != kStarted) {
    return corrupt("it has sent the function {:#04x}, which is not a controlled station's",
                   function);
  }
  return ok();
}

Status Session::take_acknowledgement(uint16_t number, Duration now) {
  const size_t left = static_cast<uint16_t>(sent_ - number) / 2;
  if (left > unanswered_at_.size()) return corrupt("it has acknowledged a frame that was not sent");
  while (unanswered_at_.size() > left) unanswered_at_.pop_front();
  send_waiting(now);
  return ok();
}

void Session::acknowledge() {
  if (std::exchange(acknowledged_, received_) != received_) write(kSupervisory, acknowledged_);
}

void Session::send(std::string unit, Duration now) {
  WEIR_CHECK(is_started_);
  if (std::ranges::count(waiting_, unit) == 0) waiting_.push_back(std::move(unit));
  send_waiting(now);
}

void Session::send_waiting(Duration now) {
  for (; !waiting_.empty() && unanswered_at_.size() < kUnacknowledgedMax; waiting_.pop_front()) {
    write(sent_, acknowledged_, waiting_.front());
    sent_ += 2;
    unanswered_at_.push_back(now);
  }
}

Status Session::tick(Duration now) {
  const Duration asked_at = std::min({start_asked_at_.value_or(now), test_asked_at_.value_or(now),
                                      unanswered_at_.empty() ? now : unanswered_at_.front()});
  if (now - asked_at > timers_.answer_within) {
    return unavailable("it has not answered for {}", format_duration(timers_.answer_within));
  }
  if (!test_asked_at_ && now - heard_at_ > timers_.test_after) {
    test_asked_at_ = now;
    write(kTest, 0);
  }
  return ok();
}

}  // namespace weir::iec104
