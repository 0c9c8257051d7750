// Sends the sealed spans of a range once, oldest first and at a steady rate: a backlog, or one pass
// of a resend or of the tail. They go in blocks of about half a minute. Each block is a stream of
// its own, which is sent plain, and then followed by enough mixes for the losses that the budget
// expects.
#pragma once

#include "link/plan/credit.h"
#include "link/plan/plan.h"
#include "link/send/slicer.h"
#include "store/store.h"

namespace weir {

class Pass {
 public:
  // A pass with a small share of the link would make files uneven with large slices.
  enum class Slices : uint8_t { large, small };

  // The spans that end in `range`.
  Pass(const Store& store, const Plan& plan, Range range, Slices slices = Slices::large)
      : store_(store), plan_(plan), range_(range), slices_(slices), sent_(range.after) {}

  void extend_to(Position last) { range_.last = last; }
  // Gives up the blocks that are under way.
  void go_on_after(Position position);
  bool is_between_blocks() const { return !flying_ && !mending_; }
  bool holds_any_before(Position position) const;
  // Whether most bytes of a block that is under way lie before `position`.
  bool is_mostly_before(Position position) const;
  Range range() const { return range_; }
  // About what the whole range takes on the link.
  double bytes() const;
  void set_rate(double bytes_per_s) { bytes_per_s_ = bytes_per_s; }
  void earn(Duration elapsed) { credit_.earn(bytes_per_s_, elapsed, plan_.arrears_max()); }

  // How far it is behind its rate, in seconds; not positive if it may not send.
  double owed_s() const { return bytes_per_s_ > 0 ? credit_.bytes() / bytes_per_s_ : 0; }
  // Empty if there is nothing to send, which forfeits the credit.
  std::optional<SliceOrder> next(bool may_mix);

  // All up to here has left.
  Position sent() const { return sent_; }
  bool finished() const { return !mending_ && next_spans(1).empty(); }

 private:
  struct Block {
    std::shared_ptr<const Stream> stream;
    StreamColumn first;
    uint64_t offset = 0;  // of the next plain slice
    uint64_t mixes = 0;
    uint64_t mixes_sent = 0;
    std::shared_ptr<MixStock> stock = std::make_shared<MixStock>();
  };

  std::vector<SpanPtr> next_spans(size_t count_max) const;
  void begin_block();
  std::optional<SliceOrder> next_plain();
  SliceOrder next_mix();

  const Store& store_;
  const Plan& plan_;
  Range range_;
  Slices slices_;
  Position sent_;
  double bytes_per_s_ = 0;
  Credit credit_;
  std::optional<Block> flying_;
  std::optional<Block> mending_;  // the one before, while it has mixes to send
};

}  // namespace weir
