// Settles what else in a table bears on its rows' times: a clock beside the date, and any other
// column that holds times.
#pragma once

#include "load/table_head.h"

namespace weir::load {

// The column that holds the clock, if the time column has only the day. Refuses if that is unclear.
Result<std::optional<size_t>> find_clock_column(const TableHead& head, const Options& options);

// Refuses a table whose times lack their hour or their milliseconds, if a column may hold those.
Status check_time_parts(const TableHead& head, std::optional<size_t> clock_column,
                        const Options& options);

// Refuses a table in which another column could as well hold the samples' times.
Status check_rival_times(const TableHead& head, std::optional<size_t> clock_column,
                         const Options& options);

// The day of `2024-07-14 00:00:00`, as databases write a date. Any other text is left whole.
std::string_view without_midnight(std::string_view text);

}  // namespace weir::load
