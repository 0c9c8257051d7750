// Finds a column of numbers that behaves like the names of sensors, whatever it is called.
//
//   time      Obj   kWh        Read as one sensor, this file has a register that leaps up and down.
//   10:00:00  17    1500       Split by `Obj`, it has two that each report once a minute and rise
//   10:00:20  42    98000      gently. A column of readings does not put the rest of the file in
//   10:01:00  17    1502       order like that.
//   10:01:20  42    98007
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "load/doubts.h"
#include "load/table_walk.h"

namespace weir::load {

class NumberedSensorFinder {
 public:
  // `columns` are the fields whose names do not say that they hold readings.
  NumberedSensorFinder(const TableLayout& layout, std::vector<size_t> columns);

  void observe(const DataRow& data);
  void settle(Doubts& doubts) const;

 private:
  // The first few fields are the readings that a column is held against.
  static constexpr size_t kReadingsMax = 5;
  using Readings = std::array<double, kReadingsMax>;  // NaN for no number

  // The last of some rows: those of one key, or those of one key with one number in a column.
  struct Trail {
    int64_t time_ns = 0;
    double gap_ns = 0;  // to the row before, or 0
    Readings readings{};
  };
  struct Mean {
    void add(double value);
    double get() const { return count > 0 ? sum / static_cast<double>(count) : 0; }

    double sum = 0;
    uint64_t count = 0;
  };
  // How far one reading moves when the column's number stays, is new, or returns to an earlier one.
  struct Steps {
    Mean staying;
    Mean to_new;
    Mean returning;
    Mean since_last_turn;  // at a return, from the last row with that number
    Mean same_way;         // at a change: 1 if the number and the reading moved the same way, or -1
  };
  struct Watched {
    size_t column = 0;
    absl::flat_hash_map<std::pair<size_t, double>, Trail> trails;  // by key and number
    std::vector<double> numbers;                                   // of each key's last row
    uint64_t rows = 0;
    uint64_t returns = 0;
    bool has_fractions = false;
    bool is_binary = true;    // only 0 and 1
    bool times_turn = false;  // for some number, they both rise and fall
    double last_gap_ns = 0;   // of any number
    Mean steady;              // at a return: 1 if that number's gap is like its last, or 0
    std::array<Steps, kReadingsMax> steps{};
    std::string change;  // the first, in words
  };

  // False once the column has too many different numbers to be names.
  bool follow(Watched& watched, const DataRow& data, const Trail& before, Trail now) const;
  // What suggests that the column names sensors, if anything does.
  std::optional<std::string> find_sign(const Watched& watched) const;

  const TableLayout& layout_;
  std::vector<size_t> reading_columns_;
  std::vector<Watched> watched_;
  size_t trails_max_ = 0;      // for each column
  std::vector<Trail> by_key_;  // of all rows
  bool times_turn_ = false;    // for some key, they both rise and fall
  bool pace_is_even_ = true;
};

}  // namespace weir::load
