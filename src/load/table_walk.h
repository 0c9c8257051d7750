// One pass over a CSV file's data rows, giving each its key and its time. The survey and the
// conversion share it, so what is written is what was checked. It judges nothing (row_checks.h).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "load/repeated_hours.h"
#include "load/table.h"
#include "load/time_reader.h"

namespace weir::load {

struct DataRow {
  Row row;
  size_t key_index = 0;  // keys are numbered in order of appearance
  std::string_view key;
  int64_t time_ns = 0;
  std::optional<int64_t> repeated_hour;  // as TimeReader::open_hour gives its turn
};

class TableWalk {
 public:
  using Visit = std::function<Status(const DataRow&)>;
  // Takes a row that is no data, and why.
  using Reject = std::function<void(const Row&, std::string_view cause)>;

  TableWalk(const Table& table, TimeReader times, const RepeatedHours& hours, Doubts& doubts);

  // Ends early if the dates turn out to have the month first.
  Status run(const TextFile& file, const Visit& visit, const Reject& reject);

  const TimeReader& times() const { return times_; }

 private:
  struct Key {
    std::string text;
    std::string cells;    // of the tags, each after its size
    size_t follower = 0;  // the key of the row after its last
  };

  std::optional<std::string> find_misfit(const Row& row) const;
  Status take(const Row& row, const Visit& visit, const Reject& reject);
  Status take_each_clock(const Row& row, const Visit& visit, const Reject& reject);
  bool has_key(const Row& row, const Key& key) const;
  Result<std::string> key_of(const Row& row) const;
  Result<size_t> find_key(const Row& row);
  std::string_view time_text(const Row& row);
  bool add_fraction(std::string_view cell, int64_t& time_ns) const;

  const Table& table_;
  TimeReader times_;
  const RepeatedHours& hours_;
  Doubts& doubts_;
  std::vector<size_t> tag_columns_;
  absl::flat_hash_map<std::string, size_t> key_indexes_;   // by the tags' cells, joined
  absl::flat_hash_map<uint64_t, size_t> indexes_by_text_;  // by a hash of the key
  std::vector<Key> keys_;
  size_t last_key_ = 0;
  size_t key_bytes_ = 0;
  std::string scratch_;
};

}  // namespace weir::load
