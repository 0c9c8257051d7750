// Turns the packets of the histories that a replica does not follow into spans, and gives them all
// to a sink. Their positions mean other spans than the chain's own, so each epoch has its own
// Solver.
//
// Lives on the loop, and may be destroyed at any time. The sink must outlive it.
#pragma once

#include "link/receive/span_receiver.h"

namespace weir {

class SideReceiver {
 public:
  // What is in `folder` is thrown away: each finished span has gone to the sink.
  SideReceiver(Environment environment, SpanSink& sink, std::string folder,
               uint64_t spool_bytes_max);

  // As SpanReceiver's. `epoch` is the sender's newest.
  void take(uint64_t epoch, PacketRun packets, Callback<Status> done);
  void take_live(const std::vector<Packet>& packets);
  // Frees the disk and the memory once no packet has come for a while.
  void tick();
  // The same at once, so that the sink is given the same spans again.
  void start_over();

 private:
  struct Worker;

  Runtime& runtime_;
  SpanSink& sink_;
  Lane lane_;
  std::shared_ptr<Worker> worker_;
  LiveAssembler live_;
  std::optional<Duration> used_at_;
  Lifetime lifetime_;
};

}  // namespace weir
