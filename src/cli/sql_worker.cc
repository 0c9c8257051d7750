#include "cli/command.h"
#include "pg/dialect.h"
#include "sql/protocol/worker_protocol.h"

namespace weir {
namespace {

// Nodes start this themselves.
const Command kSqlWorker("sql-worker", "",
                         [](Arguments&) { return [] { return run_sql_worker(pg::translate); }; });

}  // namespace
}  // namespace weir
