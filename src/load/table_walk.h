// One pass over a CSV file's data rows, giving each its key and its time. The survey and the
// conversion share it, so what is written is what was checked.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "load/block_names.h"
#include "load/last_cells.h"
#include "load/repeated_hours.h"
#include "load/second_tables.h"
#include "load/stated_zone.h"
#include "load/stray_days.h"
#include "load/table_layout.h"
#include "load/time_reader.h"
#include "load/unclear_clocks.h"
#include "load/zone_columns.h"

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
  TableWalk(const TableLayout& layout, const Options& options, TimeReader times,
            const RepeatedHours& hours);

  // Ends early if the dates turn out to have the month first.
  Status run(const TextFile& file, const std::function<Status(const DataRow&)>& visit);

  const TimeReader& times() const { return times_; }
  Doubts& doubts() { return doubts_; }
  uint64_t skipped_rows() const { return skipped_rows_; }
  // Its line, and why.
  const std::string& first_skipped() const { return first_skipped_; }

 private:
  struct Key {
    std::string text;
    std::string cells;    // of the tags, each after its size
    size_t follower = 0;  // the key of the row after its last
    bool has_rows = false;
  };
  struct Naming {
    bool has_name = false;
    uint64_t blank_line = 0;
    BlockNames blocks;  // under --tag-column, which allows other blanks
  };

  Status take(const Row& row, const std::function<Status(const DataRow&)>& visit);
  bool has_key(const Row& row, const Key& key) const;
  Result<std::string> key_of(const Row& row) const;
  Result<size_t> find_key(const Row& row);
  void doubt_sensor_names(const Row& row);
  void doubt_blank_names();
  std::optional<std::string> find_cut(const Row& row);
  bool is_start_of_earlier_text(std::string_view last) const;
  bool looks_like_time(std::string_view cell, const Row& row) const;
  void doubt_quotes(const Row& row);
  std::string_view time_text(const Row& row);
  bool is_decoration(const Row& row) const;
  void reject(const Row& row, std::string_view cause);

  const TableLayout& layout_;
  const Options& options_;
  TimeReader times_;
  const RepeatedHours& hours_;
  Doubts doubts_;
  std::vector<size_t> tag_columns_;
  absl::flat_hash_map<std::string, size_t> key_indexes_;   // by the tags' cells, joined
  absl::flat_hash_map<uint64_t, size_t> indexes_by_text_;  // by a hash of the key
  std::vector<Key> keys_;
  size_t last_key_ = 0;
  size_t key_bytes_ = 0;
  uint64_t good_rows_ = 0;
  uint64_t skipped_rows_ = 0;
  std::string first_skipped_;
  SecondTableFinder second_tables_{layout_};
  StrayDayFinder stray_days_;
  UnclearClockFinder unclear_clocks_{layout_};
  StatedZone stated_zone_{layout_, options_};
  ZoneColumns zone_columns_{layout_, options_};
  std::vector<Naming> namings_;  // by column
  const TextFile* file_ = nullptr;
  // These are of the data rows so far.
  size_t width_min_ = SIZE_MAX;
  LastCells last_cells_;
  absl::flat_hash_set<std::string> last_texts_;
  std::string scratch_;
};

}  // namespace weir::load
