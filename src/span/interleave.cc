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
// But it must take this many rows an input, on average, to be worth the visits.
constexpr size_t kTakenMin = 48;
constexpr size_t kQuotaMin = 48;
// For 830 inputs, 18 MB on top of their blocks.
constexpr size_t kQuotaMax = 1024;
constexpr size_t kFewInputsMax = 16;
// An input that holds this much text reads no further ahead.
constexpr size_t kTextBytesAheadMax = 1 << 20;

size_t text_bytes(const Rows& rows) {
  size_t bytes = 0;
  for (const std::string& text : rows.texts) bytes += text.size();
  return bytes;
}

}  // namespace

void drop_front(Rows& rows, size_t count) {
  if (count == 0) return;
  for_each_column(rows, [&](auto& column) {
    column.erase(column.begin(), column.begin() + std::min(count, column.size()));
  });
  drop_unused_texts(rows);
}

void drop_unused_texts(Rows& rows) {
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

// Among many inputs, decodes until more than a quota of rows are ready, so that block ends do not
// cut rounds short. Among few, a short round costs less than joining two blocks.
Status Interleaver::top_up(Input& input, ReusableBlocks* reusable) {
  const size_t low_rows = inputs_.size() > kFewInputsMax ? quota_ : 0;
  while (!input.drained && input.left() <= low_rows) {
    if (input.left() > 0 && text_bytes(input.rows) > kTextBytesAheadMax) break;
    WEIR_ASSIGN(const BlockInfo* block, input.reader.next_block());
    input.drained = block == nullptr;
    if (input.drained) break;
    if (reusable != nullptr) WEIR_TRY(reusable->offer(input.reader.span(), *block));
    if (input.left() == 0) {
      input.next = 0;
      WEIR_TRY(input.reader.decode_with_ticks(*block, input.rows));
      continue;
    }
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
  Piece piece{&rows, input.next, input.next + count, input.first_tick, true};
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

// The earliest of the inputs' last rows within the quota, so that no input has more before it.
// Nothing if all that is left fits in this round.
Result<std::optional<Interleaver::Key>> Interleaver::find_cut(ReusableBlocks* reusable) {
  std::optional<Key> cut;
  for (size_t i = 0; i < inputs_.size(); ++i) {
    Input& input = inputs_[i];
    if (input.left() <= quota_) WEIR_TRY(top_up(input, reusable));
    if (input.drained && input.left() <= quota_) continue;
    const Key key = key_of(i, input.next + std::min(input.left(), quota_) - 1);
    if (!cut || key < *cut) cut = key;
  }
  return cut;
}

// Where a series has more than a quota of rows in each input, a round takes from one input only.
void Interleaver::adapt_quota(size_t taken) {
  if (taken < std::max(kRoundRows / 2, kTakenMin * inputs_.size())) {
    quota_ = std::min(2 * quota_, kQuotaMax);
  } else if (taken > std::max(4 * kRoundRows, 8 * kTakenMin * inputs_.size())) {
    quota_ = std::max(quota_ / 2, kQuotaMin);
  }
}

Result<bool> Interleaver::append_round(Rows& to, ReusableBlocks* reusable) {
  quota_ = std::max(quota_, kQuotaMin);
  WEIR_ASSIGN(const std::optional<Key> cut, find_cut(reusable));
  round_.clear();
  for (size_t i = 0; i < inputs_.size(); ++i) {
    Input& input = inputs_[i];
    size_t count = std::min(input.left(), quota_);
    if (cut && std::get<2>(*cut) != i) {
      if (count == 0 || key_of(i, input.next) > *cut) continue;
      const auto rows = std::views::iota(input.next, input.next + count);
      count =
          std::ranges::partition_point(rows, [&](size_t row) { return key_of(i, row) < *cut; }) -
          rows.begin();
    }
    take(input, count, to);
  }
  const size_t before = to.size();
  sorter_.append_sorted(round_, to);
  adapt_quota(to.size() - before);
  return cut.has_value();
}

}  // namespace weir::codec
