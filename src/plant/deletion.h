// Works out what a range delete would hide, before it goes in the log.
#pragma once

#include <string>
#include <vector>

#include "span/series_key.h"
#include "store/read/snapshot.h"

namespace weir {

struct DeleteRequest {
  std::string db;
  KeyParts key;       // series of this measurement that have at least these tags
  std::string field;  // empty for all
  int64_t from_ns = 0;
  int64_t until_ns = 0;  // not included
};

struct DeletePlan {
  Deletion deletion;          // of all matching series; there may be none
  uint64_t sample_count = 0;  // that the plant still holds; the office may have older ones
};

// Reads the disk.
Result<DeletePlan> plan_deletion(const Snapshot& snapshot, const DeleteRequest& request);

// One line for the audit table.
std::string describe(const DeleteRequest& request, const DeletePlan& plan);

}  // namespace weir
