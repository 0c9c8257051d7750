// One row's part of a span's row checksum (docs/formats/span.md).
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "span/model.h"

namespace weir::codec {

// A string stands for its checksum.
inline uint64_t hashed_value(const Rows& rows, size_t row) {
  if (rows.type[row] != ValueType::string) return rows.bits[row];
  const std::string& text = rows.texts[rows.bits[row]];
  return XXH3_64bits(text.data(), text.size());
}

// `rewrites` counts the earlier rows with the same series, time and position.
[[gnu::always_inline, gnu::flatten]] inline uint64_t row_hash(const Rows& rows, size_t row,
                                                              uint64_t value, Position position,
                                                              uint64_t rewrites) {
  const std::array<uint64_t, 4> record = {
      rows.series[row] | static_cast<uint64_t>(rows.type[row]) << 32,
      static_cast<uint64_t>(rows.time_ns[row]), value, position.value};
  return XXH3_64bits_withSeed(record.data(), sizeof record, rewrites);
}

[[gnu::always_inline]] inline uint64_t row_hash(const Rows& rows, size_t row, Position position,
                                                uint64_t rewrites) {
  return row_hash(rows, row, hashed_value(rows, row), position, rewrites);
}

}  // namespace weir::codec
