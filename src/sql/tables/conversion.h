// Between DuckDB's types and those of batch.h.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/session.h"

namespace weir {

ColumnInfo describe_column(std::string name, const duckdb::LogicalType& type);
// Of an answer. A value of the type JSON is JSON to PostgreSQL's clients, and a text to others.
std::vector<ColumnInfo> describe_columns(const duckdb::ClientContext& context,
                                         const std::vector<std::string>& names,
                                         const std::vector<duckdb::LogicalType>& types);
// A type whose values lie in memory as the column's do, unless they are textual.
duckdb::LogicalType native_type(const ColumnInfo& column);

// These throw if the value does not fit its type.
duckdb::Value cast_value(duckdb::ClientContext& context, const duckdb::Value& value,
                         const duckdb::LogicalType& type);
duckdb::Value parameter_value(duckdb::ClientContext& context, const Parameter& parameter);

class ChunkEncoder {
 public:
  explicit ChunkEncoder(duckdb::ClientContext& context) : context_(context) {}

  // In the form that `decode_batch` reads. Valid until the next call.
  std::string_view encode(duckdb::DataChunk& chunk);
  // By the runs of that batch.
  size_t bytes_saved() const { return bytes_saved_; }

 private:
  void add_column(duckdb::Vector& vector, size_t rows);
  template <class Same, class Spell>
  void add_runs(const duckdb::Vector& vector, const duckdb::UnifiedVectorFormat& cells, size_t rows,
                Same same, Spell spell);
  void add_texts(duckdb::Vector& vector, size_t rows, bool json);
  void add_tags(duckdb::Vector& vector, size_t rows);

  duckdb::ClientContext& context_;
  std::string bytes_;
  size_t bytes_saved_ = 0;
  std::string nulls_;
  std::vector<uint32_t> ends_;
  std::vector<uint32_t> run_ends_;
  std::string heap_;
};

}  // namespace weir
