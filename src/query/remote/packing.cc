#include "query/remote/packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/all_equal.h"

namespace weir {
namespace {

constexpr size_t kChunkRowsMax = 256;
// A chunk's head takes up to 23 bytes.
constexpr size_t kChunkRowsMin = 24;

// Steps are loaded and stored as whole words, so the last may reach past its width.
using StepBytes = std::array<char, kChunkRowsMax * sizeof(uint64_t)>;

// Each step is `least` plus a number of `width` bytes, shifted left.
struct StepForm {
  int64_t least = 0;
  uint8_t shift = 0;
  uint8_t width = 0;
};

template <class T>
uint64_t step_to(const T* value) {
  return static_cast<uint64_t>(value[0]) - static_cast<uint64_t>(value[-1]);
}

template <class T>
StepForm form_of(std::span<const T> values) {
  if (all_equal(values)) return {};
  const uint64_t first = step_to(&values[1]);
  auto least = static_cast<int64_t>(first);
  int64_t most = least;
  uint64_t varying_bits = 0;
  for (size_t row = 2; row < values.size(); ++row) {
    const uint64_t step = step_to(&values[row]);
    least = std::min(least, static_cast<int64_t>(step));
    most = std::max(most, static_cast<int64_t>(step));
    varying_bits |= step ^ first;
  }
  if (varying_bits == 0) return {.least = least};
  const int shift = std::countr_zero(varying_bits);
  const uint64_t range = (static_cast<uint64_t>(most) - static_cast<uint64_t>(least)) >> shift;
  return {least, static_cast<uint8_t>(shift),
          static_cast<uint8_t>((std::bit_width(range) + 7) / 8)};
}

template <class T>
void pack_chunk(std::span<const T> values, ByteWriter& out) {
  const StepForm form = form_of(values);
  out.fixed(static_cast<uint8_t>(values.size() - 1));
  out.varint(zigzag(static_cast<int64_t>(values[0])));
  out.varint(zigzag(form.least));
  out.fixed(form.width);
  if (form.width == 0) return;
  out.fixed(form.shift);
  StepBytes bytes;  // NOLINT(*-member-init): written before it is read
  char* next = bytes.data();
  for (size_t row = 1; row < values.size(); ++row, next += form.width) {
    const uint64_t number = (step_to(&values[row]) - form.least) >> form.shift;
    std::memcpy(next, &number, sizeof number);
  }
  out.raw({bytes.data(), next});
}

template <class T>
void unpack_chunk(ByteReader& in, std::span<T> values) {
  auto value = static_cast<uint64_t>(unzigzag(in.varint()));
  const auto least = static_cast<uint64_t>(unzigzag(in.varint()));
  const auto width = in.fixed<uint8_t>();
  if (width == 0 && least == 0) return void(std::ranges::fill(values, static_cast<T>(value)));
  if (width == 0) {
    for (T& out : values) out = static_cast<T>(std::exchange(value, value + least));
    return;
  }
  const auto shift = in.fixed<uint8_t>();
  const std::string_view steps = in.raw(width * (values.size() - 1));
  if (width > sizeof value || shift >= 64 || !in.ok()) return in.fail();
  StepBytes bytes;  // NOLINT(*-member-init): written before it is read
  std::memset(bytes.data() + steps.copy(bytes.data(), steps.size()), 0, sizeof value);
  const uint64_t mask = ~uint64_t{0} >> (64 - 8 * width);
  const char* next = bytes.data();
  for (T& out : values) {
    out = static_cast<T>(value);
    uint64_t number = 0;
    std::memcpy(&number, std::exchange(next, next + width), sizeof number);
    value += least + ((number & mask) << shift);
  }
}

}  // namespace

std::vector<uint16_t> plan_chunks(std::span<const SeriesId> series) {
  std::vector<uint16_t> chunks;
  for (; !series.empty(); series = series.subspan(chunks.back())) {
    const auto most = series.first(std::min(series.size(), kChunkRowsMax));
    const SeriesId last = most[std::min(most.size(), kChunkRowsMin) - 1];
    // Among series that are all short, nothing is gained by ending early.
    const size_t end = std::ranges::upper_bound(most, last) - most.begin();
    const size_t begin = std::ranges::lower_bound(most, last) - most.begin();
    if (end - begin < kChunkRowsMin) {
      chunks.push_back(most.size());
    } else {
      chunks.push_back(begin > 0 ? begin : end);
    }
  }
  return chunks;
}

template <class T>
void pack_column(const std::vector<T>& column, std::span<const uint16_t> chunks, ByteWriter& out) {
  std::span<const T> rest = column;
  for (const size_t size : chunks) {
    pack_chunk(rest.first(size), out);
    rest = rest.subspan(size);
  }
}

template <class T>
void unpack_column(ByteReader& in, size_t rows, std::vector<T>& column) {
  if (rows > in.rest().size() * kChunkRowsMax) return in.fail();
  column.resize(rows);
  for (std::span<T> rest = column; !rest.empty() && in.ok();) {
    const size_t size = size_t{in.fixed<uint8_t>()} + 1;
    if (size > rest.size()) return in.fail();
    unpack_chunk(in, rest.first(size));
    rest = rest.subspan(size);
  }
}

template void pack_column(const std::vector<SeriesId>&, std::span<const uint16_t>, ByteWriter&);
template void pack_column(const std::vector<int64_t>&, std::span<const uint16_t>, ByteWriter&);
template void pack_column(const std::vector<uint64_t>&, std::span<const uint16_t>, ByteWriter&);
template void pack_column(const std::vector<ValueType>&, std::span<const uint16_t>, ByteWriter&);
template void unpack_column(ByteReader&, size_t, std::vector<SeriesId>&);
template void unpack_column(ByteReader&, size_t, std::vector<int64_t>&);
template void unpack_column(ByteReader&, size_t, std::vector<uint64_t>&);
template void unpack_column(ByteReader&, size_t, std::vector<ValueType>&);

}  // namespace weir
