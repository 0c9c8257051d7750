#include "link/format/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace weir {
namespace {

constexpr size_t kTableBytesPerFactor = 32;

// ISA-L takes its inputs as mutable, but only reads them.
uint8_t* bytes_at(const char* start) {
  return reinterpret_cast<uint8_t*>(const_cast<char*>(start));
}

// Row i says how shard i is made from the data shards.
std::vector<uint8_t> generator(uint32_t data_shards, uint32_t shards) {
  std::vector<uint8_t> matrix(size_t{shards} * data_shards);
  gf_gen_cauchy1_matrix(matrix.data(), shards, data_shards);
  return matrix;
}

// outputs = rows x inputs
void multiply(uint8_t* rows, std::vector<uint8_t*>& inputs, std::vector<uint8_t*>& outputs,
              size_t shard_bytes) {
  std::vector<uint8_t> tables(inputs.size() * outputs.size() * kTableBytesPerFactor);
  ec_init_tables(inputs.size(), outputs.size(), rows, tables.data());
  ec_encode_data(shard_bytes, inputs.size(), outputs.size(), tables.data(), inputs.data(),
                 outputs.data());
}

// `sum` grows with zeros to the length of `term`.
void xor_into(std::string& sum, std::string_view term) {
  // ISA-L's own XOR needs aligned buffers. A block that is wider than a register is slower.
  using Block = uint64_t __attribute__((vector_size(16)));
  if (sum.size() < term.size()) sum.resize(term.size());
  char* const out = sum.data();
  size_t done = 0;
  for (; done + sizeof(Block) <= term.size(); done += sizeof(Block)) {
    Block left;
    Block right;
    std::memcpy(&left, out + done, sizeof left);
    std::memcpy(&right, term.data() + done, sizeof right);
    left ^= right;
    std::memcpy(out + done, &left, sizeof left);
  }
  for (; done < term.size(); ++done) out[done] ^= term[done];
}

}  // namespace

std::vector<std::string> make_parity(std::string_view stripe, uint32_t data_shards,
                                     uint32_t count) {
  const size_t shard_bytes = stripe.size() / data_shards;
  std::vector<std::string> parity(count, std::string(shard_bytes, '\0'));
  std::vector<uint8_t*> inputs(data_shards);
  std::vector<uint8_t*> outputs(count);
  for (size_t i = 0; i < data_shards; ++i) inputs[i] = bytes_at(stripe.data() + i * shard_bytes);
  for (size_t i = 0; i < count; ++i) outputs[i] = bytes_at(parity[i].data());
  std::vector<uint8_t> matrix = generator(data_shards, data_shards + count);
  multiply(matrix.data() + size_t{data_shards} * data_shards, inputs, outputs, shard_bytes);
  return parity;
}

void rebuild_stripe(std::span<char> stripe, uint32_t data_shards,
                    const std::vector<uint32_t>& missing, std::span<const ParityShard> parity) {
  WEIR_CHECK(missing.size() == parity.size());
  if (missing.empty()) return;
  const size_t width = data_shards;
  const size_t shard_bytes = stripe.size() / width;
  const std::vector<uint8_t> matrix =
      generator(data_shards, std::ranges::max(parity, {}, &ParityShard::index).index + 1);

  // Each parity shard, less what the known data shards give to it, is a sum of the missing ones. So
  // only a matrix of their count need be inverted, however wide the stripe is.
  const size_t count = missing.size();
  std::vector<uint8_t> rows(count * width);
  std::vector<uint8_t> square(count * count);
  std::vector<std::string> sums(count, std::string(shard_bytes, '\0'));
  std::vector<uint8_t*> data(width);
  std::vector<uint8_t*> sums_at(count);
  std::vector<uint8_t*> holes(count);
  for (size_t i = 0; i < width; ++i) data[i] = bytes_at(stripe.data() + i * shard_bytes);
  for (size_t i = 0; i < count; ++i) {
    std::copy_n(&matrix[parity[i].index * width], width, &rows[i * width]);
    for (size_t j = 0; j < count; ++j) square[i * count + j] = rows[i * width + missing[j]];
    sums_at[i] = bytes_at(sums[i].data());
    holes[i] = data[missing[i]];
    std::fill_n(holes[i], shard_bytes, 0);
  }
  multiply(rows.data(), data, sums_at, shard_bytes);
  for (size_t i = 0; i < count; ++i)
    xor_into(sums[i], std::string_view(parity[i].bytes).substr(0, shard_bytes));

  std::vector<uint8_t> inverse(count * count);
  // Every square part of a Cauchy matrix has an inverse.
  WEIR_CHECK(gf_invert_matrix(square.data(), inverse.data(), count) == 0);
  multiply(inverse.data(), sums_at, holes, shard_bytes);
}

}  // namespace weir
