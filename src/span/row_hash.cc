#include "span/row_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <utility>

#include "base/copy.h"
#include "base/vectorized.h"
#include "span/scan.h"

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

// XXH3's fold of a 128-bit product, from products of 32 bits, which vectors have.
uint64_t folded_product(uint64_t a, uint64_t b) {
  constexpr uint64_t kLow = 0xffffffff;
  const uint64_t middle = (a >> 32) * (b & kLow) + ((a & kLow) * (b & kLow) >> 32);
  const uint64_t carried = (a & kLow) * (b >> 32) + (middle & kLow);
  return (carried << 32 | ((a & kLow) * (b & kLow) & kLow)) ^
         ((a >> 32) * (b >> 32) + (middle >> 32) + (carried >> 32));
}

// The words of some rows, by column.
struct Words {
  const uint64_t* labels;
  const int64_t* times_ns;
  const uint64_t* values;
  const uint64_t* positions;
};

// What XXH3 does with 32 bytes and no seed, spelled out so that AVX-512 hashes eight rows at once.
// With narrower vectors the library's scalar code is faster.
WEIR_VECTORIZED uint64_t sum_in_vectors(Words words, size_t count) {
  std::array<uint64_t, 4> secret{};
  std::memcpy(secret.data(), XXH3_kSecret, sizeof secret);
  uint64_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    sum +=
        XXH3_avalanche(sizeof secret * XXH_PRIME64_1 +
                       folded_product(words.labels[i] ^ secret[0], words.times_ns[i] ^ secret[1]) +
                       folded_product(words.values[i] ^ secret[2], words.positions[i] ^ secret[3]));
  }
  return sum;
}

uint64_t sum_hashes(Words words, size_t count) {
  if (WEIR_HAS_AVX512()) return sum_in_vectors(words, count);
  uint64_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    sum += hash_words(words.labels[i], words.times_ns[i], words.values[i], {words.positions[i]}, 0);
  }
  return sum;
}

// Returns the highest type.
WEIR_VECTORIZED ValueType list_labels(Slice slice, uint64_t* __restrict labels) {
  const auto series = slice.of(slice.rows.series);
  const auto types = slice.of(slice.rows.type);
  uint8_t highest = 0;
  for (size_t i = 0; i < types.size(); ++i) {
    labels[i] = row_label(series[i], types[i]);
    highest = std::max(highest, static_cast<uint8_t>(types[i]));
  }
  return ValueType{highest};
}

WEIR_VECTORIZED bool booleans_are_valid(Slice slice, const uint64_t* labels) {
  const auto bits = slice.of(slice.rows.bits);
  uint64_t any_bits = 0;
  for (size_t i = 0; i < bits.size(); ++i) {
    any_bits |=
        bits[i] & (labels[i] >> 32 == static_cast<uint64_t>(ValueType::boolean) ? ~0ULL : 0);
  }
  return any_bits <= 1;
}

void list_hashed_values(Slice slice, uint64_t* values) {
  const auto bits = slice.of(slice.rows.bits);
  copy_to(bits, values);
  uint64_t text_index = slice.rows.texts.size();
  uint64_t text_value = 0;
  for_each_of_type(slice.of(slice.rows.type), ValueType::string, [&](size_t i) {
    if (std::exchange(text_index, bits[i]) != bits[i]) {
      text_value = hashed_value(slice.rows, slice.begin + i);
    }
    values[i] = text_value;
  });
}

}  // namespace

uint64_t row_hash(const Rows& rows, size_t row, Position position, uint64_t rewrites) {
  return hash_words(row_label(rows.series[row], rows.type[row]), rows.time_ns[row],
                    hashed_value(rows, row), position, rewrites);
}

Result<uint64_t> sum_row_hashes(Slice slice, std::span<const Tick> ticks) {
  // So many rows' words stay in the processor's nearest cache.
  constexpr size_t kPartRows = 512;
  // NOLINTBEGIN(*-member-init): written before they are read
  std::array<uint64_t, kPartRows> labels;
  std::array<uint64_t, kPartRows> values;
  std::array<uint64_t, kPartRows> positions;
  // NOLINTEND(*-member-init)
  const Rows& rows = slice.rows;
  if (ticks.size() == 1) positions.fill(ticks[0].position.value);
  uint64_t sum = 0;
  for (size_t begin = slice.begin; begin < slice.end; begin += kPartRows) {
    const size_t count = std::min(kPartRows, slice.end - begin);
    const Slice part{rows, begin, begin + count};
    Words words{labels.data(), &rows.time_ns[begin], &rows.bits[begin], positions.data()};
    const ValueType highest = list_labels(part, labels.data());
    if (highest >= ValueType::boolean && !booleans_are_valid(part, labels.data())) {
      return invalid("a boolean of series {} or a later one is neither 0 nor 1",
                     rows.series[begin]);
    }
    if (highest >= ValueType::string) {
      list_hashed_values(part, values.data());
      words.values = values.data();
    }
    if (ticks.size() > 1) {
      const Position* numbers = &rows.position[begin];
#pragma GCC unroll 4
      for (size_t i = 0; i < count; ++i) positions[i] = ticks[numbers[i].value].position.value;
    }
    sum += sum_hashes(words, count);
  }
  return sum;
}

}  // namespace weir::codec
