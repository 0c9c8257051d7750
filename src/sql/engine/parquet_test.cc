#include "sql/engine/parquet.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "sql/tables/conversion.h"

namespace weir {
namespace {

TEST(Parquet, EveryValueReadsBackExactly) {
  const std::string path = fmt::format("{}it's {}.parquet", testing::TempDir(), getpid());
  duckdb::DuckDB database(nullptr);
  duckdb::Connection connection(database);
  const auto written = connection.Query(R"(
      SELECT 18446744073709551615::HUGEINT - range AS "a ""b", range / 7, 1.25, range % 2 = 0,
             make_timestamptz(range * 1001), nullif(repeat('é', range % 30), ''),
             if(range % 2 = 0, -(0::DOUBLE), 0), to_microseconds((range - 9) * 9999999999)
      FROM range(5000))");
  const std::vector<ColumnInfo> columns =
      describe_columns(*connection.context, written->names, written->types);

  ParquetWriter writer(path);
  ASSERT_EQ(writer.begin(columns), ok());
  ChunkEncoder encoder(*connection.context);
  for (duckdb::DataChunk& chunk : written->Collection().Chunks()) {
    Batch batch;
    ASSERT_EQ(decode_batch(encoder.encode(chunk), columns, batch), ok());
    ASSERT_EQ(writer.add(batch), ok());
  }
  EXPECT_FALSE(std::filesystem::exists(path));
  ASSERT_EQ(writer.finish(), ok());

  const auto read = connection.ReadParquet(path, false)->Execute();
  std::filesystem::remove(path);
  EXPECT_EQ(read->names, written->names);
  auto& rows = read->Cast<duckdb::MaterializedQueryResult>();
  ASSERT_EQ(rows.RowCount(), written->RowCount());
  for (size_t row = 0; row < rows.RowCount(); ++row) {
    for (size_t column = 0; column < columns.size(); ++column) {
      ASSERT_EQ(rows.GetValue(column, row).ToString(), written->GetValue(column, row).ToString());
    }
  }
}

// Gives `writer` the numbers below a million, in two columns of one name.
Status add_many(ParquetWriter& writer, duckdb::Connection& connection) {
  const auto written = connection.Query("SELECT range AS n, range AS n FROM range(1000000)");
  const std::vector<ColumnInfo> columns =
      describe_columns(*connection.context, written->names, written->types);
  WEIR_TRY(writer.begin(columns));
  ChunkEncoder encoder(*connection.context);
  for (duckdb::DataChunk& chunk : written->Collection().Chunks()) {
    Batch batch;
    WEIR_TRY(decode_batch(encoder.encode(chunk), columns, batch));
    WEIR_TRY(writer.add(batch));
  }
  return ok();
}

TEST(Parquet, ManyRowGroupsKeepTheirOrderAndAnUnfinishedFileLeavesNothing) {
  const std::string folder = fmt::format("{}parquet-{}", testing::TempDir(), getpid());
  const std::string path = folder + "/a.parquet";
  duckdb::DuckDB database(nullptr);
  duckdb::Connection connection(database);
  const auto write = [&](bool finishes) {
    ParquetWriter writer(path);
    WEIR_TRY(add_many(writer, connection));
    return finishes ? writer.finish() : ok();
  };
  EXPECT_NE(write(true), ok());  // the folder is missing
  std::filesystem::create_directory(folder);
  ASSERT_EQ(write(false), ok());
  EXPECT_TRUE(std::filesystem::is_empty(folder));

  ASSERT_EQ(write(true), ok());
  const auto in_place = connection.Query(fmt::format(
      "SELECT count(*) FROM read_parquet('{}', file_row_number = true) WHERE n = file_row_number",
      path));
  EXPECT_EQ(in_place->GetValue(0, 0).GetValue<int64_t>(), 1'000'000);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace weir
