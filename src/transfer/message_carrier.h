// Carries each piece as one message of a Transport, which may lose it. It needs nothing beyond an
// Environment, so it is what simulated nodes use. Lives on the loop.
#pragma once

#include "base/environment.h"
#include "transfer/lender.h"

namespace weir::transfer {

class MessageCarrier final : public Carrier {
 public:
  // Answers the peers' requests from `lender`, which must outlive it. The bytes go on `channel`,
  // and the requests on that name with "-asks".
  MessageCarrier(Environment environment, std::string channel, const Lender& lender);

  void carry(const std::string& holder, const PiecePtr& piece) override;

 private:
  struct Awaited {
    NodeName holder;
    std::weak_ptr<Piece> piece;
    Duration asked_at{};
  };

  void serve(const NodeName& from, const std::string& message);
  void receive(const NodeName& from, std::string message);

  Environment environment_;
  std::string channel_;
  const Lender& lender_;
  std::map<uint64_t, Awaited> awaited_;  // by a random number, so that no restart repeats one
  Lifetime lifetime_;
};

}  // namespace weir::transfer
