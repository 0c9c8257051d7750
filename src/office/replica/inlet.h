// Where proved spans enter a replica. Those of the history that it follows go to its store, and all
// others to its pool.
#pragma once

#include "office/lineage/histories.h"
#include "office/replica/incoming_files.h"
#include "office/replica/live_room.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class Inlet {
 public:
  using Done = IncomingFiles::Done;
  enum class Mode : uint8_t {
    open,
    pool_only,  // the chain waits for a ruling
    closed,
  };
  // The references are the replica's own members.
  struct Parts {
    Environment environment;
    OfficeStore& store;
    SealFiles& seal_files;
    Histories& histories;
    transfer::Port& port;
    const PeerProgress& peers;
  };

  // `forked` runs when the store has refused a span as another history's.
  Inlet(Parts parts, const std::string& folder, std::function<void()> forked);

  void set_mode(Mode mode) { mode_ = mode; }
  Mode mode() const { return mode_; }
  void tick();

  Holding holding(const SpanQuestion& question);
  // The same for a door's question, which also tells `has_aside` from `has`.
  Holding answer(const SpanQuestion& question);
  // What does not fit in memory is dropped, for the gateway or a peer to bring again.
  void take_live(const SpanQuestion& of, SharedBytes bytes);
  void take(LivePut put, Done done);
  // No pull asks a peer for the span while this replica is fetching it.
  void take(const NodeName& door, const SpanOffer& offer, Done done);
  // The store's file of that very span, or null.
  std::shared_ptr<const File> file_of(const SpanId& span) const;

  // As sound sealed files, or expired.
  Runs sealed(const Holdings& holdings) const;
  // Whether no span is on its way into the store.
  bool at_rest() const { return offered_.empty(); }
  // When a piece of a sealed span last came, and of one whose rows the store lacked.
  Duration sealed_at() const { return sealed_at_; }
  Duration filled_at() const { return filled_at_; }
  // Whether a gateway has asked about a span that would fill the start of the first gap.
  bool is_gap_offered() const;
  // The store could not take the plant's file that ends here.
  Position refused_through() const { return refused_through_; }
  // Running total of the sealed spans that the store has taken.
  uint64_t installed_bytes() const { return sealed_bytes_; }
  std::vector<Alarm> alarms() const;
  void report(Metrics& metrics) const;

 private:
  struct Route {
    Holding holding{};
    bool to_pool = false;
  };

  Duration now() const { return runtime_.now(); }
  void tell_store_what_comes();
  void note_some_came(const SpanId& span, Holding holding);
  Status note_no_room(const SpanId& span, const Status& error);
  Route route(const SpanQuestion& question);
  bool store_wants(const SpanId& span) const;
  Holding holding_in_store(const SpanId& span) const;
  void take_live(const SpanQuestion& of, SharedBytes bytes, Done done);
  void take_file(SealFiles::By by, const SpanQuestion& of, const std::string& path, Done done);
  Callback<Status> then_pooled(const SpanId& span, Done done);
  Callback<Result<Verdict>> then_stored(const SpanQuestion& of, Done done);
  Result<Holding> note_verdict(const SpanQuestion& of, const Result<Verdict>& verdict);
  Status note_failure(const SpanId& span, const Status& error);

  Runtime& runtime_;
  OfficeStore& store_;
  SealFiles& seal_files_;
  Histories& histories_;
  std::function<void()> forked_;
  IncomingFiles incoming_;
  LiveRoom live_room_;
  Mode mode_ = Mode::closed;

  std::multiset<SpanId> offered_;
  uint64_t offered_live_bytes_ = 0;
  // The pool removes what the store has, or an operator discards. That must not come again.
  std::set<SpanId> pooled_;
  std::map<SpanId, Duration> failed_at_;
  bool expects_some_ = false;  // as the store was last told
  std::set<Range> asked_;      // the lacking ranges that gateways say they have
  // When a span found no room behind a gap, and where it began. Those further on would find none.
  std::optional<std::pair<Duration, Position>> full_;
  Duration sealed_at_ = Duration::min();
  Duration filled_at_ = Duration::min();
  Position refused_through_;

  uint64_t live_bytes_ = 0;
  uint64_t sealed_bytes_ = 0;
  uint64_t adopted_seals_ = 0;
  uint64_t refused_spans_ = 0;
  std::optional<std::pair<Duration, Status>> last_refusal_;
  Lifetime lifetime_;
};

}  // namespace weir::office
