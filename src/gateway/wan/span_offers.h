// Offers a gateway's sealed spans to an office, whose nodes then fetch them.
//
// Each span is offered to one node, so it crosses the WAN once. The spans of a backlog are spread
// over the nodes of the two replicas that are furthest on, which fetch the rest from each other. A
// span moves to another node if its own fails, or is far slower. Lives on the loop.
#pragma once

#include <deque>

#include "gateway/wan/office_view.h"
#include "transfer/spreader.h"

namespace weir::gateway {

class SpanOffers {
 public:
  SpanOffers(Environment environment, Line& line, OfficeView& view);

  // As Door::put.
  void put(const std::string& source, SpanProof proof, std::string path,
           Callback<Result<Need>> done);

 private:
  struct Errand {
    SpanProof proof;
    std::string path;
    Callback<Result<Need>> done;

    // These are of its present offer.
    size_t node = 0;
    uint64_t number = 0;
    Duration offered_at{};
    bool was_asked_for = false;
    uint64_t has_bytes = 0;
  };
  // How one node has dealt with one chain.
  struct Record {
    Duration progress_at{};
    Duration failed_at = Duration::min();
    Duration shunned_for{};
    // Of the last span that it has delivered.
    uint64_t last_bytes = 0;
    Duration last_took{};
  };
  struct Chain {
    std::multimap<SpanId, Errand> waiting;
    std::map<uint64_t, Errand> offered;  // by number
    transfer::Spreader spreader;
    std::map<size_t, Record> records;
    Duration delivered_at = Duration::min();
    // Where a part of a span has gone, so that it need not cross again.
    std::map<SpanId, size_t> begun_at;
  };

  Duration now() const { return environment_.runtime.now(); }
  Result<transfer::Opener> lend(const std::string& asker, const std::string& source,
                                const SpanId& span, uint64_t bytes);
  // The best first. With `shunned_too`, all that may be used.
  std::vector<size_t> nodes_for(const std::string& source, bool shunned_too) const;
  void advance(const std::string& source);
  void offer(const std::string& source, Errand errand, size_t node);
  void poll(const std::string& source, const Errand& errand, Duration wait);
  void answered(const std::string& source, uint64_t number, Duration waited,
                const Result<Outcome>& outcome);
  void still_comes(const std::string& source, Errand& errand, Duration waited, uint64_t has_bytes);
  std::optional<size_t> quicker_door(const Chain& chain, const Errand& errand,
                                     const std::vector<size_t>& nodes) const;
  Errand withdraw(Chain& chain, uint64_t number);
  void note_failure(const std::string& source, size_t node);
  void fail_over(const std::string& source, uint64_t number, const Status& why);
  void tick();

  Environment environment_;
  Line& line_;
  OfficeView& view_;
  const uint64_t process_;  // random; tells this gateway from others with its token
  std::shared_ptr<transfer::Lender> lender_;
  std::map<std::string, Chain> chains_;
  uint64_t offers_ = 0;
  bool is_ticking_ = false;
};

}  // namespace weir::gateway
