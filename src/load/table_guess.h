// Finds the delimiter under which a CSV file has a column of times.
#pragma once

#include "load/table_sample.h"

namespace weir::load {

// A reading of the file under one delimiter.
struct Guess {
  char delimiter = ',';
  Sample sample;
  std::vector<size_t> time_columns;
  CellTest is_time = nullptr;
  size_t timed_rows = 0;
  std::optional<size_t> clock_column;
};

// One with no timed rows if only its cells can be made out.
Result<Guess> best_guess(const TextFile& file, const Options& options);

// By column, for as many as `width`: an option other than --time-column says what it is for.
std::vector<bool> given_roles(const Options& options, const SampleRow& header, size_t width);

}  // namespace weir::load
