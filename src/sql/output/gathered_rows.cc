#include "sql/output/gathered_rows.h"

#include <algorithm>
#include <duckdb/common/types/interval.hpp>
#include <duckdb/main/query_result.hpp>

#include "base/bytes.h"

namespace weir {
namespace {

void add_texts(const Column& from, size_t rows, GatheredColumn& to) {
  const size_t at = to.values.size();
  to.values.resize(at + rows * sizeof(uint32_t));
  char* ends = to.values.data() + at;
  const auto before = static_cast<uint32_t>(to.heap.size());
  for (size_t row = 0; row < rows; ++row) {
    const uint32_t end = before + from.at<uint32_t>(row);
    std::memcpy(ends + row * sizeof end, &end, sizeof end);
  }
  to.heap += from.heap;
}

void add_intervals(const Column& from, size_t rows, GatheredColumn& to) {
  for (size_t row = 0; row < rows; ++row) {
    const auto [months, days, micros] = from.at<SqlInterval>(row);
    if (!from.is_null(row)) to.heap += duckdb::Interval::ToString({months, days, micros});
    ByteWriter(to.values).fixed(static_cast<uint32_t>(to.heap.size()));
  }
}

}  // namespace

std::vector<ColumnInfo> portable_columns(std::vector<ColumnInfo> columns) {
  duckdb::vector<std::string> names;
  for (const ColumnInfo& column : columns) names.push_back(column.name);
  duckdb::QueryResult::DeduplicateColumns(names);
  for (size_t index = 0; ColumnInfo & column : columns) {
    column.name = names[index++];
    if (column.type == SqlType::interval) column.type = SqlType::text;
  }
  return columns;
}

size_t GatheredColumn::null_count() const { return nulls.size() - std::ranges::count(nulls, 0); }

std::string as_bits(std::string_view bytes) {
  std::string bits((bytes.size() + 7) / 8, 0);
  for (size_t index = 0; index < bits.size(); ++index) {
    uint64_t eight = 0;
    bytes.copy(reinterpret_cast<char*>(&eight), sizeof eight, 8 * index);
    // The product has each byte's lowest bit in its top byte.
    bits[index] = static_cast<char>(eight * 0x0102'0408'1020'4080 >> 56);
  }
  return bits;
}

std::string GatheredColumn::validity(size_t rows) const {
  std::string bits = as_bits(nulls);
  bits.resize((rows + 7) / 8);
  for (char& eight : bits) eight = static_cast<char>(~eight);
  return bits;
}

void GatheredRows::add(const Batch& batch, const std::vector<ColumnInfo>& infos) {
  columns.resize(infos.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    const Column& from = batch.columns[index];
    GatheredColumn& to = columns[index];
    if (!from.nulls.empty() || !to.nulls.empty()) {
      to.nulls.resize(rows);
      (to.nulls += from.nulls).resize(rows + batch.rows);
    }
    const SqlType type = infos[index].type;
    if (type != SqlType::interval && !is_textual(type)) {
      to.values += from.values;
      continue;
    }
    if (rows == 0) to.values.assign(sizeof(uint32_t), 0);
    type == SqlType::interval ? add_intervals(from, batch.rows, to)
                              : add_texts(from, batch.rows, to);
  }
  rows += batch.rows;
}

size_t GatheredRows::bytes() const {
  size_t bytes = 0;
  for (const GatheredColumn& column : columns) bytes += column.values.size() + column.heap.size();
  return bytes;
}

void GatheredRows::clear() {
  rows = 0;
  for (GatheredColumn& column : columns) {
    for (std::string* part : {&column.nulls, &column.values, &column.heap}) part->clear();
  }
}

}  // namespace weir
