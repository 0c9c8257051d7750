// The arguments of Weir's table functions, as users type them. DuckDB's own casts would round a
// fraction, drop nanoseconds, and take BST for Bangladesh.
#pragma once

#include <duckdb.hpp>
#include <optional>

#include "base/status.h"

namespace weir {

// Its methods also throw, as DuckDB expects, if an argument is of no type that could be meant.
class CallArguments {
 public:
  CallArguments(duckdb::ClientContext& context, const duckdb::TableFunctionBindInput& input)
      : context_(context), input_(input) {}

  bool has_null() const;

  // From a timestamp, a date, a text with up to nine decimals, or a number like `time_ns`.
  Result<int64_t> time_ns(size_t index) const;
  Result<duckdb::interval_t> length(size_t index) const;
  // From the first argument to the second. The last step may be short.
  Result<std::vector<int64_t>> edges_ns(duckdb::interval_t step) const;

  // Of named arguments.
  std::optional<std::string> text(const char* name) const;
  Result<std::optional<duckdb::interval_t>> length(const char* name) const;
  // A length, or 'forever' as INT64_MAX.
  Result<std::optional<int64_t>> lasting_ns(const char* name) const;
  // A list of numbers, or one.
  Result<std::optional<std::vector<double>>> numbers(const char* name) const;
  Result<uint64_t> whole(const char* name, uint64_t otherwise) const;

 private:
  const duckdb::Value* named(const char* name) const;

  duckdb::ClientContext& context_;
  const duckdb::TableFunctionBindInput& input_;
};

// A month counts as 30 days. Stops at the limits of int64_t.
int64_t nanoseconds_in(duckdb::interval_t length);

}  // namespace weir
