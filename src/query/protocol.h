// What a SQL worker asks of a replica's scan service (docs/formats/scan.md).
#pragma once

#include <variant>

#include "query/scans.h"
#include "query/sources.h"

namespace weir {

// A worker upgrades a request for this path on a peer port. The last part is the version.
inline constexpr const char* kScanPath = "/scan/1";

// Names a pinned snapshot on one node, until it is released or runs out.
using LeaseId = uint64_t;

// Answered by an `end` with a PinReply.
struct PinRequest {
  std::string source;
  std::optional<Position> as_of;  // to continue what another replica began
  Duration lease{};
  // The names that the worker has already.
  uint64_t catalog_id = 0;
  SeriesId names_known = 0;
  bool wants_names = true;
};

struct PinReply {
  LeaseId lease = 0;
  Position position;
  SourceStatus status;
  std::vector<ShownBreak> breaks;
  SeriesId series_count = 0;
  // Catalogs with one id give the same names to the ids that both have.
  uint64_t catalog_id = 0;
  SeriesId first_name = 0;
  std::string names;  // from `first_name` on: db, key and field, each after its length
};

// Answered by a `data` frame for each page, and an empty `end`.
struct ScanRequest {
  LeaseId lease = 0;
  std::optional<Position> as_of;
  Selection selection;
  ScanKind kind;
  uint32_t wanted_cells = 0;
};

// Answered by an `end` with a vector of AuditEvent.
struct AuditRequest {
  std::optional<LeaseId> lease;  // without one, the office's own
};

// Not answered.
struct ReleaseRequest {
  LeaseId lease = 0;
};

using ReplicaRequest = std::variant<PinRequest, ScanRequest, AuditRequest, ReleaseRequest>;

}  // namespace weir
