#include "span/interleave.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "span/rows.h"

namespace weir::codec {
namespace {

// A round aims at this many rows, which with their sorted copy stay in the processor's cache.
constexpr size_t kRoundRows = 16384;
// But it must take enough from an input to be worth the visit.
constexpr size_t kQuotaMin = 48;
constexpr size_t kQuotaMax = 4096;

template <class T>
void erase_front(std::vector<T>& column, size_t count) {
  column.erase(column.begin(), column.begin() + std::min(count, column.size()));
}

}  // namespace

void drop_front(Rows& rows, size_t count) {
  if (count == 0) return;
  erase_front(rows.series, count);
  erase_front(rows.time_ns, count);
  erase_front(rows.type, count);
  erase_front(rows.bits, count);
  erase_front(rows.position, count);
  if (rows.texts.empty()) return;
  constexpr size_t kUnused = std::numeric_limits<size_t>::max();
  std::vector<size_t> new_index(rows.texts.size(), kUnused);
  std::vector<std::string> kept;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (rows.type[i] != ValueType::string) continue;
    size_t& index = new_index[rows.bits[i]];
    if (index == kUnused) {
      index = kept.size();
      kept.push_back(std::move(rows.texts[rows.bits[i]]));
    }
    rows.bits[i] = index;
  }
  rows.texts = std::move(kept);
}

void Interleaver::add_input(SpanReader reader, uint64_t first_tick) {
  inputs_.push_back({.reader = std::move(reader), .first_tick = first_tick});
}

// Decodes until more than `quota` rows are ready, so that block ends do not cut rounds short.
Status Interleaver::top_up(Input& input, size_t quota) {
  while (!input.drained && input.left() <= quota) {
    WEIR_ASSIGN(const BlockInfo* block, input.reader.next_block());
    input.drained = block == nullptr;
    if (input.drained) break;
    WEIR_TRY(input.reader.decode_with_ticks(*block, block_));
    drop_front(input.rows, std::exchange(input.next, 0));
    // Growing by doubling would nearly double the memory of the whole merge.
    const size_t size = input.rows.size() + block_.size();
    input.rows.series.reserve(size);
    input.rows.time_ns.reserve(size);
    input.rows.bits.reserve(size);
    append_rows(input.rows, block_, 0, block_.size());
  }
  return ok();
}

Interleaver::Key Interleaver::key_of(size_t input, size_t row) const {
  const Rows& rows = inputs_[input].rows;
  return {rows.series[row], rows.time_ns[row], input};
}

void Interleaver::take(Input& input, size_t count, Rows& to) {
  Rows& rows = input.rows;
  Piece piece{&rows, input.next, input.next + count, input.first_tick};
  input.next = piece.end;
  round_.push_back(piece);
  if (rows.texts.empty()) return;
  // The rows are not read again, so their indexes can be changed to those of the texts' copies.
  constexpr size_t kNotCopied = std::numeric_limits<size_t>::max();
  copies_.assign(rows.texts.size(), kNotCopied);
  for (size_t i = piece.begin; i < piece.end; ++i) {
    if (rows.type[i] != ValueType::string) continue;
    size_t& copy = copies_[rows.bits[i]];
    if (copy == kNotCopied) {
      copy = to.texts.size();
      to.texts.push_back(rows.texts[rows.bits[i]]);
    }
    rows.bits[i] = copy;
  }
}

Result<bool> Interleaver::append_round(Rows& to) {
  const size_t quota = std::clamp(kRoundRows / inputs_.size(), kQuotaMin, kQuotaMax);
  // The cut is the earliest of the inputs' quota-th rows, so no input has more before it.
  std::optional<Key> cut;
  for (size_t i = 0; i < inputs_.size(); ++i) {
    WEIR_TRY(top_up(inputs_[i], quota));
    if (inputs_[i].left() <= quota) continue;
    const Key key = key_of(i, inputs_[i].next + quota - 1);
    if (!cut || key < *cut) cut = key;
  }
  round_.clear();
  for (size_t i = 0; i < inputs_.size(); ++i) {
    Input& input = inputs_[i];
    size_t count = std::min(input.left(), quota);
    if (cut && std::get<2>(*cut) != i) {
      if (count == 0 || key_of(i, input.next) > *cut) continue;
      const auto rows = std::views::iota(input.next, input.next + count);
      count =
          std::ranges::partition_point(rows, [&](size_t row) { return key_of(i, row) < *cut; }) -
          rows.begin();
    }
    take(input, count, to);
  }
  sorter_.append_sorted(round_, to);
  return cut.has_value();
}

}  // namespace weir::codec
