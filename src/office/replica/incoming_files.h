// The sealed spans that doors have offered a replica, until it has fetched and stored them.
//
// It fetches the oldest first, from the doors and from each peer that has the span already. A
// replica that lags behind a majority is its chain's third copy, and takes only what other chains
// leave of the network. Each byte is written once, to the file that the store takes by a hard link.
#pragma once

#include <set>

#include "office/door/stock.h"

namespace weir::office {

// Lives on the loop, and may be destroyed at any time.
class IncomingFiles {
 public:
  using Done = Callback<Result<Holding>>;
  struct Hooks {
    // It is fetched for as long as this is `lacks` or `lacks_rows`.
    std::function<Holding(const SpanQuestion& of)> holding;
    std::function<void(const SpanId& span, Holding holding)> some_came;
    // The file is removed after `done`.
    std::function<void(const SpanQuestion& of, const std::string& path, Done done)> take;
    // This node's disk is full. Gives the error for the doors.
    std::function<Status(const SpanId& span, const Status& error)> found_no_room;
  };

  // What is in `folder` is thrown away. `port` and `peers` must outlive it.
  IncomingFiles(Environment environment, transfer::Port& port, const PeerProgress& peers,
                std::string folder, Hooks hooks);

  // `done` gets what the taker says, or `lacks` after SpanOffer::kAnsweredWithin.
  void offer(const NodeName& door, const SpanQuestion& of, Done done);
  void tick();

  // Whether the taker is at work on it.
  bool is_whole(const SpanId& span) const {
    return spans_.contains(span) && spans_.at(span).is_being_taken;
  }
  bool is_empty() const { return spans_.empty(); }
  std::set<Range> ranges() const;
  // Running total.
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  struct Incoming {
    SpanQuestion of;
    std::map<NodeName, Duration> offered_at;  // by door
    std::map<uint64_t, Done> waiting;         // by a number of each offer
    std::shared_ptr<transfer::Sink> sink;
    transfer::Fetcher::Fetch fetch;
    uint64_t seen_bytes = 0;
    std::optional<Duration> unfound_since;  // no holder has had it
    bool is_being_taken = false;
  };

  Duration now() const { return environment_.runtime.now(); }
  std::vector<transfer::Holder> holders_of(const Incoming& incoming) const;
  void fetch(Incoming& incoming);
  void note_progress(Incoming& incoming, Holding holding);
  void fetched(const SpanId& span, const Status& outcome);
  void end(const SpanId& span, const Result<Holding>& outcome);

  Environment environment_;
  transfer::Port& port_;
  const PeerProgress& peers_;
  std::string folder_;
  Hooks hooks_;
  Lane lane_;
  std::map<SpanId, Incoming> spans_;
  transfer::Urgency urgency_ = transfer::Urgency::needed;
  bool is_emptied_ = false;
  uint64_t offers_ = 0;
  uint64_t fetched_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir::office
