#include "plant/replica/offer_channel.h"

#include "base/tagged.h"

namespace weir {
namespace {

// Each message is a vector of offers.
constexpr std::string_view kChannel = "live";
constexpr Duration kGatherFor = SpanMaker::kOfferPatience / 2;
constexpr size_t kGatheredBytesMax = size_t{160} << 10;

}  // namespace

void OfferChannel::listen(std::function<void(Offer)> offered) {
  const auto receive = [offered = std::move(offered)](const NodeName& /*from*/,
                                                      const std::string& message) {
    Result<std::vector<Offer>> offers = tagged::decode<std::vector<Offer>>(message);
    if (!offers.ok()) return;
    for (Offer& offer : *offers) offered(std::move(offer));
  };
  environment_.transport.listen(kChannel, lifetime_.guard(receive));
}

void OfferChannel::send(Offer offer) {
  gathered_bytes_ += offer.span->size();
  gathered_.push_back(std::move(offer));
  if (gathered_bytes_ >= kGatheredBytesMax) return flush();
  if (gathered_.size() == 1) gathering_.set(kGatherFor, [this] { flush(); });
}

void OfferChannel::flush() {
  if (gathered_.empty()) return;
  const std::string message = tagged::encode(std::exchange(gathered_, {}));
  gathered_bytes_ = 0;
  gathering_.cancel();
  for (const NodeName& peer : reports_.peers()) {
    if (reports_.fresh(peer)) environment_.transport.send(peer, kChannel, message);
  }
}

}  // namespace weir
