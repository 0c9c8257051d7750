#include "sql/parquet.h"

#include <duckdb/main/appender.hpp>
#include <duckdb/parser/keyword_helper.hpp>

#include "sql/containment.h"
#include "sql/conversion.h"

namespace weir {
namespace {

using namespace duckdb;

constexpr uint64_t kMemoryBytes = uint64_t{1} << 30;

template <class Work>
Status guarded(Work work) {
  try {
    work();
    return ok();
  } catch (const std::exception& exception) {
    return at("cannot write Parquet", status_of_exception(exception));
  }
}

}  // namespace

struct ParquetWriter::State {
  void run(const std::string& statement) const {
    const auto result = connection->Query(statement);
    if (result->HasError()) result->ThrowError();
  }

  std::string path;
  std::vector<ColumnInfo> columns;
  unique_ptr<DuckDB> database;
  unique_ptr<Connection> connection;
  unique_ptr<Appender> appender;
  DataChunk chunk;
};

ParquetWriter::ParquetWriter(std::string path) : state_(std::make_unique<State>()) {
  state_->path = std::move(path);
}

ParquetWriter::~ParquetWriter() = default;

Status ParquetWriter::begin(const std::vector<ColumnInfo>& columns) {
  return guarded([&, &state = *state_] {
    DBConfig config;
    config.options.maximum_memory = kMemoryBytes;
    config.options.maximum_threads = 2;
    config.options.temporary_directory = state.path + ".spill";
    config.options.autoload_known_extensions = false;
    state.database = make_uniq<DuckDB>(nullptr, &config);
    state.connection = make_uniq<Connection>(*state.database);
    state.columns = columns;
    vector<LogicalType> types;
    std::string select;
    for (const ColumnInfo& column : columns) {
      types.push_back(native_type(column));
      // Parquet would store a HUGEINT as a double.
      if (types.back() == LogicalType::HUGEINT) types.back() = LogicalType::DECIMAL(38, 0);
      select += fmt::format("NULL::{} AS {},", types.back().ToString(),
                            KeywordHelper::WriteQuoted(column.name, '"'));
    }
    state.run("CREATE TABLE answer AS SELECT " + select + " LIMIT 0");
    state.appender = make_uniq<Appender>(*state.connection, "answer");
    state.chunk.Initialize(*state.connection->context, types);
  });
}

Status ParquetWriter::add(const Batch& batch) {
  return guarded([&, &state = *state_] {
    state.chunk.Reset();
    fill_chunk(batch, state.columns, state.chunk);
    state.appender->AppendDataChunk(state.chunk);
  });
}

Status ParquetWriter::finish() {
  return guarded([&state = *state_] {
    state.appender->Close();
    state.run(fmt::format("COPY answer TO {} (FORMAT parquet, COMPRESSION zstd, USE_TMP_FILE true)",
                          KeywordHelper::WriteQuoted(state.path, '\'')));
  });
}

}  // namespace weir
