#include "query/remote/scan_service.h"

#include <algorithm>
#include <thread>

#include "base/await.h"
#include "base/hash.h"
#include "base/tagged.h"
#include "base/wall.h"
#include "base/wire.h"
#include "query/delivery.h"
#include "query/names/name_transfer.h"
#include "query/names/numbering.h"
#include "query/remote/other_sources.h"
#include "query/remote/short_scan_sink.h"
#include "query/scan/expired_samples.h"
#include "query/sensors/sensor_history.h"
#include "store/read/expired_series.h"
#include "store/read/kept_rollups.h"

namespace weir {
namespace {

constexpr Duration kIdleAfter = 3s;  // a connection then gives up its threads
constexpr Duration kPinWaitMax = 3s;
constexpr Duration kAnswerWithoutLeaseMax = 1min;
constexpr Duration kSensorsWaitMax = 500ms;  // half of a worker's patience
// A worker takes about 50 ms to fetch and split this many names, which later statements repay.
constexpr size_t kNamesWorthKeepingMax = 100'000;
// Of the names and pages in an answer to several pins, which both ends hold whole.
constexpr size_t kGroupBytesMax = size_t{1} << 20;

std::vector<SeriesId> series_to_scan_early(const PinRequest& request, const PinReply& reply) {
  if (!request.early_scan || !request.names) return {};
  const std::vector<SeriesId>& listed = request.early_scan->selection.series;
  if (listed.empty()) {
    const auto& matches = reply.names.matches;
    return matches && matches->size() <= PinRequest::kEarlySeriesMax ? *matches : listed;
  }
  const bool knows_all =
      request.names->catalog_id == reply.catalog_id && request.names->known == reply.series_count;
  return knows_all ? listed : std::vector<SeriesId>();
}

bool needs_lease(const PinRequest& request, const PinReply& reply) {
  const bool matches_nothing = reply.names.matches && reply.names.matches->empty();
  return !request.is_only_scan || (reply.scanned.empty() && !matches_nothing);
}

Result<SensorHistory::CatalogPtr> sensors_for(const auto& request, const Sources& sources) {
  Result<SensorHistory::CatalogPtr> sensors = sources.sensors().catalog(request.sensors);
  // The worker's node may have been the first to hear of an import.
  for (const Duration until = monotonic_now() + kSensorsWaitMax;
       absl::IsNotFound(sensors.status()) && !request.sensors_are_past &&
       monotonic_now() < until;) {
    std::this_thread::sleep_for(5ms);
    sensors = sources.sensors().catalog(request.sensors);
  }
  if (!absl::IsNotFound(sensors.status())) return sensors;
  if (!request.sensors_are_past) return unavailable("it has yet to copy the sensor catalog");
  return refused(
      "{}, which the mark names. Ask the office that gave the mark, or bring that version here "
      "with `weir sensors copy`, or pair the mark with another by convert_mark()",
      message_of(sensors.status()));
}

// Whether the mark's position has expired, but none of the series had begun by then.
bool needs_nothing_of_expired_mark(const Snapshot& snapshot, const ScanRequest& request) {
  const std::vector<SeriesId>& series = request.selection.series;
  return request.as_of && request.registered && snapshot.has_plant_ids() &&
         *request.registered <= snapshot.registered() &&
         (series.empty() || (!request.names && series.front() >= *request.registered)) &&
         !has_all_changes_after(snapshot, *request.as_of);
}

Status scan_into(PageSink& sink, SnapshotPtr snapshot, ScanRequest& request, const Sources& sources,
                 ReplicaLinks& links) {
  WEIR_ASSIGN(const SensorHistory::CatalogPtr sensors, sensors_for(request, sources));
  if (needs_nothing_of_expired_mark(*snapshot, request)) {
    // With more series than this history had by then, the mark's time proves nothing.
    const bool may_fit = *request.registered <= registered_by_floor(*snapshot);
    return check_expired_mark(*snapshot, *request.as_of,
                              may_fit ? request.complete_ns : std::nullopt);
  }
  if (request.as_of) {
    WEIR_ASSIGN(snapshot, request.registered
                              ? snapshot->rewound(*request.as_of, *request.registered)
                              : snapshot->as_of(*request.as_of));
  }
  if (request.history && *request.history != history_of(*snapshot)) {
    return refused(
        "the mark is of another history than this site has at position {}, or that has expired. "
        "After a restore, a mark holds only where it was taken, and only if that site still has "
        "what it marked",
        snapshot->position());
  }
  WEIR_ASSIGN(snapshot, snapshot->for_query(request.erasure));
  std::vector<SeriesId>& series = request.selection.series;
  if (std::ranges::adjacent_find(series, std::greater_equal()) != series.end()) {
    return invalid("a scan's series must be sorted");
  }
  const OtherSamples others = reach_others(links, request, sources.published());
  SensorHistory::CatalogPtr present;
  if (request.sensors_are_past && !request.scope.patterns.empty()) {
    WEIR_ASSIGN(present, sensors_for(LinksRequest{request.present_sensors}, sources));
  }
  const Viewer viewer{request.scope, present.get()};
  const auto scan = [&](std::vector<SeriesId> own, PageSink& pages) {
    std::erase_if(own, [&](SeriesId id) { return !snapshot->has_series(id); });
    const Selection selection{std::move(own), request.selection.from_ns, request.selection.to_ns};
    for (const SeriesId id : request.needs_rows ? selection.series : std::vector<SeriesId>()) {
      WEIR_TRY(check_rows_are_left(*snapshot, id, selection.from_ns, selection.to_ns));
    }
    WEIR_TRY(run_scan(*snapshot, selection, request.kind, pages, *sensors, others, viewer));
    if (!request.asks_expiry && !request.asks_expiry_of_rollups) return ok();
    return send_expiry(*snapshot, selection,
                       request.asks_expiry ? Needed::row : Needed::row_or_rollup, pages);
  };
  if (!request.names) return scan(std::move(series), sink);
  return scan_by_name(snapshot->catalog(), series, *request.names, scan, sink);
}

}  // namespace

ScanService::ScanService(Runtime& runtime, Sources& sources, HttpServer& peer_http,
                         Credentials peer_credentials, std::string own_url)
    : runtime_(runtime),
      sources_(sources),
      links_(std::move(peer_credentials)),
      own_url_(std::move(own_url)) {
  peer_http.route("GET", kScanPath, Role::admin, [this](HttpRequest& request) {
    const WorkerId worker = request.parameter("worker");
    return HttpResponse{
        .upgrade = [this, worker](Socket& socket) { return adopt(socket, worker); }};
  });
  runtime_.post([this] { expire_leases(); });
}

OnInput ScanService::adopt(Socket& socket, const WorkerId& worker) {
  const std::shared_ptr<Connection> connection(new Connection(socket, worker), [this](auto* ended) {
    const std::scoped_lock lock(mutex_);
    connections_.erase(ended);
    delete ended;
  });
  // A worker reads as slowly as its client does, so only the deadline limits a write.
  socket.set_timeout(0s);
  const std::scoped_lock lock(mutex_);
  connections_.insert(connection.get());
  return [this, connection] { return Served{serve_while_busy(*connection).ok()}; };
}

Status ScanService::serve_while_busy(Connection& connection) {
  Status served;
  connection.writer.run([&] {
    Frame frame;
    do {
      served = serve_next(connection, frame);
    } while (served.ok() && !connection.writer.is_worth_replacing() &&
             connection.socket.has_input_within(kIdleAfter));
  });
  return served;
}

Status ScanService::serve_next(Connection& connection, Frame& frame) {
  WEIR_TRY(read_frame(connection.socket, frame));
  WEIR_ASSIGN(ReplicaRequest request, tagged::decode<ReplicaRequest>(frame.body));
  const auto handle = [&]<class Request>(Request& message) {
    if constexpr (std::is_same_v<Request, ReleaseRequest>) {
      release(message.leases);
      return ok();
    } else {
      connection.deadline = runtime_.now() + kAnswerWithoutLeaseMax;
      connection.writer.begin();
      return connection.writer.finish(answer(message, connection));
    }
  };
  WEIR_TRY(std::visit(handle, request));
  connection.deadline = Duration::max();
  return ok();
}

// A lineage assigns the ids. After a break, no two catalogs are known to agree.
uint64_t ScanService::catalog_id_of(const Snapshot& snapshot) {
  if (snapshot.has_plant_ids()) return snapshot.lineage();
  const std::scoped_lock lock(mutex_);
  const auto [entry, added] = catalog_ids_.try_emplace(snapshot.shared_catalog());
  if (added) {
    entry->second = runtime_.random();
    std::erase_if(catalog_ids_, [](const auto& other) { return other.first.expired(); });
  }
  return entry->second;
}

NameIndex& ScanService::index_of(const std::string& source) {
  const std::scoped_lock lock(mutex_);
  return indexes_[source];
}

Names ScanService::names_of(const std::string& source, const Snapshot& snapshot,
                            const NamesWanted& wanted) {
  NameIndex& index = index_of(source);
  Names names{.catalog_id = catalog_id_of(snapshot)};
  const SeriesId known = wanted.catalog_id == names.catalog_id ? wanted.known : 0;
  const size_t lacked = snapshot.series_count() - std::min(known, snapshot.series_count());
  const bool are_too_many =
      lacked > kNamesWorthKeepingMax || lacked > wanted.share.value_or(lacked);
  names.matches = index.find(snapshot, wanted.match,
                             std::max(are_too_many ? lacked / 2 : 0, NameMatch::kSeriesMax));
  if (!names.matches) names.first = known;
  names_given_ += names.matches ? names.matches->size() : lacked;
  names.absent.assign(snapshot.absent().begin(), snapshot.absent().end());
  return names;
}

PinReply ScanService::describe(const Snapshot& snapshot, const PinRequest& request) {
  PinReply reply{.position = snapshot.position(),
                 .breaks = snapshot.breaks(),
                 .series_count = snapshot.series_count(),
                 .registered = snapshot.registered(),
                 .erasure = snapshot.erasure(),
                 .catalog_id = catalog_id_of(snapshot),
                 .history = history_of(snapshot)};
  reply.absent_count = snapshot.absent().size();
  reply.rule_sets = snapshot.rule_sets();
  if (request.names) reply.names = names_of(request.source, snapshot, *request.names);
  reply.scanned = series_to_scan_early(request, reply);
  if (const auto& scan = request.early_scan; scan && scan->may_be_cut) {
    const Selection selection{reply.scanned, scan->selection.from_ns, scan->selection.to_ns};
    if (may_be_long(selection) && !measure_scan(snapshot, selection).cuts_ns.empty())
      reply.scanned.clear();
  }
  return reply;
}

Result<std::string> ScanService::answer(const PinRequest& request, Connection& connection) {
  connection.deadline = runtime_.now() + std::clamp<Duration>(request.lease, 0s, 24h);
  AnswerWriter& writer = connection.writer;
  WEIR_ASSIGN(
      const PinnedSource pinned,
      std::move(pin_each(runtime_, sources_, {{request.source, request.point}}, kPinWaitMax)[0]));
  SnapshotPtr snapshot = pinned.snapshot;
  if (request.as_of && *request.as_of != snapshot->position()) {
    WEIR_ASSIGN(snapshot, snapshot->as_of(*request.as_of));
  }
  if (request.names && request.names->match.has_hints()) writer.expect_long();
  PinReply reply = describe(*snapshot, request);
  reply.status = pinned.status;
  Result<ScanRequest> scan = early_scan_of(request, reply);
  if (!scan.ok()) reply.scanned.clear();
  if (needs_lease(request, reply)) {
    WEIR_ASSIGN(reply.lease, grant(request, snapshot, connection));
  }
  const auto encode_reply = [&] { return tagged::encode(reply); };
  WEIR_TRY(request.names ? send_names(*snapshot, reply.names, encode_reply, writer)
                         : writer.head(encode_reply()));
  if (!scan.ok()) return "";
  writer.want_cells(scan->wanted_cells);
  WEIR_TRY(scan_into(writer, snapshot, *scan, sources_, links_));
  return "";
}

PinsReply::Pin ScanService::answer_in_group(const PinRequest& request, const PinnedSource& pinned,
                                            size_t& bytes_left, PageSink& pulses) {
  PinsReply::Pin pin{.reply = describe(*pinned.snapshot, request)};
  PinReply& reply = pin.reply;
  reply.status = pinned.status;
  pin.has_names = request.names && add_few_names(*pinned.snapshot, reply.names, bytes_left);
  Result<ScanRequest> scan = early_scan_of(request, reply);
  ShortScanSink sink(scan.ok() ? scan->wanted_cells : 0, bytes_left, pulses);
  if (scan.ok() && pin.has_names && bytes_left > 0 &&
      scan_into(sink, pinned.snapshot, *scan, sources_, links_).ok()) {
    pin.pages = sink.take_pages();
  } else {
    reply.scanned.clear();  // the worker asks for it, and so hears of any error
  }
  return pin;
}

Result<std::string> ScanService::answer(const PinsRequest& request, Connection& connection) {
  PinRequest one = request.common;
  if (one.as_of) return invalid("several sources have no position in common");
  connection.deadline = runtime_.now() + std::clamp<Duration>(one.lease, 0s, 24h);
  std::vector<WantedPin> wanted;
  wanted.reserve(request.sources.size());
  for (const auto& source : request.sources) wanted.push_back({source.name, source.point});
  const std::vector<Result<PinnedSource>> all =
      pin_each(runtime_, sources_, std::move(wanted), kPinWaitMax);
  PinsReply reply;
  reply.pins.reserve(all.size());
  size_t bytes_left = kGroupBytesMax;
  for (uint32_t index = 0; index < all.size(); ++index) {
    const Result<PinnedSource>& pinned = all[index];
    if (!pinned.ok()) continue;
    WEIR_TRY(connection.writer.pulse());
    request.aim(one, request.sources[index]);
    PinsReply::Pin pin = answer_in_group(one, *pinned, bytes_left, connection.writer);
    if (needs_lease(one, pin.reply)) {
      const Result<LeaseId> lease = grant(one, pinned->snapshot, connection);
      if (!lease.ok()) continue;
      pin.reply.lease = *lease;
    }
    pin.source = index;
    reply.pins.push_back(std::move(pin));
  }
  return tagged::encode(reply);
}

Status ScanService::run(ScanRequest& request, SnapshotPtr snapshot, PageSink& sink) {
  return scan_into(sink, std::move(snapshot), request, sources_, links_);
}

Result<std::string> ScanService::answer(ScanRequest& request, Connection& connection) {
  WEIR_ASSIGN(const Lease lease, leased(request.lease, connection));
  if (request.selection.series.size() > PinRequest::kEarlySeriesMax)
    connection.writer.expect_long();
  connection.writer.want_cells(request.wanted_cells);
  WEIR_TRY(scan_into(connection.writer, lease.snapshot, request, sources_, links_));
  return "";
}

Result<std::string> ScanService::answer(const NamesRequest& request, Connection& connection) {
  WEIR_ASSIGN(const Lease lease, leased(request.lease, connection));
  connection.writer.expect_long();
  Names names = names_of(lease.source, *lease.snapshot, request.wanted);
  WEIR_TRY(
      send_names(*lease.snapshot, names, [&] { return tagged::encode(names); }, connection.writer));
  return "";
}

Result<std::string> ScanService::answer(const AuditRequest& request, Connection& connection) {
  if (request.lease) {
    WEIR_ASSIGN(const Lease lease, leased(*request.lease, connection));
    return tagged::encode(lease.snapshot->audit());
  }
  WEIR_ASSIGN(const std::vector<AuditEvent> events,
              await<Result<std::vector<AuditEvent>>>(runtime_, 5s, [this](auto reply) {
                sources_.read_office_audit(std::move(reply));
              }));
  return tagged::encode(events);
}

Result<std::string> ScanService::answer(const LinksRequest& request, Connection& connection) {
  connection.writer.expect_long();
  WEIR_ASSIGN(const SensorHistory::CatalogPtr sensors, sensors_for(request, sources_));
  return tagged::encode(sensors->linked_sources());
}

Result<std::string> ScanService::answer(const ExtentRequest& request, Connection& connection) {
  WEIR_ASSIGN(const Lease lease, leased(request.lease, connection));
  if (!std::ranges::is_sorted(request.selection.series)) return invalid("series must be sorted");
  return tagged::encode(measure_scan(*lease.snapshot, request.selection));
}

Result<std::string> ScanService::answer(const StrideRequest& request, Connection& connection) {
  WEIR_ASSIGN(const Lease lease, leased(request.lease, connection));
  WEIR_ASSIGN(const Stride stride, stride_from(*lease.snapshot, request.from.since, request.rows));
  WEIR_TRY(check_continues(*lease.snapshot, request.from));
  WEIR_ASSIGN(const SnapshotPtr end, lease.snapshot->as_of(stride.position));
  return tagged::encode(StrideReply{stride, history_of(*end), end->last().wall_ns});
}

Result<LeaseId> ScanService::grant(const PinRequest& request, SnapshotPtr snapshot,
                                   const Connection& connection) {
  const std::scoped_lock lock(mutex_);
  if (leases_.size() >= kLeasesMax) return unavailable("{} snapshots are pinned", kLeasesMax);
  // Random, so that a restarted node honours no lease of its former life.
  const LeaseId lease = runtime_.random();
  leases_[lease] = {request.source, std::move(snapshot), connection.deadline, request.tether};
  return lease;
}

Result<ScanService::Lease> ScanService::leased(LeaseId lease, Connection& connection) {
  const std::scoped_lock lock(mutex_);
  const auto found = leases_.find(lease);
  if (found == leases_.end()) return unavailable("the snapshot is no longer pinned");
  connection.deadline = found->second.until;
  return found->second;
}

void ScanService::release(const std::vector<LeaseId>& leases) {
  const std::scoped_lock lock(mutex_);
  for (const LeaseId lease : leases) leases_.erase(lease);
}

// Those of workers that were killed, or whose node is paused and so cannot kill them.
void ScanService::expire_leases() {
  const Duration now = runtime_.now();
  runtime_.on_lane("leases", [this, now] {
    kept_pins_.drop_old();
    const std::scoped_lock lock(mutex_);
    std::set<std::string_view> workers;
    for (Connection* connection : connections_) {
      workers.insert(connection->worker);
      if (connection->deadline.load() < now) connection->socket.shut_down();
    }
    std::erase_if(leases_, [&](const auto& lease) {
      return lease.second.until < now || !workers.contains(lease.second.worker);
    });
  });
  runtime_.after(5s, [this] { expire_leases(); });
}

}  // namespace weir
