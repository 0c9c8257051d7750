#include "sql/server/service.h"

#include <algorithm>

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
  Service(Host& host, Sources& sources, const WorkerSetup& setup)
      : scans_(host.environment().runtime, sources, host.peer_http(), setup.credentials,
               setup.own_url),
        commons_(sources, scans_.surveys(), host.access_log(), setup,
                 host.settings().get(kWorkers)) {}

  Status start() { return commons_.pool.start(); }

  std::unique_ptr<Session> open_session(Caller caller) override {
    return open_pooled_session(commons_, std::move(caller));
  }

  void report(Metrics& metrics) const {
    metrics.counter("weir_sql_small_statements_total", "Statements answered without a worker.",
                    static_cast<double>(commons_.small.answered()));
    metrics.counter("weir_sql_workers_started_total", "SQL workers that this node has started.",
                    static_cast<double>(commons_.pool.workers_started()));
    metrics.counter("weir_sql_trials_total", "Trials that spare workers have given statements.",
                    static_cast<double>(commons_.pool.trials_given()));
  }

  Duration time_limit() const override { return commons_.pool.time_limit(); }

 private:
  ScanService scans_;
  SessionCommons commons_;
};

}  // namespace

Result<std::unique_ptr<SqlEngine>> mount_sql(Host& host, Sources& sources) {
  auto service = std::make_unique<Service>(host, sources, worker_setup(host));
  WEIR_TRY(service->start());
  host.add_metrics(std::bind_front(&Service::report, service.get()));
  mount_sql_route(host.http(), *service);
  mount_suggest_route(host.http(), *service, sources);
  return service;
}

}  // namespace weir
