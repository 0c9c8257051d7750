#include "span/row_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <utility>

#include "base/all_equal.h"
#include "span/numbers.h"

namespace weir::codec {
namespace {

// A string stands for its checksum.
uint64_t hashed_value(const Rows& rows, size_t row) {
  if (rows.type[row] != ValueType::string) return rows.bits[row];
  const std::string& text = rows.texts[rows.bits[row]];
  return XXH3_64bits(text.data(), text.size());
}

uint64_t row_label(SeriesId series, ValueType type) {
  return series | static_cast<uint64_t>(type) << 32;
}

[[gnu::always_inline, gnu::flatten]] inline uint64_t hash_words(uint64_t label, int64_t time_ns,
                                                                uint64_t value, Position position,
                                                                uint64_t rewrites) {
  const std::array<uint64_t, 4> record = {label, static_cast<uint64_t>(time_ns), value,
                                          position.value};
  return XXH3_64bits_withSeed(record.data(), sizeof record, rewrites);
}

Status list_hashed_values(Slice slice, std::span<uint64_t> values) {
  const Rows& rows = slice.rows;
  uint64_t text_index = rows.texts.size();
  uint64_t text_value = 0;
  for (size_t i = slice.begin; i < slice.end; ++i) {
    uint64_t value = rows.bits[i];
    if (rows.type[i] == ValueType::string) {
      if (std::exchange(text_index, value) != value) text_value = hashed_value(rows, i);
      value = text_value;
    } else if (rows.type[i] == ValueType::boolean && value > 1) {
      return invalid("a boolean of series {} is neither 0 nor 1", rows.series[i]);
    }
    values[i - slice.begin] = value;
  }
  return ok();
}

template <class PositionOf>
[[gnu::flatten, gnu::noinline]] uint64_t sum_hashes(Slice slice, const uint64_t* values,
                                                    PositionOf position_of) {
  const auto series = slice.of(slice.rows.series);
  const auto types = slice.of(slice.rows.type);
  const auto times_ns = slice.of(slice.rows.time_ns);
  const auto sum_with = [&](auto label_of) {
    uint64_t sum = 0;
    for (size_t i = 0; i < series.size(); ++i) {
      sum += hash_words(label_of(i), times_ns[i], values[i], position_of(slice.begin + i), 0);
    }
    return sum;
  };
  if (all_equal(series) && all_equal(types)) {
    return sum_with([only = row_label(series[0], types[0])](size_t) { return only; });
  }
  return sum_with([&](size_t i) { return row_label(series[i], types[i]); });
}

}  // namespace

uint64_t row_hash(const Rows& rows, size_t row, Position position, uint64_t rewrites) {
  return hash_words(row_label(rows.series[row], rows.type[row]), rows.time_ns[row],
                    hashed_value(rows, row), position, rewrites);
}

Result<uint64_t> sum_row_hashes(Slice slice, std::span<const Tick> ticks) {
  const auto types = slice.of(slice.rows.type);
  uint8_t highest_type = 0;
  for (const ValueType type : types)
    highest_type = std::max(highest_type, static_cast<uint8_t>(type));
  Scratch hashed_values;
  const uint64_t* values = &slice.rows.bits[slice.begin];
  if (ValueType{highest_type} >= ValueType::boolean) {
    WEIR_TRY(list_hashed_values(slice, hashed_values.first(types.size())));
    values = &hashed_values[0];
  }
  if (ticks.size() == 1) {
    return sum_hashes(slice, values, [only = ticks[0].position](size_t) { return only; });
  }
  return sum_hashes(slice, values, [ticks, numbers = slice.rows.position.data()](size_t row) {
    return ticks[numbers[row].value].position;
  });
}

}  // namespace weir::codec
