// Tells a table's header from the titles above it, and from the units and the data below it.
#pragma once

#include "load/table_guess.h"

namespace weir::load {

// A logger may give each column's unit, its kind of mean, and its type.
constexpr size_t kUnitRowsMax = 3;

// These two give an index in the guess's sample.
size_t find_first_data(const Guess& guess);
Result<size_t> find_header(const Guess& guess, size_t first_data, Doubts& doubts);

bool holds_units(const SampleRow& row, const Sample& data, size_t time_column);

}  // namespace weir::load
