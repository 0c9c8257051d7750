#include "sql/output/spelled_rows.h"

#include <atomic>
#include <utility>

namespace weir {
namespace {

// About a millisecond of work, which is thirty times what a thread costs to start.
constexpr size_t kShareWeight = kBatchWeightMax / 2;
constexpr size_t kSharesAtOnce = 4;
// Long texts are mostly copied, which threads do not speed up, and may grow sixfold in each share.
constexpr size_t kValueWeightMax = 32;
// Of the whole process, which bounds their memory. Beyond that, each answer spells its own rows.
constexpr size_t kAllSharesMax = 16;
std::atomic<size_t> all_shares = 0;

template <bool kJson>
void append_rows(const Batch& batch, std::vector<Speller>& spellers, bool is_first,
                 std::string& text) {
  using Prepared = Speller::Prepared;
  TextOut out(text);
  std::vector<const Prepared*> columns;
  columns.reserve(spellers.size());
  for (Speller& speller : spellers)
    columns.push_back(speller.prepare(batch, columns.size(), kJson));
  const size_t row_bytes_max = columns.size() * sizeof(Prepared) + 3;
  for (size_t row = 0; row < batch.rows; ++row) {
    char* at = out.room(row_bytes_max);
    if (kJson) at = row == 0 && is_first ? std::copy_n("[", 1, at) : std::copy_n(",[", 2, at);
    for (size_t index = 0; const Prepared* cells : columns) {
      if (cells != nullptr && cells[row].size > 0) {
        std::memcpy(at, cells[row].text.data(), sizeof Prepared::text);
        at += cells[row].size;
      } else if (const Column& column = batch.columns[index]; column.is_null(row)) {
        if (kJson) at = std::copy_n("null", 4, at);
      } else {
        out.wrote(at);
        kJson ? spellers[index].append_json(column, row, out)
              : spellers[index].append_text(column, row, out);
        at = out.room(row_bytes_max);
      }
      *at++ = ',';
      ++index;
    }
    at[-1] = kJson ? ']' : '\n';
    out.wrote(at);
  }
}

}  // namespace

SpelledRows::SpelledRows(const std::vector<ColumnInfo>& columns, Speller::Quote quote, bool json)
    : columns_(columns), json_(json) {
  for (const ColumnInfo& column : columns) spellers_.emplace_back(column, quote);
}

SpelledRows::~SpelledRows() { all_shares -= spelling_.size(); }

void SpelledRows::add(const Batch& batch, std::string& out) {
  const size_t weight = batch.weight();
  const size_t before = std::exchange(weight_, weight_ + weight);
  const bool has_long_texts = weight > kValueWeightMax * batch.rows * columns_.size();
  if (before < kShareWeight || has_long_texts || all_shares >= kAllSharesMax) {
    flush(out);
    return (json_ ? append_rows<true> : append_rows<false>)(batch, spellers_, before == 0, out);
  }
  append_batch(batch, waiting_.batches.emplace_back());
  waiting_.weight += weight;
  if (waiting_.weight < kShareWeight) return;
  if (spelling_.size() == kSharesAtOnce) waiting_.text = take_share(out);
  begin_share();
}

void SpelledRows::flush(std::string& out) {
  if (!waiting_.batches.empty()) begin_share();
  while (!spelling_.empty()) take_share(out);
}

void SpelledRows::begin_share() {
  ++all_shares;
  spelling_.push_back(
      std::async([this, share = std::exchange(waiting_, {}), spellers = spellers_]() mutable {
        share.text.clear();
        for (Batch batch; const std::string& bytes : share.batches) {
          WEIR_CHECK(decode_batch(bytes, columns_, batch).ok());
          (json_ ? append_rows<true> : append_rows<false>)(batch, spellers, false, share.text);
        }
        return std::move(share.text);
      }));
}

// Returns its memory.
std::string SpelledRows::take_share(std::string& out) {
  std::string text = spelling_.front().get();
  spelling_.pop_front();
  --all_shares;
  out += text;
  return text;
}

}  // namespace weir
