// Reads the rows of many spans as one sorted stream.
//
// A heap would pay about ten comparisons for each row, since a live span holds only a row or two
// of each series. So this goes in rounds instead: each takes from every input the rows up to one
// cut, and radix-sorts them together. A sealed span has thousands of rows of a fast series that
// come before any other input's. Such a **stretch** is simply appended, and a whole block of them
// need not even be decoded.
#pragma once

#include <functional>
#include <optional>
#include <tuple>

#include "span/block.h"
#include "span/order.h"

namespace weir::codec {

class Interleaver {
 public:
  // Says whether the blocks of a series may be copied. Without it, none is.
  explicit Interleaver(std::function<bool(SeriesId)> may_copy) : may_copy_(std::move(may_copy)) {}

  // Inputs are added in log order. `first_tick` is the input's first tick's number in the merger.
  void add_input(SpanReader reader, uint64_t first_tick);

  // Appends the next rows, with the merger's tick numbers, and says whether more follow.
  Result<bool> append_round(Rows& to);
  // The block that follows the last round's rows, or null. No row around it has one of its times.
  const CopiedBlock* copy() const { return has_copy_ ? &copy_ : nullptr; }

 private:
  struct Input {
    SpanReader reader;
    uint64_t first_tick = 0;
    Rows rows;  // decoded; those from `next` on are still to be taken
    size_t next = 0;
    const BlockInfo* block = nullptr;  // the next to decode, once it has been looked up
    bool drained = false;              // no block is left to decode

    size_t left() const { return rows.size() - next; }
  };
  // A row's place in the merger, up to its order within its input.
  using Key = std::tuple<SeriesId, int64_t, size_t>;

  static Status find_block(Input& input);
  bool is_worth_copying(const Input& input) const;
  Status copy_block(Input& input);
  Key next_key(size_t input) const;
  Status top_up(Input& input, size_t low_rows);
  Result<std::optional<size_t>> append_stretch(Rows& to);
  Result<bool> append_sorted(Rows& to);
  size_t rows_before(Key key, size_t input, size_t count_max) const;
  Result<std::optional<Key>> find_cut();
  void adapt_quota(size_t taken);
  Key key_of(size_t input, size_t row) const;
  Piece take(Input& input, size_t count, Rows& to);
  void carry_texts(Rows& rows, const Piece& piece, Rows& to);

  std::function<bool(SeriesId)> may_copy_;
  std::vector<Input> inputs_;
  CopiedBlock copy_;
  bool has_copy_ = false;
  size_t quota_ = 0;  // the most rows that a round takes from one input
  // In rows: what recent stretches have saved. A round sorts once short ones have used that up.
  int64_t credit_ = 0;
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
