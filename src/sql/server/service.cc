#include "sql/server/service.h"

#include <algorithm>

#include "query/remote/hurry.h"
#include "query/remote/scan_service.h"
#include "sql/server/http_route.h"
#include "sql/server/pooled_session.h"
#include "sql/server/suggest_route.h"

namespace weir {
namespace {

const Setting<uint64_t> kWorkers{"sql.workers", "16", "How many queries may run at once."};
const Setting<uint64_t> kThreads{"sql.threads", "8", "The most threads that one query uses."};
const Setting<ByteSize> kMemory{"sql.memory", "2GiB", "A query that takes more memory is killed."};
const Setting<uint64_t> kSpill{"sql.spill", "4",
                               "How many times sql.memory a query may put on the disk."};
const Setting<Duration> kTimeLimit{"sql.time_limit", "5m",
                                   "A query that takes longer, sending included, is killed."};

WorkerSetup worker_setup(Host& host) {
  const Settings& settings = host.settings();
  const auto self = std::ranges::find(host.peers(), host.name(), &Peer::name);
  const uint64_t cores = std::max(2U, std::thread::hardware_concurrency());
  return {.credentials = host.peer_credentials(),
          .own_url = self == host.peers().end() ? "" : self->url,
          .memory_bytes = settings.get(kMemory).bytes,
          .threads = std::clamp<uint64_t>(settings.get(kThreads), 1, cores),
          .time_limit = settings.get(kTimeLimit),
          .spill_folder = host.data_folder(),
          .spill_bytes =
              std::min<uint64_t>(settings.get(kSpill), 1 << 16) * settings.get(kMemory).bytes};
}

class Service final : public SqlEngine {
 public:
  Service(Host& host, Sources& sources)
      : runtime_(host.environment().runtime),
        sources_(sources),
        access_log_(host.access_log()),
        scans_(runtime_, sources, host.peer_http(), host.peer_credentials()),
        pool_(worker_setup(host), host.settings().get(kWorkers)),
        slow_(host.peer_credentials()),
        common_(common_allowance(host.settings().get(kWorkers))) {}

  Status start() { return pool_.start(); }

  std::unique_ptr<Session> open_session(Caller caller) override {
    return open_pooled_session(
        pool_, slow_, common_, [this] { return begin_locating(); }, std::move(caller), access_log_);
  }

  void report(Metrics& metrics) const {
    metrics.counter("weir_sql_workers_started_total", "SQL workers that this node has started.",
                    static_cast<double>(pool_.workers_started()));
    metrics.counter("weir_sql_trials_total", "Trials that spare workers have given statements.",
                    static_cast<double>(pool_.trials_given()));
  }

  Duration time_limit() const override { return pool_.time_limit(); }

 private:
  Result<Located> begin_locating() {
    WEIR_ASSIGN(Locations presumed, locate());
    const auto number = std::make_shared<uint64_t>();  // only the loop uses it
    std::future<Status> pending =
        begin_on_loop<Status, &Runtime::dispatch>(runtime_, [this, number](Callback<Status> done) {
          *number = sources_.confirm_sources(std::move(done));
        });
    auto confirmed = [this, number, pending = std::move(pending)](
                         const DirectoryStates& heard) mutable -> Result<Locations> {
      const auto hurry = [this, number, heard] { sources_.hurry_confirmation(*number, heard); };
      runtime_.dispatch(hurry);
      WEIR_TRY(hurried_outcome_of(pending, std::chrono::steady_clock::now(), 5s, runtime_, hurry));
      return locate();
    };
    return Located{std::move(presumed), std::move(confirmed)};
  }

  Result<Locations> locate() {
    if (Locations published = sources_.published()) return published;
    return ask(runtime_, [this] {
      return std::make_shared<const std::vector<SourceLocation>>(sources_.locate());
    });
  }

  Runtime& runtime_;
  Sources& sources_;
  AccessLog& access_log_;
  ScanService scans_;
  WorkerPool pool_;
  SlowSources slow_;
  CommonAllowance common_;
};

}  // namespace

Result<std::unique_ptr<SqlEngine>> mount_sql(Host& host, Sources& sources) {
  auto service = std::make_unique<Service>(host, sources);
  WEIR_TRY(service->start());
  host.add_metrics(std::bind_front(&Service::report, service.get()));
  mount_sql_route(host.http(), *service);
  mount_suggest_route(host.http(), *service, sources);
  return service;
}

}  // namespace weir
