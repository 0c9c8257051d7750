// The parser's fast lane. A field is *plain* if its name has no escape, and its value is a float or
// a signed integer of at most 19 digits with no exponent, as in `hz=49.987` or `count=-3i`. Nearly
// all are, and AVX2 reads one without a branch for each byte.
//
// Nothing is refused here. What is not plain, or lies too near an end of the body for a whole
// vector to be loaded, is left to LineReader, as is everything on a processor without AVX2.
#pragma once

#include "lines/line_protocol.h"

namespace weir {

// Appends the fields from `at`, a place in `body`, up to a few kilobytes' worth. Returns true, with
// `at` just after a value, or false, with `at` at the start of a field that it has left.
bool read_plain_fields(std::string_view body, const char*& at, std::vector<Line::Field>& fields);

// `text` is a part of `body`. False unless all of it is a plain integer, without the `i`.
bool read_plain_integer(std::string_view body, std::string_view text, int64_t& value);

}  // namespace weir
