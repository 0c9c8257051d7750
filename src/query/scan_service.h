// A replica's side of SQL: leases pinned snapshots to workers, and runs their scans.
#pragma once

#include <map>
#include <mutex>

#include "net/http_server.h"
#include "query/protocol.h"

namespace weir {

class AnswerWriter;

// Each connection is served on its own thread, at a low priority and never on the loop.
class ScanService {
 public:
  static constexpr size_t kLeasesMax = 16384;

  // Adds its route to `peer_http`, which must stop first.
  ScanService(Runtime& runtime, Sources& sources, HttpServer& peer_http);

 private:
  struct Lease {
    SnapshotPtr snapshot;
    Duration until;
  };

  void serve(Socket& socket);
  Result<std::string> answer(const PinRequest& request, AnswerWriter& writer);
  Result<std::string> answer(ScanRequest& request, AnswerWriter& writer);
  Result<std::string> answer(const AuditRequest& request, AnswerWriter& writer);
  Result<PinnedSource> pin(const std::string& source);

  Result<LeaseId> grant(SnapshotPtr snapshot, Duration length);
  Result<SnapshotPtr> leased(LeaseId lease);
  void release(LeaseId lease);
  void expire_leases();

  Runtime& runtime_;
  Sources& sources_;
  std::mutex mutex_;
  std::map<LeaseId, Lease> leases_;
};

}  // namespace weir
