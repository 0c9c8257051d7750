// A replica's side of SQL: leases pinned snapshots to workers, and runs their scans.
#pragma once

#include <map>
#include <mutex>

#include "net/http_server.h"
#include "query/name_index.h"

namespace weir {

class AnswerWriter;
class Pinning;

// Each connection is served on its own thread, at a low priority and never on the loop.
class ScanService {
 public:
  static constexpr size_t kLeasesMax = 16384;

  // Adds its route to `peer_http`, which must stop first.
  ScanService(Runtime& runtime, Sources& sources, HttpServer& peer_http);

 private:
  struct Lease {
    std::string source;
    SnapshotPtr snapshot;
    Duration until;
  };

  void serve(Socket& socket);
  Result<std::string> answer(const PinRequest& request, AnswerWriter& writer);
  Result<std::string> answer(ScanRequest& request, AnswerWriter& writer);
  Result<std::string> answer(const AuditRequest& request, AnswerWriter& writer);
  Result<std::string> answer(const NamesRequest& request, AnswerWriter& writer);
  // Nothing, with nothing sent, if the pin settles on another snapshot than `expected`.
  std::optional<Status> answer_from(const SnapshotPtr& expected, Pinning& pinning,
                                    const PinRequest& request, AnswerWriter& writer);
  PinReply describe(const Snapshot& snapshot, const PinRequest& request);
  uint64_t catalog_id_of(const Snapshot& snapshot);
  Names names_of(const std::string& source, const Snapshot& snapshot, const NamesWanted& wanted);

  Result<LeaseId> grant(const std::string& source, SnapshotPtr snapshot, Duration length);
  Result<Lease> leased(LeaseId lease);
  void release(LeaseId lease);
  void expire_leases();

  Runtime& runtime_;
  Sources& sources_;
  std::mutex mutex_;
  std::map<LeaseId, Lease> leases_;
  std::map<std::string, NameIndex> indexes_;  // by source
  std::map<std::weak_ptr<const Catalog>, uint64_t, std::owner_less<>> catalog_ids_;
};

}  // namespace weir
