// Lets old samples in only as fast as the link can carry them beside the live ones. On the loop.
//
// The office shows a history in order, so whatever is saved goes before all later live data. Each
// node sees every span, and so keeps the same account of what the link still has to carry. A
// request of old samples waits its turn until that account is low. Live requests never come here.
#pragma once

#include <deque>
#include <list>

#include "base/timer.h"
#include "link/plan/budget.h"
#include "span/header.h"

namespace weir {

class BulkPace {
 public:
  // Ends a request's turn: `position` is at or after its entry, if it was saved.
  using Finish = Callback<Position>;

  explicit BulkPace(Runtime& runtime) : runtime_(runtime), counted_at_(runtime.now()) {}

  struct Rates {
    double link = 0;  // these two are 0 where they set no limit
    double wan = 0;
    double usual = 0;  // at which the plant's history has grown
  };

  // The bytes of spans that may be made each second. Empty for no limit.
  static std::optional<double> rate_for(const Budget& budget, Rates bytes_per_s);
  void set_rate(std::optional<double> bytes_per_s);
  void note_span(const SpanHeader& header, uint64_t size_bytes);
  // `done` gets `unavailable` if the request's turn has not come by `deadline`. It may run at once.
  void admit(uint64_t rows, Duration deadline, Callback<Result<Finish>> done);

  uint64_t waits() const { return waits_; }

 private:
  struct Waiting {
    uint64_t rows = 0;
    Duration deadline{};
    Callback<Result<Finish>> done;
  };
  // Let in here, and not yet in a span.
  struct Admitted {
    uint64_t rows = 0;
    std::optional<Position> position;
  };

  double bytes_of(uint64_t rows) const;
  void count_time();
  bool is_turn_of(uint64_t rows) const;
  Finish let_in(uint64_t rows);
  void serve();

  Runtime& runtime_;
  std::optional<double> bytes_per_s_;
  double owed_bytes_ = 0;  // to the link
  Duration counted_at_;
  Position encoded_;
  // Fading sums of the spans. Until there are any, a row counts as one that does not compress.
  double recent_bytes_ = 8'000;
  double recent_rows_ = 1'000;
  Duration trickle_at_{};
  std::list<Admitted> admitted_;
  std::deque<Waiting> waiting_;
  uint64_t waits_ = 0;
  Timer timer_{runtime_};
  Lifetime lifetime_;
};

}  // namespace weir
