#include "office/cluster/stamped_transport.h"

#include "base/tagged.h"

namespace weir::office {

void StampedTransport::send(const NodeName& to, std::string_view channel, std::string message) {
  bare_.send(to, channel, tagged::encode_head(stamp_for(to)).append(message));
}

void StampedTransport::listen(std::string_view channel, Handler handler) {
  bare_.listen(channel,
               [this, handler = std::move(handler)](const NodeName& from, std::string message) {
                 ByteReader in(message);
                 Stamp stamp;
                 tagged::read_head(in, stamp);
                 if (!in.ok()) return;
                 hear(from, stamp);
                 message.erase(0, message.size() - in.rest().size());
                 handler(from, std::move(message));
               });
}

void StampedTransport::hear(const NodeName& peer, const Stamp& stamp) {
  using enum RevertDetector::Verdict;
  const RevertDetector::Verdict verdict = peer == self() ? sound : detector_.hear(peer, stamp);
  if (verdict != sound) reverted_(peer, verdict == reverted_or_restarted);
}

}  // namespace weir::office
