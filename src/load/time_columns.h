// Settles what else in a table bears on its rows' times: a clock beside the date, and any other
// column that holds times.
#pragma once

#include "load/table_head.h"

namespace weir::load {

// The column that holds the clock, if the time column has only the day. Raises a doubt if that is
// unclear, if a column may hold the hour or the fraction that the times lack, or if another column
// could as well hold the times.
std::optional<size_t> settle_time_columns(const TableHead& head, const Options& options,
                                          Doubts& doubts);

// Whether the time column's cells say nothing finer than the day.
bool has_only_days(const TableHead& head, const Options& options);

// The day of `2024-07-14 00:00:00`, as databases write a date. Any other text is left whole.
std::string_view without_midnight(std::string_view text);

}  // namespace weir::load
