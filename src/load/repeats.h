// Finds rows that would overwrite one another: a sure sign that a long file's sensor column was not
// recognised, or that a clock went back.
#pragma once

#include "load/mark_sorter.h"
#include "load/table_walk.h"

namespace weir::load {

// Two rows clash if they have one key and time, and different text in a column that both fill.
// A file whose keys each run forward or backward in time costs nothing more. Of any other, the
// doubtful times are read again and sorted: first as whole rows, then, where those differ, as
// cells.
class RepeatFinder {
 public:
  using Visit = std::function<Status(const DataRow&)>;
  // Gives the rows that `add` was given, once more.
  using Walk = std::function<Status(const Visit&)>;
  using Lines = std::pair<uint64_t, uint64_t>;

  // Each call of `make_sorter` gives an empty one.
  RepeatFinder(const Table& table, std::function<MarkSorter()> make_sorter)
      : table_(table), make_sorter_(std::move(make_sorter)) {}

  void add(const DataRow& data);
  // The first line that clashes with an earlier one, after that one.
  Result<std::optional<Lines>> finish(const Walk& walk);
  // After `finish`: the rows that have the key and time of an earlier one, clashing or not.
  uint64_t repeated_rows() const { return repeated_rows_; }

 private:
  struct Times {
    int64_t first_ns = std::numeric_limits<int64_t>::max();
    int64_t last_ns = std::numeric_limits<int64_t>::min();

    bool cover(int64_t time_ns) const { return first_ns <= time_ns && time_ns <= last_ns; }
    void add(int64_t time_ns) {
      first_ns = std::min(first_ns, time_ns);
      last_ns = std::max(last_ns, time_ns);
    }
  };
  enum class Grain : uint8_t { rows, cells };

  void doubt(size_t key_index, int64_t time_ns);
  Status mark(const DataRow& data, Grain grain, MarkSorter& sorter) const;
  // Leaves in doubt only the times at which marks differ.
  Result<std::optional<Lines>> compare(const Walk& walk, Grain grain);

  const Table& table_;
  std::function<MarkSorter()> make_sorter_;
  std::vector<Times> seen_;  // these two by key
  std::vector<Times> doubtful_;
  uint64_t repeated_rows_ = 0;
};

}  // namespace weir::load
