// A plant node's end of all its diodes. Each has a whole Sender, with its own rate, repeats and
// cursors, so that none waits for another and each heals an outage alone. To the plant they look
// like one: the methods are Sender's, except where it says otherwise.
#pragma once

#include "link/send/sender.h"

namespace weir {

class Senders {
 public:
  // No twin may have a shorter tick than `first`, whose tick is the plant's.
  Senders(Runtime& runtime, PlantStore& store, SenderHost& host, const SenderOptions& first,
          const std::vector<SenderOptions>& twins);
  ~Senders();
  void start();
  Task tick();

  // The note may be of fewer diodes, or more. A new one goes on from the place of the first.
  void restore(std::string_view note);
  void lead();
  void follow();

  // Through every diode, since the plant cannot know which of them work.
  Result<Range> resend(std::string_view code, std::optional<double> mbit = {});

  uint32_t outboxes() const { return paths_.size(); }
  uint32_t writable_outboxes() const;
  bool outbox_writable() const { return writable_outboxes() > 0; }
  // Counts are sums. The rest is that of whichever diode does best, so that a dead one holds up no
  // write: it has `stalled` only if all have.
  SenderStats stats() const;
  // In the order of `link.outbox`.
  std::vector<SenderStats> stats_by_path() const;
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  struct Path;

  void new_session();
  void relieve_stalled_paths();
  void keep_sweeps_apart();
  void propose_note();

  Runtime& runtime_;
  SenderHost& host_;
  Duration tick_;
  std::optional<uint64_t> session_;  // a lone sender draws its own
  std::vector<std::unique_ptr<Path>> paths_;
  bool leads_ = false;
};

}  // namespace weir
