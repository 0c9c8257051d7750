// Takes one chain's packets into its store through the link's receiver, and accounts for what the
// store makes of them.
#pragma once

#include "link/receive/span_receiver.h"
#include "store/office_store.h"

namespace weir::office {

class Installer {
 public:
  // `forked` hears of a span from another history.
  Installer(Environment environment, OfficeStore& store, SpanReceiver::Options options,
            std::function<void(Range)> forked);

  SpanReceiver& receiver() { return receiver_; }
  const SpanReceiver& receiver() const { return receiver_; }

  void tick(const std::optional<Manifest>& newest);
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  void note_outcome(Range range, const Result<Verdict>& verdict);

  Runtime& runtime_;
  OfficeStore& store_;
  std::function<void(Range)> forked_;
  SpanReceiver receiver_;
  uint64_t refused_spans_ = 0;
  std::optional<std::pair<Duration, Status>> last_refusal_;
  uint64_t dropped_bytes_ = 0;
  std::optional<Duration> dropped_at_;
};

}  // namespace weir::office
