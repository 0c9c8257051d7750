#pragma once

#include "store/exchange/download.h"
#include "store/exchange/thinning.h"
#include "store/lineage/history.h"
#include "transfer/port.h"

namespace weir::storage::exchange {

// One pull from one peer: asks what comes next, takes that, and asks again. On the loop.
class Pull {
 public:
  struct Goal {
    NodeName peer;
    std::optional<Position> through;
    bool repair_only = false;   // damaged files, and no gaps
    bool copies_seals = false;  // of the live spans up to `through`
    // If set, only the peer's file of just this range is taken, in place of the files there.
    std::optional<Range> compacted;
    // If any, only the peer's rollups of these names are taken.
    std::vector<std::string> rollups;
    size_t era = 0;                 // to begin with
    bool surveys = false;           // also takes the files that the peer has thinned more
    std::vector<NodeName> helpers;  // are asked for the same files too
    transfer::Urgency urgency{};

    // Such a pull ends after one listing, or with `not_found`.
    bool is_shared_work() const { return compacted || !rollups.empty(); }
  };
  // Both must outlive the pull.
  struct Ways {
    transfer::Port& port;
    transfer::Carrier& old_chunks;
  };

  // `done` is called once, last thing, and may destroy this object.
  Pull(Environment environment, History& history, Ways ways, Goal goal, Callback<Status> done);
  Pull(const Pull&) = delete;

  void start() { ask_next(); }
  void receive(const NodeName& from, Reply reply);
  void set_urgency(transfer::Urgency urgency);
  void finish(const Status& status);

 private:
  SpanIngester& ingester() const { return *history_.ingesters()[era_]; }
  std::vector<Need> needs() const;
  void ask_next();
  void send_again(uint64_t id, const std::string& message, Duration give_up_at);
  Callback<Status> then_next();

  void take(Nothing nothing);
  void take(Later later);
  void take(Gone gone);
  void take(const Failure& failure);
  void take(Break next);
  void take(LiveSpans live);
  void take(Listing listing);
  bool is_asked_for(const RowsLeft& stale) const;
  void fetch_again(const RowsLeft& stale);
  void remove_outdated();
  std::vector<transfer::Holder> holders() const;
  bool wants(const Item& item) const;
  void install(const Item& item, Fetched fetched, Callback<Status> done);
  void install_rollup(const Item& item, Draft draft, Callback<Status> done);
  void report_damage(const Item& item);
  // `refused` only if the two have applied different histories.
  Status status_of(const Result<Verdict>& verdict, Position last) const;

  Environment environment_;
  History& history_;
  Ways ways_;
  Goal goal_;
  Callback<Status> done_;
  size_t era_ = 0;
  Position passed_;  // everything that the peer had up to here has been offered
  Position peer_applied_;
  bool peer_lends_ = false;
  std::pair<uint64_t, Position> fetched_again_;  // the era and end of the last such files
  std::optional<Stored> outdated_;               // the one, if smaller files may replace it
  std::optional<uint64_t> awaited_id_;
  std::unique_ptr<Download> download_;
  bool lacked_room_ = false;  // for a file behind a gap
  Lifetime lifetime_;
};

}  // namespace weir::storage::exchange
