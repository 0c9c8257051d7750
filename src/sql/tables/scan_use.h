// A bound use of a table whose rows belong to series.
#pragma once

#include "sql/tables/marks.h"
#include "sql/tables/tables.h"

namespace weir {

duckdb::LogicalType type_of(const ScanColumn& column);

struct ScanUse final : TableUse {
  // `timed` if conditions on time and time_ns may narrow the scan.
  explicit ScanUse(bool timed);

  duckdb::unique_ptr<duckdb::FunctionData> Copy() const override;

  ScanColumns columns = name_and_time_columns();
  std::optional<ScanKind> kind;  // absent while a scan reads only names
  std::optional<Mark> mark;
  std::optional<Mark> since;  // for changes
  // A statement is described with NULL for its parameters, so a bad argument fails only on running.
  Status argument_error;
  bool joins_only_constants = false;  // no join above it has a table on its other side
  bool may_be_cut = false;         // by time: nothing above it needs a series' rows in their order
  bool is_read_by_series = false;  // by a window, so a long scan gets a thread for each series
};

struct SelectedSeries {
  NameTable* names = nullptr;
  std::span<const SeriesId> series;
};

struct ScanSize {
  size_t parts = 0;  // for as many threads
  size_t series = 0;
  std::vector<int64_t> cuts_ns;  // between the parts, if each has later times than the one before
  std::vector<SelectedSeries> selected;  // by each part, until the scan runs
};

// Pins and selects ahead of DuckDB, for a plan that has no other scan. If the plan `only_passes_on`
// the rows, one thread reads them.
ScanSize open_scan(duckdb::ClientContext& context, duckdb::TableFunctionInitInput& input,
                   bool only_passes_on);

// All of a table function but its name, arguments and bind.
void make_scan_function(duckdb::TableFunction& function);
bool gives_row_per_series(const ScanUse& use);
// Makes the scan give this column of its table, unless it does already.
duckdb::ColumnBinding read_column(duckdb::LogicalGet& get, duckdb::idx_t column);
// Null unless `plan` scans such a table.
ScanUse* scan_use_of(duckdb::LogicalOperator& plan);

}  // namespace weir
