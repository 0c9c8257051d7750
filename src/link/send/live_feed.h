// Sends live spans: each at once, then as echoes in a few later files, which heals a burst, and
// then in the hiccup carousel until a sealed span has taken over.
#pragma once

#include <deque>

#include "link/format/cut_span.h"
#include "link/plan/credit.h"
#include "link/plan/shares.h"

namespace weir {

// What is left of a file that is being filled.
class FileRoom {
 public:
  explicit FileRoom(uint64_t bytes) : bytes_(bytes) {}

  // Takes the room for a packet, if there is any. An empty file takes a packet of any size.
  bool take(uint64_t cost_bytes, size_t terms = 1) {
    if ((cost_bytes > bytes_ && terms_ > 0) || terms_ + terms > kTermsInFileMax) return false;
    bytes_ -= std::min(cost_bytes, bytes_);
    terms_ += terms;
    return true;
  }

 private:
  // Their labels take half of the largest head at most.
  static constexpr size_t kTermsInFileMax = kHeadBytesMax / 2 / kLabelBytes;

  uint64_t bytes_;
  size_t terms_ = 0;
};

// What the link may still carry.
struct LinkCredit {
  Credit rate;       // `link.mbit`, or a resend's limit, which binds every byte
  Credit allowance;  // what the diode is found to take, which binds repeats

  void spend(uint64_t bytes) {
    rate.spend(bytes);
    allowance.spend(bytes);
  }
  bool any() const { return rate.any() && allowance.any(); }
};

class LiveFeed {
 public:
  explicit LiveFeed(const Plan& plan) : plan_(plan) {}

  // In order of position. One that was `sent` before only joins the carousel.
  void add(SpanPtr span, bool sent);
  // Lets go of the spans whose sealed span has `flown`, and of more up to `sealed` if memory should
  // not hold them.
  void expire(Position flown, Position sealed);
  // Lets go of the spans that have never left, since a backlog carries them.
  void drop_unsent() {
    unsent_.clear();
    unsent_bytes_ = 0;
  }

  void earn(const Shares& shares, Duration elapsed);
  // The packets for the next file. Only first sendings may overdraw the allowance.
  std::vector<ShardOrder> fill(FileRoom& room, LinkCredit& link);

  // Where the oldest span begins that has not been in a file yet.
  std::optional<Position> unsent_after() const;
  uint64_t unsent_bytes() const { return unsent_bytes_; }
  uint64_t carousel_bytes() const { return carousel_bytes_; }

 private:
  struct Echoed {
    ShardOrder order;
    bool is_due = false;  // its first echo, though the plan may since have given up the early ones
    bool has_echo = false;
  };

  // `send` says whether there was room.
  void echo(const std::function<bool(const ShardOrder&)>& send);

  const Plan& plan_;
  std::deque<ShardOrder> unsent_;
  std::deque<std::vector<Echoed>> earlier_files_;  // their first sendings, newest first
  std::deque<ShardOrder> carousel_;
  size_t cursor_ = 0;
  size_t echoes_ = plan_.echoes;
  uint64_t unsent_bytes_ = 0;
  uint64_t carousel_bytes_ = 0;
  Credit echo_credit_;
  Credit carousel_credit_;
};

}  // namespace weir
