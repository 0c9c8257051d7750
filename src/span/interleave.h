// Reads the rows of many spans as one sorted stream.
//
// A heap would pay about ten comparisons for each row, since a live span holds only a row or two
// of each series. So this goes in rounds instead: each takes from every input the rows up to one
// cut, and radix-sorts them together.
#pragma once

#include <optional>
#include <tuple>

#include "span/order.h"
#include "span/reader.h"
#include "span/reuse.h"

namespace weir::codec {

class Interleaver {
 public:
  // Inputs are added in log order. `first_tick` is the input's first tick's number in the merger.
  void add_input(SpanReader reader, uint64_t first_tick);

  // Appends the next rows, with the merger's tick numbers, and says whether more follow. Offers
  // each block that it decodes to `reusable`, unless that is null.
  Result<bool> append_round(Rows& to, ReusableBlocks* reusable);

 private:
  struct Input {
    SpanReader reader;
    uint64_t first_tick = 0;
    Rows rows;  // decoded; those from `next` on are still to be taken
    size_t next = 0;
    bool drained = false;  // no block is left to decode

    size_t left() const { return rows.size() - next; }
  };
  // A row's place in the merger, up to its order within its input.
  using Key = std::tuple<SeriesId, int64_t, size_t>;

  Status top_up(Input& input, ReusableBlocks* reusable);
  Result<std::optional<Key>> find_cut(ReusableBlocks* reusable);
  void adapt_quota(size_t taken);
  Key key_of(size_t input, size_t row) const;
  void take(Input& input, size_t count, Rows& to);

  std::vector<Input> inputs_;
  size_t quota_ = 0;  // the most rows that a round takes from one input
  Rows block_;
  std::vector<Piece> round_;
  std::vector<size_t> copies_;
  RowSorter sorter_{true};
};

template <class Visit>
void for_each_column(Rows& rows, const Visit& visit) {
  visit(rows.series);
  visit(rows.time_ns);
  visit(rows.type);
  visit(rows.bits);
  visit(rows.position);
}

void drop_unused_texts(Rows& rows);
// Removes the first `count` rows, and the texts that only they used.
void drop_front(Rows& rows, size_t count);

}  // namespace weir::codec
