// The columns of a block. Each is coded run by run, a run being the neighbouring rows that share a
// series and a type. A decoder takes any bytes, and says whether they were a whole column.
#pragma once

#include <span>
#include <string_view>

#include "base/bytes.h"
#include "span/ticks.h"

namespace weir::codec {

// The distinct strings of one block hold at most this, of which the longest value is a quarter.
inline constexpr size_t kBlockTextBytesMax = 4 << 20;

// The runs of live spans are this short, and of sizes that no branch predictor can guess.
inline constexpr size_t kShortRunRows = 4;

struct Run {
  uint32_t begin = 0;  // within the block
  uint32_t size = 0;
  SeriesId series = 0;
  ValueType type = ValueType::float64;
  bool skipped = false;  // by a decoder, which gives it no room in the columns

  template <class T>
  std::span<T> of(std::span<T> column) const {
    return column.subspan(begin, size);
  }
  // Whether a decoder may write kShortRunRows rows in its place, which later runs then overwrite.
  template <class T>
  bool is_short_in(std::span<T> column) const {
    return size <= kShortRunRows && begin + kShortRunRows <= column.size();
  }
};
// If the last is skipped, the block may have more.
using Runs = std::span<const Run>;

// Leaves one skipped run in place of those at the end, so that decoders stop there.
inline void drop_skipped_tail(std::vector<Run>& runs) {
  while (runs.size() > 1 && runs.back().skipped && runs[runs.size() - 2].skipped) runs.pop_back();
}

// Times are stored relative to `least_ns`, which the index holds.
void encode_times(Runs runs, int64_t least_ns, std::span<const int64_t> times_ns, ByteWriter& out);
bool decode_times(Runs runs, int64_t least_ns, std::string_view bytes, std::span<int64_t> times_ns);

void encode_values(Runs runs, std::span<const uint64_t> bits, const std::vector<std::string>& texts,
                   ByteWriter& out);
bool decode_values(Runs runs, std::string_view bytes, std::span<uint64_t> bits,
                   std::vector<std::string>& texts);

// The same for runs that are too short to repay the choice of a model: faster, and a little larger.
void encode_values_by_row(std::span<const ValueType> types, std::span<const uint64_t> bits,
                          const std::vector<std::string>& texts, ByteWriter& out);
bool decode_values_by_row(std::span<const ValueType> types, std::string_view bytes,
                          std::span<uint64_t> bits, std::vector<std::string>& texts);

void encode_ticks(Runs runs, std::span<const int64_t> times_ns, std::span<const Position> ticks,
                  const TickTable& table, ByteWriter& out);
bool decode_ticks(Runs runs, std::span<const int64_t> times_ns, std::string_view bytes,
                  const TickTable& table, std::span<Position> ticks);

}  // namespace weir::codec
