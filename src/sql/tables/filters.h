// The conditions of a WHERE clause or a join that narrow a scan. A condition on a series' names is
// evaluated by DuckDB against the cached names, so any expression at all selects series ids.
#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>

#include "sql/tables/expressions.h"
#include "sql/tables/name_table.h"

namespace weir {

// Of a statement that a worker is running.
std::string time_zone_of(const duckdb::ClientContext& context);
// Whether that is another than UTC.
bool has_time_zone(const duckdb::ClientContext& context);
// Whether it came from a PostgreSQL client.
bool speaks_postgresql(const duckdb::ClientContext& context);
void set_speaks_postgresql(duckdb::ClientContext& context, bool speaks);

class Filters {
 public:
  // The table's first `name_columns` are NameColumns. If `timed`, time and time_ns follow them.
  Filters(size_t name_columns, bool timed) : name_columns_(name_columns), timed_(timed) {}

  // Takes from `conditions` those that the scan will apply exactly.
  void absorb(const duckdb::LogicalGet& get, duckdb::vector<ExpressionPtr>& conditions);
  // A join's filters are hints: the join checks again.
  void absorb_hints(const duckdb::TableFunctionInitInput& input,
                    const std::vector<duckdb::LogicalType>& table_types);

  bool names_sources() const { return !on_source_.empty(); }
  bool narrows_series() const { return !on_series_.empty(); }
  std::string describe() const;

  std::vector<std::string> select_sources(duckdb::ClientContext& context,
                                          const std::vector<std::string>& sources) const;
  // The conditions that list names, which a replica can apply by itself, and hints at the others.
  NameMatch name_match() const;
  // Whether those are all the conditions on series.
  bool match_is_exact() const;
  // Without series; nothing if no time passes.
  std::optional<Selection> time_range() const;
  // `names` has all series, or the matches of `name_match`.
  Selection select(duckdb::ClientContext& context, NameTable& names, SeriesId count) const;

  // Whether the scan will apply this condition, which is over the table, exactly.
  bool add(Condition condition);

 private:
  std::vector<SeriesId> search(duckdb::ClientContext& context, NameTable& names,
                               SeriesId count) const;

  void add_hint(const duckdb::TableFilter& filter, const duckdb::Expression& column);
  bool add_time_condition(const duckdb::Expression& condition);
  bool add_time_bound(const duckdb::Expression& column, duckdb::ExpressionType comparison,
                      const duckdb::Expression& bound);
  // For a comparison of the start of a time's period. It leaves more times than will pass.
  void narrow_to_periods(duckdb::ExpressionType comparison, __int128 bound_ns, Duration length);

  size_t name_columns_;
  bool timed_;
  std::vector<Condition> on_source_;
  std::vector<Condition> on_series_;
  // Inclusive, and wide enough for any bound.
  __int128 from_ns_ = std::numeric_limits<int64_t>::min();
  __int128 to_ns_ = std::numeric_limits<int64_t>::max();
};

}  // namespace weir
