// Lets the statements that wait for a source share one pin of it.
//
// A pin serves only those that were waiting before it began, so each gets what a pin of its own
// could have given. One that comes during a pin waits for the next.
#pragma once

#include <atomic>

#include "query/sources.h"

namespace weir {

// On the loop.
class SharedPins {
 public:
  explicit SharedPins(Sources& sources) : sources_(sources) {}

  Sources& sources() const { return sources_; }
  void pin(const std::string& source, Callback<Result<PinnedSource>> done);
  // As Sources::hurry_pin. Nobody waits any longer for an earlier pin to end.
  void hurry(const std::string& source);
  // The same for a statement that pins many sources. It still waits for a pin that hurrying has
  // begun, or such statements would swamp a slow loop with reads.
  void hurry_among_many(const std::string& source);
  // From any thread: how much later than usual to hurry. Where all pins are slow, as on a node that
  // is overloaded, hurrying each would only add to the load.
  Duration slack() const;

 private:
  using Waiters = std::vector<Callback<Result<PinnedSource>>>;
  struct Queue {
    uint64_t round = 0;  // the last to begin
    bool began_in_a_hurry = false;
    Waiters waiting;
  };

  void begin_round(const std::string& source, Queue& queue, bool in_a_hurry = false);
  void end_round(const std::string& source, uint64_t round);

  Sources& sources_;
  std::atomic<Duration> usual_length_{};  // of a round
  uint64_t rounds_ = 0;
  std::map<std::string, Queue> queues_;  // of the sources that are being pinned
};

}  // namespace weir
