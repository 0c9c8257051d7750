// A replica's side of SQL: leases pinned snapshots to workers, and runs their scans.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "net/http_server.h"
#include "query/names/name_index.h"
#include "query/remote/answer_writer.h"
#include "query/remote/replica_links.h"
#include "query/remote/shared_pins.h"
#include "query/remote/survey.h"

namespace weir {

class Pinning;

// Each connection is served by its own threads (answer_writer.h), and never on the loop.
class ScanService {
 public:
  static constexpr size_t kLeasesMax = 262144;

  // Adds its route to `peer_http`, which must stop first.
  ScanService(Runtime& runtime, Sources& sources, HttpServer& peer_http,
              Credentials peer_credentials);

  // How many series' names its answers have stood for.
  uint64_t names_given() const { return names_given_; }

 private:
  struct Lease {
    std::string source;
    SnapshotPtr snapshot;
    Duration until;
    WorkerId worker;
  };

  struct Connection {
    Connection(Socket& own, WorkerId id) : socket(own), worker(std::move(id)), writer(own) {}

    Socket& socket;
    const WorkerId worker;
    AnswerWriter writer;
    // It is cut if the answer in progress has not ended by then.
    std::atomic<Duration> deadline = Duration::max();
  };

  struct Surveyed {
    uint32_t place = 0;  // in the request
    const std::string& name;
    const PinnedSource& pinned;
    NameIndex& index;
  };

  OnInput adopt(Socket& socket, const WorkerId& worker);
  Status serve_while_busy(Connection& connection);
  Status serve_next(Connection& connection, Frame& frame);
  Result<std::string> answer(const PinRequest& request, Connection& connection);
  Result<std::string> answer(const PinsRequest& request, Connection& connection);
  Result<std::string> answer(const JoinSurveyRequest& request, Connection& connection);
  Result<std::string> answer(SurveyRequest& request, Connection& connection);
  Result<std::string> answer(ScanRequest& request, Connection& connection);
  Result<std::string> answer(const AuditRequest& request, Connection& connection);
  Result<std::string> answer(const NamesRequest& request, Connection& connection);
  Result<std::string> answer(const LinksRequest& request, Connection& connection);
  Result<std::string> answer(const ExtentRequest& request, Connection& connection);
  Result<std::string> answer(const StrideRequest& request, Connection& connection);
  // Nothing, with nothing sent, if the pin settles on another snapshot than `expected`.
  std::optional<Status> answer_from(const SnapshotPtr& expected, Pinning& pinning,
                                    const PinRequest& request, Connection& connection);
  // It has no lease yet. Takes the bytes of its names and pages off `bytes_left`.
  PinsReply::Pin answer_in_group(const PinRequest& request, const PinnedSource& pinned,
                                 size_t& bytes_left, PageSink* pulses);
  SurveyFinds find_for(PinRequest statement, std::span<const Surveyed> sources);
  NameIndex& index_of(const std::string& source);
  PinReply describe(const Snapshot& snapshot, const PinRequest& request);
  uint64_t catalog_id_of(const Snapshot& snapshot);
  Names names_of(const std::string& source, const Snapshot& snapshot, const NamesWanted& wanted);

  Result<LeaseId> grant(const PinRequest& request, SnapshotPtr snapshot,
                        const Connection& connection);
  // The connection's answer must then end with the lease.
  Result<Lease> leased(LeaseId lease, Connection& connection);
  void release(const std::vector<LeaseId>& leases);
  void expire_leases();

  Runtime& runtime_;
  Sources& sources_;
  ReplicaLinks links_;  // for surveys, and for aliases that name other sources
  Surveys surveys_{links_};
  SharedPins pins_{sources_};
  std::atomic<uint64_t> names_given_ = 0;
  std::mutex mutex_;
  std::map<LeaseId, Lease> leases_;
  std::set<Connection*> connections_;
  std::map<std::string, NameIndex> indexes_;  // by source
  std::map<std::weak_ptr<const Catalog>, uint64_t, std::owner_less<>> catalog_ids_;
};

}  // namespace weir
