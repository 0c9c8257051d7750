// The first rows of a CSV file, and tests of whether their cells could be times.
#pragma once

#include "load/table_head.h"

namespace weir::load {

using Sample = std::vector<SampleRow>;
using CellTest = bool (*)(std::string_view);

constexpr size_t kSampleRowsMax = 300;

// The first rows from `from_line` on, and above `end_line`.
Result<Sample> read_sample(const TextFile& file, char delimiter, uint64_t from_line,
                           uint64_t end_line = UINT64_MAX);
size_t count_rows(const Sample& sample, size_t column, CellTest test);

bool is_date(std::string_view cell);
bool is_number(std::string_view cell);
bool is_spelled_date(std::string_view cell);
bool is_count(std::string_view cell);
bool is_any_time(std::string_view cell);
bool could_be_bad_time(std::string_view cell);

}  // namespace weir::load
