#include "sql/protocol/batch.h"

#include "base/bytes.h"

namespace weir {
namespace {

size_t run_count(const Column& column) { return column.values.size() / sizeof(uint32_t); }

bool has_sound_texts(const Column& column, size_t rows) {
  const size_t runs = column.run_ends.empty() ? rows : column.run_ends.size() / sizeof(uint32_t);
  if (column.values.size() != runs * sizeof(uint32_t)) return false;
  if (runs == 0) return rows == 0;
  for (size_t run = 1; run < runs; ++run) {
    if (column.at<uint32_t>(run) < column.at<uint32_t>(run - 1)) return false;
    if (column.end_of_run(run) <= column.end_of_run(run - 1)) return false;
  }
  return column.at<uint32_t>(runs - 1) <= column.heap.size() && column.end_of_run(0) > 0 &&
         column.end_of_run(runs - 1) == rows;
}

}  // namespace

size_t Column::bytes_saved() const {
  if (run_ends.empty()) return 0;
  size_t bytes = 0;
  for (size_t run = 0, row = 0; run < run_count(*this); row = end_of_run(run++)) {
    bytes += (end_of_run(run) - row - 1) * text_of_run(run).size();
  }
  return bytes;
}

size_t Batch::weight() const {
  size_t bytes = 0;
  for (const Column& column : columns) {
    bytes += column.nulls.size() + column.values.size() + column.heap.size() + column.bytes_saved();
  }
  return batch_weight(bytes, rows * columns.size());
}

void append_each_text(const Column& column, size_t rows, std::string& ends, std::string& heap) {
  auto end = static_cast<uint32_t>(heap.size());
  heap.resize(end + column.heap.size() + column.bytes_saved());
  ends.resize(ends.size() + rows * sizeof end);
  char* const first = ends.data() + ends.size() - rows * sizeof end;
  for (size_t run = 0, row = 0; row < rows; ++run) {
    const std::string_view text = column.text_of_run(run);
    for (const size_t last = column.end_of_run(run); row < last; ++row) {
      if (!text.empty()) end += text.copy(&heap[end], text.size());
      std::memcpy(first + row * sizeof end, &end, sizeof end);
    }
  }
  heap.resize(end);
}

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
  bool sound = batch.rows <= kBatchWeightMax;
  for (const ColumnInfo& info : columns) {
    Column column{.nulls = in.sized(), .values = in.sized(), .heap = in.sized()};
    if (is_textual(info.type) && column.values.empty() && batch.rows > 0) {
      column.values = in.sized();
      column.run_ends = in.sized();
    } else if (column.values.empty() && !column.nulls.empty()) {
      static const std::string kZeros(kNullRowsMax * sizeof(__int128), 0);
      column.values = std::string_view(kZeros).substr(0, batch.rows * value_width(info.type));
    }
    sound = sound && (column.nulls.empty() || column.nulls.size() == batch.rows) &&
            (is_textual(info.type) ? has_sound_texts(column, batch.rows)
                                   : column.values.size() == batch.rows * value_width(info.type));
    batch.columns.push_back(column);
  }
  return sound && in.finished() ? ok() : corrupt("a malformed batch of {} bytes", bytes.size());
}

void append_column(const Column& column, std::string& bytes) {
  ByteWriter out(bytes);
  out.sized(column.nulls);
  out.sized(column.run_ends.empty() ? column.values : "");
  out.sized(column.heap);
  if (column.run_ends.empty()) return;
  out.sized(column.values);
  out.sized(column.run_ends);
}

void append_batch(const Batch& batch, std::string& bytes) {
  ByteWriter(bytes).varint(batch.rows);
  for (const Column& column : batch.columns) append_column(column, bytes);
}

void append_batch_without_runs(const Batch& batch, std::string& bytes) {
  ByteWriter(bytes).varint(batch.rows);
  for (const Column& column : batch.columns) {
    std::string ends;
    std::string heap;
    if (!column.run_ends.empty()) append_each_text(column, batch.rows, ends, heap);
    append_column(column.run_ends.empty() ? column : Column{column.nulls, ends, heap}, bytes);
  }
}

}  // namespace weir
