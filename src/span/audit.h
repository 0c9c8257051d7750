// The rules that every span obeys. The writer applies them to what it is given, where a breach is
// `invalid`, and verification to what it reads.
#pragma once

#include <functional>

#include "span/block.h"
#include "span/layout.h"

namespace weir::codec {

Status as_corrupt(const Status& status);

Status audit_header(const SpanHeader& header);

// `named` are the series of the span's names, and `used` those of its rows, sorted.
Status audit_sections(const SpanHeader& header, const SpanNotes& notes,
                      std::span<const SeriesId> named, std::span<const SeriesId> used);

// Hears of each row that has the series, time and tick of the one before.
using RewriteListener = std::function<void(SeriesId series, int64_t time_ns)>;

// As `verify`.
Status verify_rows(const Span& span, RewriteListener on_rewrite);

// Takes all of a span's rows in order, checks them, and sums them up.
class RowAudit {
 public:
  explicit RowAudit(const TickTable& table, RewriteListener on_rewrite = {})
      : table_(table), on_rewrite_(std::move(on_rewrite)) {}

  Status add(Slice slice);
  // For rows without values, which then are not in the checksum.
  Status add_unhashed(const Rows& rows);

  uint64_t row_count() const { return row_count_; }
  uint64_t row_checksum() const { return row_checksum_; }
  const std::vector<SeriesId>& used_series() const { return used_series_; }

 private:
  struct LastRow {
    int64_t series = -1;
    int64_t time_ns = 0;
    uint64_t tick = 0;
  };

  // Null if the span has one tick.
  const Position* ticks_of(const Rows& rows) const {
    return table_.size() > 1 ? rows.position.data() : nullptr;
  }
  Status add_order(Slice slice);
  bool add_repeat(const Slice& slice, size_t row);

  const TickTable& table_;
  RewriteListener on_rewrite_;
  uint64_t row_count_ = 0;
  uint64_t row_checksum_ = 0;
  std::vector<SeriesId> used_series_;
  LastRow last_;
  uint64_t last_rewrite_ = 0;  // its number among all rows
  uint64_t rewrites_ = 0;      // how many rows before that one share its series, time and tick
};

}  // namespace weir::codec
