// Mends DuckDB's casts, wherever they run: in a row, in an argument, or inside a list.
//
// - From a text to a time or an interval, what could mean two things is refused (time_text.h), and
//   the zone that one text names does not pass to the texts after it. An interval is read as
//   length_text.h says.
// - Between floats and decimals, the digits that one would write are kept. DuckDB multiplies or
//   divides by a power of ten, and so turns 1234567.89 into 1234567.8899999998.
// - A BIGNUM that does not fit an integer type is refused.
#pragma once

#include <duckdb.hpp>

namespace weir {

// Call it last, after every extension and other module has registered its casts.
void mend_casts(duckdb::DBConfig& config);

}  // namespace weir
