// Both ends of a node's transfers with its peers. Lives on the loop.
#pragma once

#include "transfer/fetcher.h"
#include "transfer/message_carrier.h"

namespace weir::transfer {

class Port {
 public:
  // Pieces go as messages on `channel`, until `use` is called.
  Port(Environment environment, std::string channel)
      : lender_(environment.runtime, [this] { return fetcher_.is_behind(); }),
        messages_(environment, std::move(channel), lender_),
        fetcher_(environment.runtime) {}

  // Call it before the loop runs. `carrier` must outlive the loop's tasks.
  void use(Carrier& carrier) { carrier_ = &carrier; }

  Holder peer(NodeName name) const { return {carrier_, std::move(name)}; }
  Lender& lender() { return lender_; }
  Fetcher& fetcher() { return fetcher_; }

 private:
  Lender lender_;
  MessageCarrier messages_;
  Carrier* carrier_ = &messages_;
  Fetcher fetcher_;
};

}  // namespace weir::transfer
