#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

#include "sql/output/spelling.h"
#include "sql/protocol/numerics.h"

namespace weir::pg {

// Spells one column's values as PostgreSQL does with DateStyle ISO and IntervalStyle postgres.
class TextValues {
 public:
  TextValues(const ColumnInfo& column, absl::TimeZone zone)
      : speller_(column), trims_(column.scale >= kNumericScale), zone_(zone) {}

  // Call it for each new batch whose column `index` is to be spelled.
  void prepare(const Batch& batch, size_t index);
  // Null unless `prepare` has spelled that row's value.
  const Speller::Prepared* prepared(size_t row) const {
    return prepared_ != nullptr && prepared_[row].size > 0 ? &prepared_[row] : nullptr;
  }
  // The value must not be null.
  void append(std::string& out, const Column& column, size_t row);

 private:
  void append_timestamp(std::string& out, int64_t micros, bool zoned);
  void enter_minute(int64_t second, bool zoned);

  Speller speller_;
  bool trims_;
  const Speller::Prepared* prepared_ = nullptr;
  absl::TimeZone zone_;
  // Rows come in runs within one minute, or at least one day, so the last one's spelling is kept.
  struct Minute {
    int64_t first_second;
    absl::CivilDay day;
    int offset_s;
    std::string before_seconds;
    std::string after_seconds;
  };
  std::optional<Minute> minute_;
};

}  // namespace weir::pg
