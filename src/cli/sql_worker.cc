#include "cli/command.h"
#include "sql/protocol/worker_protocol.h"

namespace weir {
namespace {

// Nodes start this themselves.
const Command kSqlWorker("sql-worker", "", [](Arguments&) { return run_sql_worker; });

}  // namespace
}  // namespace weir
