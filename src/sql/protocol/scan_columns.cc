#include "sql/protocol/scan_columns.h"

#include "query/scan/scans.h"

namespace weir {

uint32_t ScanColumn::cells() const {
  if (cell == kRowTime) return 0;
  return (shape == Shape::wide || shape == Shape::millionths ? 0b11U : 0b1U) << cell;
}

ScanColumns name_and_time_columns() {
  return {{"source"},
          {"db"},
          {"key"},
          {"measurement"},
          {"tags"},
          {"field"},
          {"time", Shape::timestamp},
          {"time_ns", Shape::bigint}};
}

void add_value_columns(ScanColumns& columns, const std::string& prefix, int cell) {
  columns.push_back({prefix + "type", Shape::type_name, cell});
  columns.push_back({prefix + "value", Shape::real, cell});
  columns.push_back({prefix + "int_value", Shape::hugeint, cell});
  columns.push_back({prefix + "text_value", Shape::text, cell});
}

void add_sample_columns(ScanColumns& columns) { add_value_columns(columns, "", SampleScan::value); }

void add_values_at_columns(ScanColumns& columns) {
  add_value_columns(columns, "", NewestScan::value);
  columns.push_back({"age", Shape::interval, NewestScan::age_ns});
}

void add_latest_columns(ScanColumns& columns) {
  add_values_at_columns(columns);
  columns.push_back({"passed_over", Shape::timestamp, NewestScan::passed_over_ns});
}

void add_trend_columns(ScanColumns& columns) {
  using Cells = TrendScan;
  columns.insert(columns.end(), {{"mean", Shape::real, Cells::mean},
                                 {"mean_linear", Shape::real, Cells::mean_linear},
                                 {"coverage", Shape::real, Cells::coverage},
                                 {"samples", Shape::bigint, Cells::samples},
                                 {"min", Shape::real, Cells::min},
                                 {"min_time", Shape::timestamp, Cells::min_ns},
                                 {"max", Shape::real, Cells::max},
                                 {"max_time", Shape::timestamp, Cells::max_ns},
                                 {"reason", Shape::text, Cells::reason}});
}

}  // namespace weir
