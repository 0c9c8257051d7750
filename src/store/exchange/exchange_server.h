// Answers the pulls of one store. It decides on the loop, and reads and sends on a lane.
#pragma once

#include "store/exchange/exchange_protocol.h"
#include "store/lineage/history.h"

namespace weir::storage::exchange {

class Server {
 public:
  Server(Environment environment, History& history)
      : environment_(environment), history_(history) {}
  Server(const Server&) = delete;

  void serve(const NodeName& from, const Request& request);
  // Call it now and then: frees the ledgers that nobody has asked for lately.
  void sweep();

 private:
  // A ledger may have hundreds of megabytes of names, so it is encoded once for all its chunks.
  struct EncodedLedger {
    Item item;
    SharedBytes bytes;  // null until it is ready
    Duration asked_at{};
  };
  // Blocks.
  using Reader = absl::AnyInvocable<Status(uint64_t offset, char* out, size_t size)>;

  Answer answer_next(size_t era, const Next& next);
  Answer offer_ledger(size_t era);
  Reader reader_of(size_t era, const Item& item);
  void send_chunk(const NodeName& to, const Request& request, const ChunkOf& chunk);
  void reply(const NodeName& to, const Request& request, Answer answer);

  Environment environment_;
  History& history_;
  std::map<size_t, EncodedLedger> ledgers_;  // by era
  size_t reads_waiting_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange
