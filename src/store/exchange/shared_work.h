// Has the replicas of a chain make each compacted file, and each rollup, only once. On the loop.
//
// They stand in a line, which all work out alike. A replica waits for the nearest one ahead of it
// that answers, and copies that one's file. So the first that is up does the work, and each file
// passes down the line. A replica that waits for nobody first looks whether any peer has the file.
#pragma once

#include "store/exchange/exchange_pull.h"

namespace weir::storage::exchange {

// One for each chain and kind of file.
class SharedWork {
 public:
  using StartPull = std::function<void(Pull::Goal, Callback<Status>)>;

  SharedWork(const StoreContext& context, StartPull start_pull)
      : context_(context), runtime_(context.runtime), start_pull_(std::move(start_pull)) {}
  SharedWork(const SharedWork&) = delete;
  // A call in progress ends with `unavailable`.
  ~SharedWork();

  void line_up(const NodeName& self, std::vector<NodeName> peers);
  bool is_first() const { return ahead_ == 0; }

  // One call at a time. It ends with `not_found` if the caller should wait and ask again, and with
  // any other error if no copy is to be expected. Unless the caller `would_make` the file now, it
  // waits for nobody.
  void copy(Pull::Goal goal, bool would_make, Callback<Status> done);

 private:
  struct Round {
    Pull::Goal goal;
    std::vector<NodeName> peers;  // in the order of asking
    size_t awaited = 0;           // so many of the first are worth waiting for
    size_t asked = 0;
  };

  Duration now() const { return runtime_.now(); }
  bool is_patient();
  void ask_next();
  void take(const NodeName& peer, const Status& copied);
  void finish(const Status& status);

  const StoreContext& context_;
  Runtime& runtime_;
  StartPull start_pull_;
  std::vector<NodeName> peers_;  // those ahead, nearest first, and then those behind
  size_t ahead_ = 0;
  Round round_;
  Callback<Status> done_;
  std::map<NodeName, Duration> left_alone_until_;
  std::optional<Duration> waiting_since_;
  Duration waited_at_ = Duration::min();
  Duration impatient_until_ = Duration::min();
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange
