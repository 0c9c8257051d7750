#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"
#include "sql/output/formats.h"
#include "sql/tables/conversion.h"

namespace weir {
namespace {

void write_parquet(duckdb::Connection& connection, duckdb::MaterializedQueryResult& rows,
                   const std::string& path) {
  const std::vector<ColumnInfo> columns =
      describe_columns(*connection.context, rows.names, rows.types);
  const auto format = parquet_format();
  std::string bytes;
  format->begin(columns, bytes);
  ChunkEncoder encoder(*connection.context);
  for (duckdb::DataChunk& chunk : rows.Collection().Chunks()) {
    Batch batch;
    ASSERT_EQ(decode_batch(encoder.encode(chunk), columns, batch), ok());
    format->add(batch, bytes);
  }
  format->end({}, bytes);
  ASSERT_EQ(publish_file(posix_file_system(), path, bytes), ok());
}

TEST(Parquet, EveryValueReadsBackExactly) {
  const std::string path = fmt::format("{}it's {}.parquet", testing::TempDir(), getpid());
  duckdb::DuckDB database(nullptr);
  duckdb::Connection connection(database);
  const auto written = connection.Query(R"(
      SELECT 18446744073709551615::HUGEINT - range AS "a ""b", range / 7, 1.25, range % 2 = 0,
             make_timestamptz(range * 1001), nullif(repeat('é', range % 30), ''),
             if(range % 2 = 0, -(0::DOUBLE), 0), to_microseconds((range - 9) * 9999999999),
             nullif(range % 3, 0) = 1, nullif(range % 9 - 4, 1)::SMALLINT, -range::HUGEINT, 0.5::FLOAT,
             DATE '2024-01-01' + range::INT, TIME '12:30', make_timestamp(range), 'a'::BLOB, NULL,
             nullif(range // 7 % 300, 2)::TEXT AS key, 'é' AS field, NULL::TEXT AS op
      FROM range(5000))");
  write_parquet(connection, *written, path);

  const auto read = connection.ReadParquet(path, false)->Execute();
  std::filesystem::remove(path);
  EXPECT_EQ(read->names, written->names);
  auto& rows = read->Cast<duckdb::MaterializedQueryResult>();
  ASSERT_EQ(rows.RowCount(), written->RowCount());
  for (size_t row = 0; row < rows.RowCount(); ++row) {
    for (size_t column = 0; column < rows.ColumnCount(); ++column) {
      ASSERT_EQ(rows.GetValue(column, row).ToString(), written->GetValue(column, row).ToString());
    }
  }
}

TEST(Parquet, ManyRowGroupsKeepTheirOrderAndHaveTrueBounds) {
  const std::string path = fmt::format("{}many-{}.parquet", testing::TempDir(), getpid());
  duckdb::DuckDB database(nullptr);
  duckdb::Connection connection(database);
  write_parquet(connection, *connection.Query("SELECT range AS n, -range AS n FROM range(5000000)"),
                path);
  const auto some = connection.Query(
      fmt::format("SELECT count(*) FROM '{}' WHERE n_1 BETWEEN -999999 AND -700000", path));
  EXPECT_EQ(some->GetValue(0, 0).GetValue<int64_t>(), 300'000);
  const auto in_place = connection.Query(fmt::format(
      "SELECT count(*) FROM read_parquet('{}', file_row_number = true) WHERE n = file_row_number",
      path));
  EXPECT_EQ(in_place->GetValue(0, 0).GetValue<int64_t>(), 5'000'000);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace weir
