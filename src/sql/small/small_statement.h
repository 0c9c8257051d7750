// The statements that a node answers by itself: one scan of a few series, picked by lists of
// names, and then at most a grouping, an order and a limit (docs/use/sql.md#small-statements).
#pragma once

#include "query/protocol.h"
#include "sql/protocol/scan_columns.h"
#include "sql/protocol/session.h"

namespace weir {

// Which stretch of time a row lies in.
struct TimeBucket {
  // As time_bucket and date_trunc give it.
  static TimeBucket of_times(int64_t width_ns) { return {width_ns, 0}; }

  // Its start in microseconds, or the quotient.
  int64_t of(int64_t time_ns) const;
  bool operator==(const TimeBucket&) const = default;

  int64_t width_ns = 1;
  int64_t factor = 0;  // if not zero, it is `time_ns // width_ns * factor` instead
};

// What one column of the answer shows.
struct Pick {
  enum class Kind : uint8_t { name, tag, time, cell, bucket, aggregate };
  // How the partial results of a group are put together.
  enum class Merge : uint8_t { count, sum, mean, least, greatest, newest };

  SqlType type() const;
  bool operator==(const Pick&) const = default;

  Kind kind = Kind::name;
  Shape shape = Shape::name;
  NameColumn name = NameColumn::source;
  std::string tag;
  int cell = ScanColumn::kRowTime;  // for an aggregate, one of a PartialScan
  Merge merge = Merge::count;
  bool is_by_micros = false;  // for the newest: of several in one microsecond, the first counts
};

struct SmallStatement {
  struct Order {
    Pick pick;  // a name other than `tags`, the time or the bucket, so never NULL
    bool is_descending = false;
  };

  // Equal for statements that a worker would accept alike, and give the same columns.
  std::string outline;

  WantedSources sources;  // if it names some
  NameMatch match;        // is indexed
  Selection range;        // without series
  ScanKind kind;
  uint32_t wanted_cells = 0;

  std::vector<Pick> picks;
  std::optional<std::vector<Pick>> groups;  // empty for aggregates of all rows
  std::optional<TimeBucket> bucket;
  std::vector<Order> orders;
  std::optional<size_t> limit;
};

// Nothing unless the statement has such a form, and each literal a plain spelling. It takes a few
// microseconds. It does not tell whether the statement is allowed, or how its columns are named: a
// worker must have answered one with the same outline.
std::optional<SmallStatement> read_small_statement(const SqlRequest& request,
                                                   const std::string& time_zone, int64_t now_ns);

}  // namespace weir
