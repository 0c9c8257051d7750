// Window functions over rows that come in order of series and time, as SeriesWindow runs them.
#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <optional>

namespace weir {

// The rows that a call needs for one result, counted from that result's own row.
struct WindowReach {
  // A call that reaches further is left to DuckDB. So all rows that wait fit into one chunk.
  static constexpr int64_t kRowsMax = STANDARD_VECTOR_SIZE;

  std::optional<int64_t> first;  // absent: from the series' first row
  int64_t last = 0;
  bool through_peers = false;  // as far as the last row of the same microsecond

  size_t rows_behind() const { return std::max<int64_t>(1, -first.value_or(last)); }
  size_t rows_ahead() const { return std::max<int64_t>(0, last); }
};

// Absent if the call cannot run as a stream. `has_peers` if rows may tie in the window's order.
std::optional<WindowReach> reach_of(const duckdb::BoundWindowExpression& call, bool has_peers);

// One thread's rows: the last few that it gave out, those that wait for later ones, and new ones.
struct WindowRows {
  std::vector<int64_t> number;  // in its series, from 0
  // Indexes among these rows. They are filled in only if some call looks ahead.
  std::vector<uint32_t> last_of_series;
  std::vector<uint32_t> last_peer;

  size_t size() const { return number.size(); }
};

// It keeps what it needs of each of the WindowRows, under the same index.
class WindowCall {
 public:
  // There are never more than `capacity` rows.
  static std::unique_ptr<WindowCall> of(duckdb::ClientContext& context,
                                        const duckdb::BoundWindowExpression& call,
                                        WindowReach reach, size_t capacity);
  virtual ~WindowCall() = default;

  // The first `dropped` rows have gone, and `input` has become the last of `rows`.
  virtual void take(size_t dropped, duckdb::DataChunk& input, const WindowRows& rows) = 0;
  // All that these rows reach is among `rows`, unless their series ends first.
  virtual void give(const WindowRows& rows, size_t first, size_t count, duckdb::Vector& out) = 0;
};

}  // namespace weir
