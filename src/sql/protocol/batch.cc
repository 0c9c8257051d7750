#include "sql/protocol/batch.h"

#include "base/bytes.h"

namespace weir {

size_t value_width(SqlType type) {
  switch (type) {
    case SqlType::boolean:
      return 1;
    case SqlType::int16:
      return 2;
    case SqlType::int64:
    case SqlType::float64:
    case SqlType::time:
    case SqlType::timestamp:
    case SqlType::timestamptz:
      return 8;
    case SqlType::numeric:
    case SqlType::interval:
      return 16;
    default:
      return 4;
  }
}

bool is_textual(SqlType type) { return type >= SqlType::text || type == SqlType::unknown; }

Status decode_batch(std::string_view bytes, const std::vector<ColumnInfo>& columns, Batch& batch) {
  ByteReader in(bytes);
  batch.rows = in.varint();
  batch.columns.clear();
  bool sound = batch.rows <= bytes.size();
  for (const ColumnInfo& info : columns) {
    const Column column{.nulls = in.sized(), .values = in.sized(), .heap = in.sized()};
    sound = sound && (column.nulls.empty() || column.nulls.size() == batch.rows) &&
            column.values.size() == batch.rows * value_width(info.type);
    for (size_t row = 0; sound && is_textual(info.type) && row < batch.rows; ++row) {
      sound = column.at<uint32_t>(row) <= column.heap.size();
    }
    batch.columns.push_back(column);
  }
  return sound && in.finished() ? ok() : corrupt("a malformed batch of {} bytes", bytes.size());
}

void append_column(const Column& column, std::string& bytes) {
  ByteWriter out(bytes);
  out.sized(column.nulls);
  out.sized(column.values);
  out.sized(column.heap);
}

}  // namespace weir
