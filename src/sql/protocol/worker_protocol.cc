#include "sql/protocol/worker_protocol.h"

#include "query/protocol.h"

namespace weir {

SourceSeen seen_in(const PinReply& facts) {
  return {.position = facts.position,
          .lineage = static_cast<uint32_t>(facts.breaks.size() + 1),
          .state = facts.status.state,
          .complete_through_ns = facts.status.shown_through_ns()};
}

}  // namespace weir
