// Answers the pulls of one store. It decides on the loop, and reads and sends on a lane.
#pragma once

#include "store/exchange/exchange_protocol.h"
#include "store/lineage/history.h"
#include "transfer/lender.h"

namespace weir::storage::exchange {

class Server {
 public:
  // Blocks.
  using Reader = std::function<Status(uint64_t offset, char* out, size_t size)>;

  Server(Environment environment, History& history)
      : environment_(environment), history_(history) {}
  Server(const Server&) = delete;

  void serve(const NodeName& from, const Request& request);
  // `not_found` if the item is gone.
  Result<transfer::Opener> lend(size_t era, const Item& item);
  // Call it now and then: frees the ledgers that nobody has asked for lately.
  void sweep();

 private:
  // A ledger may have hundreds of megabytes of names, so it is encoded once for all its pieces.
  struct EncodedLedger {
    Item item;
    SharedBytes bytes;  // null until it is ready
    Duration asked_at{};
  };

  Answer answer_next(size_t era, const Next& next);
  Answer offer_ledger(size_t era);
  Reader reader_of(size_t era, const Item& item);
  void reply(const NodeName& to, const Request& request, Answer answer);

  Environment environment_;
  History& history_;
  std::map<size_t, EncodedLedger> ledgers_;  // by era
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange
