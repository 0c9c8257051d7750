// Which of several receivers a holder tells of its next item, where each item should leave the
// holder only once. No I/O.
//
// A receiver is told of as much as it has asked for in the last second. So each gets the share that
// it can take, and little waits at one that slows down.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "base/time.h"

namespace weir::transfer {

class Spreader {
 public:
  using Item = uint64_t;
  using Receiver = size_t;

  // Empty if the next item must wait.
  std::optional<Receiver> choose(std::span<const Receiver> receivers, Duration now);
  void begin(Item item, Receiver receiver, uint64_t bytes, Duration now);
  void note_asked(Item item, uint64_t bytes, Duration now);
  // The receiver has this much of it, perhaps from an earlier try.
  void note_had(Item item, uint64_t bytes);
  void end(Item item);
  // Call it when an item is taken from it, or that might go back to it.
  void forget_pace_of(Receiver receiver) { records_[receiver].seconds_per_byte.reset(); }
  // One that has nothing to ask for, and would have all of the item far sooner than its present
  // receiver has the rest.
  std::optional<Receiver> far_quicker(Item item, std::span<const Receiver> receivers,
                                      Duration now) const;

 private:
  struct Errand {
    Receiver receiver = 0;
    uint64_t bytes = 0;
    uint64_t unasked_bytes = 0;
    Duration began{};
  };
  struct Record {
    std::deque<std::pair<Duration, uint64_t>> asked;  // in the last second
    uint64_t asked_bytes = 0;
    std::optional<double> seconds_per_byte;  // of the last item that it asked for whole
  };

  // Those that it has yet to ask for, and all.
  std::pair<uint64_t, uint64_t> bytes_at(Receiver receiver) const;

  std::map<Item, Errand> errands_;
  std::map<Receiver, Record> records_;
};

}  // namespace weir::transfer
