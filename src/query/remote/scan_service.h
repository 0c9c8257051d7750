// A replica's side of SQL: leases pinned snapshots to workers, and runs their scans.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "net/http_server.h"
#include "query/names/name_index.h"
#include "query/points/pins.h"
#include "query/points/survey.h"
#include "query/remote/answer_writer.h"
#include "query/remote/replica_links.h"

namespace weir {

class VisitSink;

// Each connection is served by its own threads (answer_writer.h), and never on the loop.
class ScanService final : private Holders {
 public:
  static constexpr size_t kLeasesMax = 262144;

  // Adds its route to `peer_http`, which must stop first. The other nodes reach that at `own_url`.
  ScanService(Runtime& runtime, Sources& sources, HttpServer& peer_http,
              Credentials peer_credentials, std::string own_url);

  // Only where the sources are published.
  Surveys& surveys() { return surveys_; }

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

  OnInput adopt(Socket& socket, const WorkerId& worker);
  Status serve_while_busy(Connection& connection);
  Status serve_next(Connection& connection, Frame& frame);
  Result<std::string> answer(const PinRequest& request, Connection& connection);
  Result<std::string> answer(const PinsRequest& request, Connection& connection);
  Result<std::string> answer(ScanRequest& request, Connection& connection);
  Result<std::string> answer(const AuditRequest& request, Connection& connection);
  Result<std::string> answer(const NamesRequest& request, Connection& connection);
  Result<std::string> answer(const LinksRequest& request, Connection& connection);
  Result<std::string> answer(const ExtentRequest& request, Connection& connection);
  Result<std::string> answer(const StrideRequest& request, Connection& connection);
  // It has no lease yet. Takes the bytes of its names and pages off `bytes_left`.
  PinsReply::Pin answer_in_group(const PinRequest& request, const PinnedSource& pinned,
                                 size_t& bytes_left, PageSink& pulses);
  Status run(ScanRequest& request, SnapshotPtr snapshot, PageSink& sink);
  NameIndex& index_of(const std::string& source);
  PinReply describe(const Snapshot& snapshot, const PinRequest& request);
  uint64_t catalog_id_of(const Snapshot& snapshot);
  Names names_of(const std::string& source, const Snapshot& snapshot, const NamesWanted& wanted);

  // In scan_service_visits.cc.
  Result<std::string> answer(JoinSurveyRequest& request, Connection& connection);
  Result<std::string> answer(const VisitsRequest& request, Connection& connection);
  Result<std::string> answer(const TermsRequest& request, Connection& connection);
  Result<VisitsReply> visit(const std::string& url, VisitsRequest request) override;
  std::optional<SurveyFinds> visit_in_memory(const Visit& visit) override;
  Result<TermsReply> terms(const std::string& url, const TermsRequest& request) override;
  Result<VisitsReply> visit_here(const VisitsRequest& request);
  SurveyFinds find_all(const Visit& visit, std::span<const KeptPins::Pin> pins);
  Result<TermsReply> terms_here(const TermsRequest& request);
  Result<std::optional<PinsReply::Pin>> find_in(const std::string& source,
                                                const PinnedSource& pinned, const Visit& visit,
                                                VisitSink& sink);

  Result<LeaseId> grant(const PinRequest& request, SnapshotPtr snapshot,
                        const Connection& connection);
  // The connection's answer must then end with the lease.
  Result<Lease> leased(LeaseId lease, Connection& connection);
  void release(const std::vector<LeaseId>& leases);
  void expire_leases();

  Runtime& runtime_;
  Sources& sources_;
  ReplicaLinks links_;  // for surveys, and for aliases that name other sources
  const std::string own_url_;
  KeptPins kept_pins_{runtime_, sources_};
  std::atomic<uint64_t> names_given_ = 0;
  std::mutex mutex_;
  std::map<LeaseId, Lease> leases_;
  std::set<Connection*> connections_;
  std::map<std::string, NameIndex> indexes_;  // by source
  std::map<std::weak_ptr<const Catalog>, uint64_t, std::owner_less<>> catalog_ids_;
  Surveys surveys_{*this, own_url_};  // last, since its threads use all of the above
};

}  // namespace weir
