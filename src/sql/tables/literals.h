// Literals and parameters that DuckDB would silently misread or round: times, zones and intervals
// (time_text.h), and numbers in quotes.
#pragma once

#include <duckdb.hpp>

#include "base/status.h"

namespace weir {

// How many decimals this number needs: two for '1.250' and for '125e-2'. Zero if it is no number.
size_t decimals_in(std::string_view number);

// Of a text that is about to be cast.
Status check_time_text(const std::string& text, const duckdb::LogicalType& type);

// Whether DuckDB added this cast by itself, to give its operand the type of what it meets.
bool is_implicit_cast(const duckdb::Expression& expression);

Status check_literals(duckdb::ClientContext& context, const duckdb::Expression& expression);
void add_literal_checks(duckdb::DBConfig& config);

}  // namespace weir
