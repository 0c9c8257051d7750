#pragma once

#include "consensus/revert_detector.h"

namespace weir::office {

// Puts a stamp (consensus/revert_detector.h) on each message. Unlike other transports, it is for
// the loop only.
class StampedTransport final : public Transport {
 public:
  // `may_have_restarted`: the peer's sign may also be due to this process's own start.
  using Reverted = std::function<void(const NodeName& peer, bool may_have_restarted)>;

  // `reverted` runs before the message that shows it is handled.
  StampedTransport(const Runtime& runtime, uint64_t run, Transport& bare, Reverted reverted)
      : bare_(bare), detector_(runtime, run), reverted_(std::move(reverted)) {}

  const NodeName& self() const override { return bare_.self(); }
  void send(const NodeName& to, std::string_view channel, std::string message) override;
  void listen(std::string_view channel, Handler handler) override;
  void locate(const NodeName& peer, const std::string& url) override { bare_.locate(peer, url); }

  // For messages that go another way.
  Stamp stamp_for(const NodeName& peer) const { return detector_.stamp_for(peer); }
  void hear(const NodeName& peer, const Stamp& stamp);

 private:
  Transport& bare_;
  RevertDetector detector_;
  Reverted reverted_;
};

}  // namespace weir::office
