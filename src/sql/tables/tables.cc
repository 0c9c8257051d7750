#include "sql/tables/tables.h"

namespace weir {
namespace {

using namespace duckdb;

void take_filters(ClientContext&, LogicalGet& get, FunctionData* use,
                  vector<ExpressionPtr>& conditions) {
  use->Cast<TableUse>().filters.absorb(get, conditions);
}

// Without this, DuckDB would copy a plan by binding the table again, and lose its filters.
void refuse_copy(Serializer&, optional_ptr<FunctionData>, const TableFunction& function) {
  throw NotImplementedException("a scan of %s cannot be serialized", function.name);
}

}  // namespace

const char* const kTableViewsSql = R"sql(
CREATE VIEW samples AS FROM read_samples();
CREATE VIEW series AS FROM read_series();
CREATE VIEW sensors AS FROM read_sensors();
CREATE VIEW amendments AS FROM read_amendments();
CREATE VIEW readings AS FROM read_readings();
CREATE VIEW latest AS FROM read_latest();
CREATE VIEW corrections AS FROM read_corrections();
CREATE VIEW deletions AS FROM read_deletions();
CREATE VIEW conflicts AS FROM read_conflicts();
CREATE VIEW chains AS FROM read_chains();
CREATE VIEW lineage_breaks AS FROM read_lineage_breaks();
CREATE VIEW audit AS FROM read_audit();

CREATE MACRO mark() AS (FROM weir_mark());
CREATE MACRO convert_mark(given, sensors := '') AS (FROM weir_converted_mark(given, sensors));
CREATE MACRO next_mark(since, "rows") AS (FROM weir_next_mark(since, "rows"::BIGINT));
)sql";

void adopt(TableFunction& function) {
  function.pushdown_complex_filter = take_filters;
  function.serialize = refuse_copy;
  function.deserialize = [](Deserializer&, TableFunction&) -> unique_ptr<FunctionData> {
    throw NotImplementedException("Weir's scans cannot be deserialized");
  };
  function.verify_serialization = false;
}

bool is_weir_table(const TableFunction& function) {
  return function.pushdown_complex_filter == take_filters;
}

}  // namespace weir
