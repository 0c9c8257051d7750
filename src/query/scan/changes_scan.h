#pragma once

#include "query/page.h"
#include "store/read/snapshot.h"

namespace weir {

// A row for each write and each deleted sample after `since` (store/read/changes.h). The value of a
// delete is null, and its bits say how far it reaches.
struct ChangesScan {
  enum Cells : uint8_t { value, op, sequence };
  Position since;
  std::optional<uint64_t> history;     // as `history_of` was there
  std::optional<int64_t> complete_ns;  // the time of the mark that names it
};

Status send_changes(const Snapshot&, const Selection&, const ChangesScan&, PageSink&);

// Differs if the snapshot's position was reached by another way.
uint64_t history_of(const Snapshot& snapshot);
// For a mark whose position has expired: refused unless its time fits the snapshot's history.
Status check_expired_mark(const Snapshot& snapshot, Position position,
                          std::optional<int64_t> complete_ns);
// Refused unless the snapshot continues the history with which `kind` begins, as far as that
// has not expired.
Status check_continues(const Snapshot& snapshot, const ChangesScan& kind);

}  // namespace weir
