// The mixes of one stream that cannot be solved yet, sorted into columns. It does no I/O.
//
// A sender's layers grow with its window, and two diodes may have columns of different widths. So
// the columns here have the shortest layer and the least width of any waiting mix, and a wider mix
// is an equation in each of several.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "link/receive/equations.h"

namespace weir {

class WaitingMixes {
 public:
  using Release = absl::FunctionRef<void(const Spool::Place&)>;

  // Whether `mix` can be solved together with those that wait, in bounded time.
  bool fits(const Slice& mix) const;
  bool has(const Slice& mix) const;
  // Whether they are sure to give all that `mix` could, though the solver has yet to get to it.
  bool already_give(const Slice& mix, const StreamMap& map) const;
  void add(const Slice& mix, const Spool::Place& place);
  void clear(Release release);
  // Releases those that have no byte from `offset` on.
  void drop_before(uint64_t offset, Release release);

  // These bytes have become known or listed, so their columns are worth another look.
  void wake(ByteRange bytes);
  bool has_work() const { return !awake_.empty(); }
  // Looks at the next such column. Its mixes that have nothing more to give are released. If it has
  // solutions, it gets no other look until it is `done`.
  struct Look {
    uint64_t column = 0;
    std::vector<Solution> solutions;
  };
  Look look(const StreamMap& map, Release release);
  void done(uint64_t column);
  // Releases a mix that cannot be read.
  void drop(const WaitingMix& mix, Release release);

  bool empty() const { return columns_.empty(); }
  uint64_t equations() const { return equations_; }
  uint64_t bytes() const { return equations_ * width_; }
  // It covers the extents of all of them.
  ByteRange extent() const { return empty() ? ByteRange{} : extent_; }

 private:
  void wake_column(uint64_t start);
  void sort_in(const Equation& equation);
  void drop_if(uint64_t start, absl::FunctionRef<bool(const Equation&)> goes, Release release);

  uint64_t layer_bytes_ = 0;
  uint32_t width_ = 0;
  ByteRange extent_;
  uint64_t first_end_ = UINT64_MAX;                    // no extent ends before this
  std::map<uint64_t, std::vector<Equation>> columns_;  // by their starts
  std::set<uint64_t> awake_;
  std::map<uint64_t, bool> busy_;  // with whether it has been woken meanwhile
  uint64_t equations_ = 0;
};

}  // namespace weir
