#include "query/scan_service.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/await.h"
#include "base/hash.h"
#include "query/answer_writer.h"

namespace weir {
namespace {

constexpr int kNiceness = 10;
constexpr Duration kPinWaitMax = 3s;

std::string encode_names(const Snapshot& snapshot, SeriesId first) {
  std::string bytes;
  ByteWriter out(bytes);
  for (SeriesId id = first; id < snapshot.series_count(); ++id) {
    const SeriesView name = snapshot.catalog().name(id);
    out.sized(name.db);
    out.sized(name.key);
    out.sized(name.field);
  }
  return bytes;
}

// A lineage assigns the ids. After a break each replica numbers the series in its own way.
uint64_t catalog_id(const Snapshot& snapshot, bool broken) {
  return broken ? checksum(encode_names(snapshot, 0)) : snapshot.lineage();
}

}  // namespace

ScanService::ScanService(Runtime& runtime, Sources& sources, HttpServer& peer_http)
    : runtime_(runtime), sources_(sources) {
  peer_http.route("GET", kScanPath, Role::admin, [this](HttpRequest&) {
    return HttpResponse{.upgrade = [this](Socket& socket) { serve(socket); }};
  });
  runtime_.post([this] { expire_leases(); });
}

void ScanService::serve(Socket& socket) {
  AnswerWriter writer(socket);  // its pulses keep the node's priority
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceness);
  // A worker reads as slowly as its client does, and is killed at its time limit.
  socket.set_timeout(0s);
  for (Frame frame; read_frame(socket, frame).ok();) {
    Result<ReplicaRequest> request = wire::decode<ReplicaRequest>(frame.body);
    if (!request.ok()) return;
    const auto handle = [&]<class Request>(Request& message) {
      if constexpr (std::is_same_v<Request, ReleaseRequest>) {
        release(message.lease);
        return ok();
      } else {
        writer.begin();
        return writer.finish(answer(message, writer));
      }
    };
    if (!std::visit(handle, *request).ok()) return;
  }
}

Result<PinnedSource> ScanService::pin(const std::string& source) {
  return await<Result<PinnedSource>>(runtime_, kPinWaitMax,
                                     [this, source](Callback<Result<PinnedSource>> done) {
                                       sources_.pin(source, std::move(done));
                                     });
}

Result<std::string> ScanService::answer(const PinRequest& request, AnswerWriter&) {
  WEIR_ASSIGN(PinnedSource pinned, pin(request.source));
  if (request.as_of && *request.as_of != pinned.snapshot->position()) {
    WEIR_ASSIGN(pinned.snapshot, pinned.snapshot->as_of(*request.as_of));
  }
  const Snapshot& snapshot = *pinned.snapshot;
  PinReply reply{.position = snapshot.position(),
                 .status = std::move(pinned.status),
                 .breaks = snapshot.breaks(),
                 .series_count = snapshot.series_count()};
  reply.catalog_id = catalog_id(snapshot, !reply.breaks.empty());
  if (reply.catalog_id == request.catalog_id) reply.first_name = request.names_known;
  if (request.wants_names) reply.names = encode_names(snapshot, reply.first_name);
  WEIR_ASSIGN(reply.lease, grant(pinned.snapshot, request.lease));
  return wire::encode(reply);
}

Result<std::string> ScanService::answer(ScanRequest& request, AnswerWriter& writer) {
  WEIR_ASSIGN(SnapshotPtr snapshot, leased(request.lease));
  if (request.as_of) {
    WEIR_ASSIGN(snapshot, snapshot->as_of(*request.as_of));
  }
  std::vector<SeriesId>& series = request.selection.series;
  if (std::ranges::adjacent_find(series, std::greater_equal()) != series.end()) {
    return invalid("a scan's series must be sorted");
  }
  series.erase(std::ranges::lower_bound(series, snapshot->series_count()), series.end());
  writer.want_cells(request.wanted_cells);
  WEIR_TRY(run_scan(*snapshot, request.selection, request.kind, writer));
  return "";
}

Result<std::string> ScanService::answer(const AuditRequest& request, AnswerWriter&) {
  if (request.lease) {
    WEIR_ASSIGN(const SnapshotPtr snapshot, leased(*request.lease));
    return wire::encode(snapshot->audit());
  }
  return ask(runtime_, [this] { return wire::encode(sources_.office_audit()); });
}

Result<LeaseId> ScanService::grant(SnapshotPtr snapshot, Duration length) {
  const std::scoped_lock lock(mutex_);
  if (leases_.size() >= kLeasesMax) return unavailable("{} snapshots are pinned", kLeasesMax);
  // Random, so that a restarted node honours no lease of its former life.
  const LeaseId lease = runtime_.random();
  leases_[lease] = {std::move(snapshot), runtime_.now() + std::clamp<Duration>(length, 0s, 24h)};
  return lease;
}

Result<SnapshotPtr> ScanService::leased(LeaseId lease) {
  const std::scoped_lock lock(mutex_);
  const auto found = leases_.find(lease);
  if (found == leases_.end()) return unavailable("the snapshot is no longer pinned");
  return found->second.snapshot;
}

void ScanService::release(LeaseId lease) {
  const std::scoped_lock lock(mutex_);
  leases_.erase(lease);
}

// Those of workers that were killed.
void ScanService::expire_leases() {
  const Duration now = runtime_.now();
  runtime_.on_lane("leases", [this, now] {
    const std::scoped_lock lock(mutex_);
    std::erase_if(leases_, [&](const auto& lease) { return lease.second.until < now; });
  });
  runtime_.after(5s, [this] { expire_leases(); });
}

}  // namespace weir
