// A statement apart from its literals, found without parsing it.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/worker_protocol.h"

namespace weir {

struct Literal {
  std::string_view text;  // points into the request
  duckdb::Value value;
};

// Its literals are the plain strings and whole numbers of the text, then the parameters, then the
// value of now().
struct Outline {
  // Equal for statements that DuckDB would bind alike, wherever it does not look at the values.
  std::string key;
  std::vector<Literal> literals;
  std::vector<size_t> offsets;         // of those in the text
  std::vector<size_t> parameter_uses;  // how often the text names each; SIZE_MAX if unsure

  size_t slot_of_parameter(size_t index) const { return offsets.size() + index; }
  size_t slot_of_now() const { return literals.size() - 1; }
};

// Nothing for a long or malformed statement. Runs in the statement's transaction, and throws if a
// parameter is not of its type.
std::optional<Outline> outline_of(duckdb::ClientContext& context, const WorkerRequest& request);

}  // namespace weir
