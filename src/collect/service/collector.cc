#include "collect/service/collector.h"

#include "base/log.h"
#include "base/wall_clock.h"
#include "collect/service/collector_status.h"
#include "collect/service/line_intake.h"
#include "collect/spool/forwarder.h"
#include "net/http_server.h"
#include "node/sole_token.h"

namespace weir {
namespace {

constexpr Duration kSendEvery = 100ms;
constexpr Duration kReportEvery = 10s;
constexpr Duration kLastEffort = 10s;

Result<std::unique_ptr<HttpServer>> serve(const CollectorOptions& options, spool::Spool& spool,
                                          const CollectorStatus& status) {
  if (!options.listen) return nullptr;
  auto server = std::make_unique<HttpServer>(sole_token(options.listen_token, "client"));
  for (const char* path : {"/write", "/api/v2/write"}) {
    server->route("POST", path, Role::write, std::bind_front(take_lines, std::ref(spool)),
                  kIntakeBodyBytesMax);
  }
  server->route("GET", "/ping", Role::anyone, [](HttpRequest&) { return HttpResponse{204}; });
  server->route("GET", "/status", Role::read,
                [&](HttpRequest&) { return json_response(status.json()); });
  server->route("GET", "/metrics", Role::read, [&](HttpRequest&) {
    return HttpResponse{.content_type = "text/plain; version=0.0.4", .body = status.metrics()};
  });
  WEIR_TRY(server->serve(*options.listen).status());
  return server;
}

Status empty_the_spool(spool::Forwarder& forwarder, const spool::Spool& spool,
                       const std::string& folder) {
  const Duration give_up_at = monotonic_now() + kLastEffort;
  while (spool.waiting_bytes() > 0) {
    const Status sent = forwarder.send();
    if (spool.waiting_bytes() > 0 && monotonic_now() > give_up_at) {
      return at(fmt::format("the last lines wait in {} for the next start", folder),
                sent.ok() ? unavailable("the plant takes them too slowly") : sent);
    }
    std::this_thread::sleep_for(sent.ok() ? 1ms : kSendEvery);
  }
  return ok();
}

}  // namespace

Status run_collector(const CollectorOptions& options, Losses& losses,
                     const std::function<bool(Duration)>& is_stopped_within) {
  WEIR_ASSIGN(const auto spool,
              spool::Spool::open(options.spool_folder, options.spool_bytes_max, losses));
  spool::Forwarder forwarder(options.urls, options.credentials, *spool, losses);
  CollectorStatus status(options, *spool, losses);
  WEIR_ASSIGN(auto server, serve(options, *spool, status));
  const Outlet outlet{*spool, options.db, losses};
  std::vector<std::jthread> threads;
  threads.reserve(options.devices.size());
  for (const auto& device : options.devices) {
    threads.emplace_back([&](const std::stop_token& stop) { device->run(stop, outlet); });
  }

  std::string logged;
  Duration report_at = monotonic_now() + 1s;
  Duration warn_at{};
  for (Duration pause = kSendEvery; !is_stopped_within(pause);) {
    const Duration began_at = monotonic_now();
    const Status sent = forwarder.send();
    const Duration now = monotonic_now();
    pause = sent.ok() ? std::max(began_at + kSendEvery - now, Duration{}) : kSendEvery;
    status.note_sending(sent);
    if (!options.name.empty() && now > report_at) {
      report_at = now + kReportEvery;
      spool->offer(options.db, status.lines(wall_now_ns()));
    }
    const std::string lost = losses.text();
    if ((sent.ok() && lost == logged) || now < warn_at) continue;
    warn_at = now + kReportEvery;
    if (!sent.ok()) log::warning("lines are waiting for the plant: {}", message_of(sent));
    if (std::exchange(logged, lost) != lost) log::error("dropped so far: {}", lost);
  }
  for (std::jthread& thread : threads) thread.request_stop();
  server.reset();
  threads.clear();
  WEIR_TRY(empty_the_spool(forwarder, *spool, options.spool_folder));
  return losses.total() == 0 ? ok() : no_space("dropped: {}", losses.text());
}

}  // namespace weir
