// The columns of the tables whose rows belong to series, as workers and nodes both show them.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace weir {

// Every such table starts with these columns.
enum class NameColumn : uint8_t { source, db, key, measurement, tags, field };
inline constexpr size_t kNameColumnCount = 6;
// Most go on with these.
inline constexpr size_t kTimeColumn = kNameColumnCount;
inline constexpr size_t kTimeNsColumn = kNameColumnCount + 1;

// How a column shows a cell. A cell of another type shows as NULL.
enum class Shape : uint8_t {
  name,       // a NameColumn
  timestamp,  // from nanoseconds
  interval,   // from nanoseconds
  bigint,
  reach,       // the row's time plus the bits of a null, unless those are 0
  hugeint,     // from an integer or a boolean
  wide,        // a hugeint whose upper half is in the next cell
  millionths,  // as `wide`, but a decimal
  real,        // from any number or a boolean
  boolean,
  text,
  type_name,
  rank,  // of the row's source and series in the scan. Only a plan adds this column
};

struct ScanColumn {
  static constexpr int kRowTime = -1;

  // A bit for each that it shows.
  uint32_t cells() const;

  std::string name;
  Shape shape = Shape::name;
  int cell = kRowTime;
};
using ScanColumns = std::vector<ScanColumn>;

ScanColumns name_and_time_columns();
// type, value, int_value and text_value, each after `prefix`.
void add_value_columns(ScanColumns& columns, const std::string& prefix, int cell);

// Each adds those that follow the time.
void add_sample_columns(ScanColumns& columns);
void add_values_at_columns(ScanColumns& columns);
void add_latest_columns(ScanColumns& columns);
void add_trend_columns(ScanColumns& columns);

// By ValueType.
inline constexpr std::array<const char*, 5> kTypeNames{"float", "integer", "unsigned", "boolean",
                                                       "string"};

// Rounds down to a microsecond.
inline int64_t floor_micros(int64_t time_ns) {
  return time_ns / 1000 - (time_ns % 1000 < 0 ? 1 : 0);
}

}  // namespace weir
