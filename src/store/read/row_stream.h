// A scan's rows, given to a fold a stretch of one series at a time.
#pragma once

#include "store/common/gallop.h"
#include "store/read/series_fold.h"

namespace weir::storage {

class RowStream {
 public:
  explicit RowStream(std::unique_ptr<Scan> scan) : scan_(std::move(scan)) {}

  // Whether the series has a row up to this time. Passes over those of earlier series.
  Result<bool> has_row(SeriesId series, int64_t to_ns) {
    while ((next_ = gallop(rows_.series, next_, rows_.size(), series)) == rows_.size()) {
      if (!scan_) return false;
      WEIR_ASSIGN(const bool more, scan_->next(rows_));
      next_ = 0;
      if (!more) scan_ = nullptr;
    }
    return rows_.series[next_] == series && rows_.time_ns[next_] <= to_ns;
  }

  // Adds those rows to `fold`, or drops them if that is null.
  Status feed(SeriesId series, int64_t to_ns, SeriesFold* fold) {
    for (;;) {
      WEIR_ASSIGN(const bool any, has_row(series, to_ns));
      if (!any) return ok();
      const size_t begin = next_;
      next_ = gallop(rows_.series, begin, rows_.size(), series + 1);
      if (rows_.time_ns[next_ - 1] > to_ns) next_ = gallop(rows_.time_ns, begin, next_, to_ns + 1);
      if (fold != nullptr) WEIR_TRY(fold->add(rows_, begin, next_));
    }
  }

 private:
  std::unique_ptr<Scan> scan_;
  Rows rows_;
  size_t next_ = 0;
};

}  // namespace weir::storage
