// When a block's rows were measured and written: its columns of times, ticks and sharing.
//
// Runs that are fields of one device share a clock (clock.h), and then the times and ticks hold the
// clocks rather than the runs. A long series fills blocks by itself, so its block may instead
// *borrow* the clock of an earlier one, its *lender*, and store only the moments that this lacks.
#pragma once

#include <array>

#include "span/clock.h"
#include "span/columns.h"
#include "span/layout.h"

namespace weir::codec {

// A lender may itself borrow. This bounds the blocks that one more block's reader must fetch.
inline constexpr size_t kLenderDepthMax = 3;

// A block's strings.
struct BlockParts {
  std::string_view runs;
  std::string_view times;
  std::string_view values;
  std::string_view ticks;
  std::string_view sharing;  // the rest; empty if nothing is shared

  bool split(std::string_view bytes);
  void join(std::string& out) const;
};

// What a reader needs of a lender's entry in the index.
struct LenderPlace {
  Extent extent;
  uint64_t row_count = 0;
  int64_t min_time_ns = 0;

  bool operator==(const LenderPlace&) const = default;
};

enum class Borrowed : uint8_t {
  nothing,
  ticks,  // exactly the lender's; the times cost too little to be worth a second read
  clock,
};

// What a block of one run borrows.
struct Loan {
  Borrowed what = Borrowed::nothing;
  LenderPlace lender;
  Moments extras;  // what the lender's clock lacks
  Moments clock;   // both together
};

struct TimingColumns {
  std::string times;
  std::string ticks;
  std::string sharing;
};

// Replaces `out`.
void encode_timing(Runs runs, int64_t least_ns, Moments rows, const TickTable& table,
                   const Loan& loan, TimingColumns& out);

// Decodes the timing of one span's blocks, and remembers the last few lenders' clocks.
class TimingDecoder {
 public:
  explicit TimingDecoder(const Span& span) : span_(span) {}

  // Fills in the runs that are not skipped. `table` is null, and `ticks` empty, if only the times
  // are wanted; otherwise no run is skipped.
  Status decode(Runs runs, const BlockParts& parts, int64_t least_ns, const TickTable* table,
                std::span<int64_t> times_ns, std::span<Position> ticks);

 private:
  struct Remembered {
    LenderPlace place;
    size_t depth = 0;  // 1 if it borrows nothing; 0 if this entry is unused
    Clock clock;
  };
  struct Sharing;

  Result<const Remembered*> lender_at(const LenderPlace& place, const TickTable* table,
                                      size_t depth_max);
  Result<size_t> extend_lender(const Sharing& sharing, const BlockParts& parts,
                               const TickTable* table, size_t depth_max, Moments& clock);

  const Span& span_;
  // Enough for a series of eight minutes at 50 Hz. Longer ones decode a lender for each block.
  std::array<Remembered, 8> remembered_;
  size_t oldest_ = 0;
  Clock extended_;
};

}  // namespace weir::codec
