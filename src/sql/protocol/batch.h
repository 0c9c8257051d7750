// Query results as typed columns.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace weir {

// Each comment says what `Column::at` reads. Types without one are read with `Column::text`.
enum class SqlType : uint8_t {
  unknown,      // only of a parameter
  boolean,      // uint8_t
  int16,        // int16_t; also TINYINT and UTINYINT
  int32,        // int32_t; also USMALLINT
  int64,        // int64_t; also UINTEGER
  numeric,      // __int128, in units of 10^-scale; DECIMAL, HUGEINT and UBIGINT
  float32,      // float
  float64,      // double
  date,         // int32_t days since 1970; INT32_MAX and -INT32_MAX are the infinities
  time,         // int64_t microseconds since midnight
  timestamp,    // int64_t microseconds since 1970; INT64_MAX and -INT64_MAX are the infinities
  timestamptz,  // the same, in UTC
  interval,     // SqlInterval
  text,         // UTF-8; also every type not named here, in DuckDB's spelling
  blob,
  json,  // lists, structs and maps, as JSON text
};

struct SqlInterval {
  int32_t months = 0;
  int32_t days = 0;
  int64_t micros = 0;
};

// Only in a description: the scale depends on the values of the parameters.
inline constexpr uint8_t kAnyScale = UINT8_MAX;

struct ColumnInfo {
  std::string name;
  SqlType type = SqlType::text;
  uint8_t scale = 0;  // of a numeric

  bool operator==(const ColumnInfo&) const = default;
};

// A view of one column of a Batch, for one thread at a time. Neighbouring rows may share one text,
// and are then a run. Without `run_ends`, each row is a run.
struct Column {
  std::string_view nulls;       // a byte a row, or empty if no row is null
  std::string_view values;      // fixed-width values, or for text a uint32_t a run: where it ends
  std::string_view heap;        // the texts, back to back
  std::string_view run_ends;    // a uint32_t a run: the row after it
  mutable size_t last_run = 0;  // where `run_of` begins to look

  bool is_null(size_t row) const { return !nulls.empty() && nulls[row] != 0; }

  template <class T>
  T at(size_t row) const {
    T value;
    std::memcpy(&value, values.data() + row * sizeof value, sizeof value);
    return value;
  }

  std::string_view text(size_t row) const { return text_of_run(run_of(row)); }

  std::string_view text_of_run(size_t run) const {
    const uint32_t begin = run == 0 ? 0 : at<uint32_t>(run - 1);
    return heap.substr(begin, at<uint32_t>(run) - begin);
  }

  size_t end_of_run(size_t run) const {
    return run_ends.empty() ? run + 1 : Column{.values = run_ends}.at<uint32_t>(run);
  }

  size_t run_of(size_t row) const {
    if (run_ends.empty()) return row;
    if (last_run > 0 && row < end_of_run(last_run - 1)) last_run = 0;
    while (row >= end_of_run(last_run)) ++last_run;
    return last_run;
  }

  // How much larger it would be if each row had its own text.
  size_t bytes_saved() const;
};

// Appends each row's text to `heap`, and where it ends there to `ends`, as a uint32_t.
void append_each_text(const Column& column, size_t rows, std::string& ends, std::string& heap);

// One to a few thousand rows. The bytes belong to the Cursor that gave it.
struct Batch {
  size_t rows = 0;
  std::vector<Column> columns;

  size_t weight() const;
};

// What a batch costs the node that spells it out goes by its bytes, with those that runs save, and
// by its number of values. A worker keeps each batch within the first limit, unless it is one row;
// that must be within the second.
inline size_t batch_weight(size_t bytes, size_t values) { return bytes + 8 * values; }
inline constexpr size_t kBatchWeightMax = size_t{1} << 20;
inline constexpr size_t kRowWeightMax = size_t{16} << 20;

inline constexpr size_t kNullRowsMax = 2048;

// How many bytes a row takes in `Column::values`.
size_t value_width(SqlType type);
// Whether a column of this type is read with `Column::text`.
bool is_textual(SqlType type);

// `bytes` hold a row count, then each column's nulls, values and heap, each after its length. A
// column with runs has nothing in the place of its values; they and `run_ends` follow the heap.
// A column of a fixed width may leave its values out if they are all null, and at most
// `kNullRowsMax`. The batch points into `bytes`.
Status decode_batch(std::string_view bytes, const std::vector<ColumnInfo>& columns, Batch& batch);
void append_batch(const Batch& batch, std::string& bytes);
void append_batch_without_runs(const Batch& batch, std::string& bytes);
void append_column(const Column& column, std::string& bytes);

}  // namespace weir
