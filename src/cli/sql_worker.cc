#include "cli/command.h"
#include "net/upgrade.h"
#include "pg/dialect.h"
#include "sql/protocol/worker_protocol.h"

namespace weir {
namespace {

// Nodes start this themselves.
const Command kSqlWorker("sql-worker", "", [](Arguments& arguments) {
  auto protocol = arguments.option<std::string>("--protocol", "That of its node");
  return [=] {
    set_peer_protocol(*protocol);
    return run_sql_worker(pg::translate);
  };
});

}  // namespace
}  // namespace weir
