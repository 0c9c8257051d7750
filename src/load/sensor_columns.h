// Finds a column that was taken for readings, but may say whose row it is. Two meters whose rows
// have different times never clash, so nothing else would keep them from becoming one series.
#pragma once

#include "load/numbered_sensors.h"
#include "load/source.h"
#include "load/table_walk.h"

namespace weir::load {

// Whether a number under this word, such as `id` or `bay`, says whose rows they are.
bool names_identity(const std::string& word);

// A column is watched if it holds words, or whole numbers under a name such as `Bay` or to the left
// of the times. It is doubted once it holds two different ones under one key. Columns that the user
// has settled, and names and words that describe a reading (`Status`, `Good`), are passed over.
// Other numbers are doubted if they behave like names (numbered_sensors.h).
class SensorColumnFinder {
 public:
  explicit SensorColumnFinder(const TableLayout& layout);

  void observe(const DataRow& data);
  void settle(Doubts& doubts) const;
  // Of the watched columns that never changed, to be compared with other files'.
  std::map<uint64_t, Preview::Label> labels() const;

 private:
  struct Watched {
    size_t column = 0;
    bool may_be_numbered = false;
    bool holds_readings = false;
    std::string change;  // the first, in words
    // `-`, `NA` and `None` mostly mark an empty cell, but may be names too.
    uint64_t word_rows = 0;
    uint64_t missing_rows = 0;
    std::string word;  // these two are the first, with their lines
    std::string missing;
  };
  struct First {
    uint64_t series = 0;
    uint64_t line = 0;
    std::string cell;
  };

  const TableLayout& layout_;
  NumberedSensorFinder by_behaviour_;
  std::vector<Watched> watched_;
  std::vector<First> firsts_;  // by key, then watched column
};

}  // namespace weir::load
