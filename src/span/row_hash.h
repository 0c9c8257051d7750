// One row's part of a span's row checksum (docs/formats/span.md).
#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "span/model.h"

namespace weir::codec {

// `rewrites` counts the earlier rows with the same series, time and position.
[[gnu::always_inline, gnu::flatten]] inline uint64_t row_hash(const Rows& rows, size_t row,
                                                              Position position,
                                                              uint64_t rewrites) {
  uint64_t value = rows.bits[row];
  if (rows.type[row] == ValueType::string) {
    value = XXH3_64bits(rows.texts[value].data(), rows.texts[value].size());
  }
  const std::array<uint64_t, 4> record = {
      rows.series[row] | static_cast<uint64_t>(rows.type[row]) << 32,
      static_cast<uint64_t>(rows.time_ns[row]), value, position.value};
  return XXH3_64bits_withSeed(record.data(), sizeof record, rewrites);
}

}  // namespace weir::codec
