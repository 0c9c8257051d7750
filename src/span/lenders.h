// The writer's side of borrowing (timing.h): finds an earlier block whose clock a block can use.
//
// The fields of a device have neighbouring ids, so the only candidates are the clocks that the long
// series before this one used.
#pragma once

#include <deque>
#include <memory>

#include "span/block.h"

namespace weir::codec {

// For each block of a long series: `plan`, then `note`.
class Lenders {
 public:
  explicit Lenders(const TickTable& table) : table_(table) {}

  // The slice holds the series' next rows. If it `may_end_sooner`, that is where the lender's
  // clock does. The result is valid until the next call.
  Loan plan(Slice& slice, bool may_end_sooner);
  void note(Slice slice, const BlockInfo& block, std::string_view bytes);

 private:
  struct Lender {
    LenderPlace place;
    size_t depth = 1;
    size_t time_bytes = 0;  // what its clock took to store
    size_t tick_bytes = 0;
    Clock clock;
  };
  using LenderPtr = std::shared_ptr<const Lender>;

  void find_candidate(Slice slice);
  Borrowed choose(Moments rows);
  void keep(LenderPtr lender);

  const TickTable& table_;
  int64_t series_ = -1;
  std::deque<LenderPtr> offered_;  // by the series before, in order of time
  std::deque<LenderPtr> used_;     // by this series so far
  size_t used_moments_ = 0;
  LenderPtr candidate_;  // for the block being written; may be null
  Borrowed borrowed_ = Borrowed::nothing;
  Clock extras_;
  Clock extended_;
};

}  // namespace weir::codec
