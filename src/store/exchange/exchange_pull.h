#pragma once

#include "store/exchange/exchange_protocol.h"
#include "store/lineage/history.h"

namespace weir::storage::exchange {

// One pull from one peer: one request at a time, each repeated until it is answered. On the loop.
class Pull {
 public:
  struct Goal {
    NodeName peer;
    std::optional<Position> through;
    bool repair_only = false;   // damaged files, and no gaps
    bool copies_seals = false;  // of the live spans up to `through`
  };

  // `done` is called once, last thing, and may destroy this object.
  Pull(Environment environment, History& history, Goal goal, Callback<Status> done);
  Pull(const Pull&) = delete;

  void start() { ask_next(); }
  void receive(const NodeName& from, Reply reply);
  void finish(const Status& status);

 private:
  SpanIngester& ingester() const { return *history_.ingesters()[era_]; }
  std::vector<Need> needs() const;
  void ask_next();
  void ask(std::variant<Next, More, Suspect> body);
  void send_again(uint64_t id, const std::string& message, Duration give_up_at);
  Callback<Status> then_next();

  void take(Nothing nothing);
  void take(const Failure& failure);
  void take(Break next);
  void take(LedgerFile ledger);
  void take(LiveSpans live);
  void take(Chunk chunk);
  void install(Range range);
  Status status_of(const Result<Verdict>& verdict) const;

  Environment environment_;
  History& history_;
  Goal goal_;
  Callback<Status> done_;
  size_t era_ = 0;
  Position passed_;  // everything that the peer had up to here has been offered
  Position peer_applied_;
  std::optional<uint64_t> awaited_id_;
  std::shared_ptr<std::optional<Draft>> draft_ =
      std::make_shared<std::optional<Draft>>();  // lane's
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange
