// The types of a statement's parameters and columns, which drivers ask for before they give values.
#pragma once

#include <duckdb.hpp>

#include "sql/protocol/worker_protocol.h"

namespace weir {

// Throws if the statement does not bind.
Description describe_statement(duckdb::ClientContext& context, const WorkerRequest& request);

}  // namespace weir
