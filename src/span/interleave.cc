#include "span/interleave.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "base/vectorized.h"
#include "span/quarters.h"
#include "span/rows.h"
#include "span/scan.h"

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
// Finding a stretch costs as much as sorting this many rows, and one for each input.
constexpr int64_t kStretchCost = 32;
constexpr int64_t kCreditMax = 4096;
// A block costs about 100 bytes of its own, so smaller ones are better joined.
constexpr size_t kCopiedRowsMin = 4096;
constexpr size_t kCopiedBytesMin = 4096;
// Only a backlog is merged from many files at once, and then time counts for more than the 1.4% of
// bytes that it costs to leave a 50 Hz series in blocks of a minute (journal/settling.md).
constexpr size_t kCopiedRowsMinAmongMany = 2048;
// An input that holds this much text reads no further ahead.
constexpr size_t kTextBytesAheadMax = 1 << 20;

size_t text_bytes(const Rows& rows) {
  size_t bytes = 0;
  for (const std::string& text : rows.texts) bytes += text.size();
  return bytes;
}

WEIR_VECTORIZED void shift_all(std::span<Position> positions, uint64_t offset) {
  for (Position& position : positions) position.value += offset;
}

void append_piece(const Piece& piece, Rows& to) {
  const Rows& from = *piece.rows;
  const auto append = [&](auto& column, const auto& source) {
    column.insert(column.end(), source.data() + piece.begin, source.data() + piece.end);
  };
  append(to.series, from.series);
  append(to.time_ns, from.time_ns);
  append(to.type, from.type);
  append(to.bits, from.bits);
  if (from.position.empty()) return to.position.resize(to.size(), {piece.position_offset});
  append(to.position, from.position);
  shift_all(std::span(to.position).last(piece.end - piece.begin), piece.position_offset);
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
  for_each_of_type(rows.type, ValueType::string, [&](size_t i) {
    size_t& index = new_index[rows.bits[i]];
    if (index == kUnused) {
      index = kept.size();
      kept.push_back(std::move(rows.texts[rows.bits[i]]));
    }
    rows.bits[i] = index;
  });
  rows.texts = std::move(kept);
}

void Interleaver::add_input(SpanReader reader, uint64_t first_tick) {
  inputs_.push_back({.reader = std::move(reader), .first_tick = first_tick});
}

Status Interleaver::find_block(Input& input) {
  if (input.block != nullptr || input.drained) return ok();
  WEIR_ASSIGN(input.block, input.reader.next_block());
  input.drained = input.block == nullptr;
  return ok();
}

// Of the input's next block. An older version's values would miss what the current one saves.
bool Interleaver::is_worth_copying(const Input& input) const {
  const BlockInfo& block = *input.block;
  const Span& span = input.reader.span();
  const size_t rows_min = inputs_.size() > kFewInputsMax ? kCopiedRowsMinAmongMany : kCopiedRowsMin;
  return block.row_count >= rows_min && block.size >= kCopiedBytesMin && block.has_summary &&
         block.summary.times_rise && !block.continues_time &&
         lie_in_one_quarter(block.min_time_ns, block.max_time_ns) &&
         span.version() == kSpanVersion && span.header().kind == SpanKind::sealed && may_copy_ &&
         may_copy_(block.first_series);
}

Status Interleaver::copy_block(Input& input) {
  copy_.info = *std::exchange(input.block, nullptr);
  WEIR_ASSIGN(copy_.bytes, input.reader.decode_timing(copy_.info, copy_.rows));
  copy_.rows.position.resize(copy_.rows.size());
  shift_all(copy_.rows.position, input.first_tick);
  has_copy_ = true;
  return ok();
}

// Decodes until more than `low_rows` are ready, or the next block might be copied.
Status Interleaver::top_up(Input& input, size_t low_rows) {
  while (!input.drained && input.left() <= low_rows) {
    if (input.left() > 0 && text_bytes(input.rows) > kTextBytesAheadMax) break;
    WEIR_TRY(find_block(input));
    if (input.drained || is_worth_copying(input)) break;
    const BlockInfo& block = *std::exchange(input.block, nullptr);
    if (input.left() == 0) {
      input.next = 0;
      WEIR_TRY(input.reader.decode_with_ticks(block, input.rows));
      continue;
    }
    WEIR_TRY(input.reader.decode_with_ticks(block, block_));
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

// No row of the input's next block comes before this.
Interleaver::Key Interleaver::next_key(size_t input) const {
  const BlockInfo& block = *inputs_[input].block;
  return {block.first_series, block.min_time_ns, input};
}

size_t Interleaver::rows_before(Key key, size_t input, size_t count_max) const {
  const size_t next = inputs_[input].next;
  const auto rows = std::views::iota(next, next + count_max);
  return std::ranges::partition_point(rows, [&](size_t row) { return key_of(input, row) < key; }) -
         rows.begin();
}

Piece Interleaver::take(Input& input, size_t count, Rows& to) {
  const Piece piece{&input.rows, input.next, input.next + count, input.first_tick, true};
  input.next = piece.end;
  carry_texts(input.rows, piece, to);
  return piece;
}

void Interleaver::carry_texts(Rows& rows, const Piece& piece, Rows& to) {
  if (rows.texts.empty()) return;
  // The rows are not read again, so their indexes can be changed to those of the texts' copies.
  constexpr size_t kNotCopied = std::numeric_limits<size_t>::max();
  copies_.assign(rows.texts.size(), kNotCopied);
  const auto types = std::span(rows.type).subspan(piece.begin, piece.end - piece.begin);
  for_each_of_type(types, ValueType::string, [&](size_t i) {
    uint64_t& index = rows.bits[piece.begin + i];
    size_t& copy = copies_[index];
    if (copy == kNotCopied) {
      copy = to.texts.size();
      to.texts.push_back(rows.texts[index]);
    }
    index = copy;
  });
}

// The earliest of the inputs' last rows within the quota, so that no input has more before it.
// Nothing if all that is left fits in this round.
Result<std::optional<Interleaver::Key>> Interleaver::find_cut() {
  // Among many inputs, block ends would cut rounds short. Among few, a short round costs less than
  // joining two blocks.
  const size_t low_rows = inputs_.size() > kFewInputsMax ? quota_ : 0;
  std::optional<Key> cut;
  for (size_t i = 0; i < inputs_.size(); ++i) {
    Input& input = inputs_[i];
    if (input.left() <= quota_) WEIR_TRY(top_up(input, low_rows));
    if (input.drained && input.left() <= quota_) continue;
    const Key key = input.block != nullptr && input.left() <= quota_
                        ? next_key(i)
                        : key_of(i, input.next + std::min(input.left(), quota_) - 1);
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

// Gives how many rows it has, which may be none, or nothing at the end. A block is decoded only
// once its turn has come, since those of dozens of inputs would not stay in the processor's cache.
Result<std::optional<size_t>> Interleaver::append_stretch(Rows& to) {
  std::optional<Key> first;
  std::optional<Key> second;
  for (size_t i = 0; i < inputs_.size(); ++i) {
    Input& input = inputs_[i];
    if (input.left() == 0) WEIR_TRY(find_block(input));
    if (input.left() == 0 && input.drained) continue;
    const Key key = input.left() > 0 ? key_of(i, input.next) : next_key(i);
    if (!first || key < *first) {
      second = std::exchange(first, key);
    } else if (!second || key < *second) {
      second = key;
    }
  }
  if (!first) return std::nullopt;
  const size_t index = std::get<2>(*first);
  Input& input = inputs_[index];
  if (input.left() == 0) {
    const BlockInfo& block = *input.block;
    const bool stands_alone =
        !second || Key(block.last_series, block.max_time_ns, SIZE_MAX) < *second;
    const bool rewrites = to.size() > 0 && to.series.back() == block.first_series &&
                          to.time_ns.back() == block.min_time_ns;
    if (stands_alone && !rewrites && is_worth_copying(input)) {
      WEIR_TRY(copy_block(input));
      return copy_.rows.size();
    }
    Rows& rows = stands_alone ? block_ : input.rows;
    WEIR_TRY(input.reader.decode_with_ticks(*std::exchange(input.block, nullptr), rows));
    if (stands_alone) {
      const Piece whole{&rows, 0, rows.size(), input.first_tick};
      carry_texts(rows, whole, to);
      append_piece(whole, to);
      return rows.size();
    }
    input.next = 0;
  }
  const size_t count = second ? rows_before(*second, index, input.left()) : input.left();
  append_piece(take(input, count, to), to);
  return count;
}

Result<bool> Interleaver::append_round(Rows& to) {
  has_copy_ = false;
  if (credit_ < 0) {
    credit_ = 0;
    return append_sorted(to);
  }
  const size_t texts = to.texts.size();
  for (size_t taken = 0;
       !has_copy_ && credit_ >= 0 && taken < kRoundRows && to.texts.size() == texts;) {
    WEIR_ASSIGN(const std::optional<size_t> count, append_stretch(to));
    if (!count) return false;
    taken += *count;
    credit_ += static_cast<int64_t>(*count) - kStretchCost - std::ssize(inputs_);
    credit_ = std::min(credit_, kCreditMax);
  }
  return true;
}

Result<bool> Interleaver::append_sorted(Rows& to) {
  quota_ = std::max(quota_, kQuotaMin);
  WEIR_ASSIGN(const std::optional<Key> cut, find_cut());
  round_.clear();
  for (size_t i = 0; i < inputs_.size(); ++i) {
    Input& input = inputs_[i];
    size_t count = std::min(input.left(), quota_);
    if (cut && std::get<2>(*cut) != i) {
      if (count == 0 || key_of(i, input.next) > *cut) continue;
      count = rows_before(*cut, i, count);
    }
    round_.push_back(take(input, count, to));
  }
  const size_t before = to.size();
  sorter_.append_sorted(round_, to);
  adapt_quota(to.size() - before);
  return cut.has_value();
}

}  // namespace weir::codec
