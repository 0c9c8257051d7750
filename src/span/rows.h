// Building, ordering and comparing Rows.
#pragma once

#include <bit>
#include <string_view>

#include "span/model.h"

namespace weir {

// For any type but string. A boolean's bits are 0 or 1.
inline void append_row(Rows& rows, SeriesId series, int64_t time_ns, ValueType type, uint64_t bits,
                       Position position) {
  rows.series.push_back(series);
  rows.time_ns.push_back(time_ns);
  rows.type.push_back(type);
  rows.bits.push_back(bits);
  rows.position.push_back(position);
}

inline void append_text_row(Rows& rows, SeriesId series, int64_t time_ns, std::string_view text,
                            Position position) {
  append_row(rows, series, time_ns, ValueType::string, rows.texts.size(), position);
  rows.texts.emplace_back(text);
}

// Appends rows [begin, end) of `from`, with their texts. A column that is empty there is skipped.
void append_rows(Rows& to, const Rows& from, size_t begin, size_t end);

// Keeps the memory.
void clear_rows(Rows& rows);

// By series, then time; rows that tie keep their order.
void sort_rows(Rows& rows);

// For people: 1.5, 2i, 3u, true, or a quoted string with C's escapes.
std::string value_text(const Rows& rows, size_t row);

// Most devices measure in float32, which rows hold widened.
inline uint64_t widened_bits(float narrow) { return std::bit_cast<uint64_t>(double{narrow}); }
inline float narrowed(uint64_t bits) { return static_cast<float>(std::bit_cast<double>(bits)); }
inline bool is_narrow(uint64_t bits) { return widened_bits(narrowed(bits)) == bits; }

// For any type but string.
inline double value_as_double(ValueType type, uint64_t bits) {
  if (type == ValueType::float64) return std::bit_cast<double>(bits);
  if (type == ValueType::integer) return static_cast<double>(static_cast<int64_t>(bits));
  return static_cast<double>(bits);
}

}  // namespace weir
