#include "node/host.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <thread>

#include "base/await.h"
#include "base/disk_delays.h"
#include "base/thread_runtime.h"
#include "net/parameters.h"
#include "net/tcp_transport.h"
#include "node/access_log.h"
#include "node/alarm_watch.h"
#include "node/certificate_watch.h"
#include "node/disk_probe.h"
#include "node/process.h"
#include "node/sole_token.h"
#include "node/token_use.h"
#include "node/tokens.h"

namespace weir {
namespace {

constexpr uint64_t kReleaseMemoryEverySeconds = 20;

const Setting<ByteSize> kAccessLogSize{
    "auth.log_size", "256MiB",
    "The disk that the log of logins, refusals and statements may take. 0 keeps none."};

// Those lines of a scrape that are about the scope's sources.
std::string within(const TokenScope& scope, const std::string& scrape) {
  std::string kept;
  std::string comments;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(scrape, '\n'))) {
    if (line.starts_with("# HELP")) comments.clear();
    if (line.starts_with('#')) comments += line + '\n';
    const auto is_about = [&](const std::string& source) {
      return absl::StrContains(line, "source=\"" + source + '"') ||
             absl::StrContains(line, "subject=\"" + source + '"');
    };
    if (std::ranges::any_of(scope.sources, is_about)) {
      kept += std::exchange(comments, "") + line + '\n';
    }
  }
  return kept;
}

HttpResponse send_access_log(AccessLog& log, const HttpRequest& request) {
  const Result<int64_t> since_ns =
      request.query.contains("since") ? parse_wall(request.parameter("since")) : 0;
  if (!since_ns.ok()) return error_response(since_ns.status());
  std::optional<std::string> name;
  if (request.query.contains("name")) name = request.parameter("name");
  return {.content_type = "application/x-ndjson",
          .stream = std::bind_front(&AccessLog::read, &log, name, *since_ns)};
}
// An election, and then a second of silence from a dead peer.
// Longer than it takes to vote out a peer that has just died.
constexpr Duration kStopWithin = 12s;

AlarmWatch::Webhook webhook_at(const std::string& url) {
  if (url.empty()) return {};
  return [url](const std::string& notice) {
    const Status posted = HttpClient({})
                              .fetch({.method = "POST",
                                      .url = url,
                                      .body = notice,
                                      .headers = {{"Content-Type", "application/json"}},
                                      .timeout = 10s})
                              .status();
    // The URL is often the secret, and the error would quote it.
    if (!posted.ok()) log::warning("the webhook did not take a notice; it will be sent again");
    return posted;
  };
}

}  // namespace

struct Host::State {
  const Settings settings;
  const NodeConfig config;
  const size_t held_bytes_max;
  const Credentials peer_credentials{
      config.cluster_secrets.empty() ? "" : config.cluster_secrets.front(), config.tls};
  ThreadRuntime runtime;
  TokenTable tokens;
  TokenUse token_use;
  AccessLog access_log{posix_file_system(), config.data_folder + "/access-log", config.name,
                       settings.get(kAccessLogSize).bytes};
  HttpServer http{std::bind_front(&State::authenticate, this), held_bytes_max};
  HttpServer peer_http{any_token_of(config.cluster_secrets, "peer")};
  CertificateWatch certificates{config};
  Authenticator sign_in = [](const std::string&) { return std::nullopt; };
  TcpTransport transport{config.name, runtime, peer_http, peer_credentials};
  AlarmWatch alarms{runtime, posix_file_system(), config.data_folder + "/alarms", config.name,
                    webhook_at(config.webhook_url)};
  std::vector<std::function<void(Metrics&)>> collectors;
  std::vector<std::function<Status()>> starters;
  std::function<bool()> is_ready_to_stop;
  std::atomic<bool> may_stop = false;
  std::string tokens_text;  // of the file, as `tokens` has it

  std::optional<Principal> authenticate(const std::string& secret) {
    std::optional<Principal> caller = tokens.authenticate(secret);
    if (!caller) return sign_in(secret);
    token_use.note(caller->name, monotonic_now());
    return caller;
  }

  HttpResponse scrape(const TokenScope& scope) {
    const Result<std::string> text = ask(runtime, [this] {
      Metrics metrics;
      collect_process_metrics(metrics);
      alarms.collect(metrics);
      metrics.counter("weir_access_log_lost_total", "Lines that the access log could not write.",
                      static_cast<double>(access_log.lost_lines()));
      for (const auto& collect : collectors) collect(metrics);
      return metrics.prometheus_text();
    });
    if (!text.ok()) return error_response(text.status());
    return {.content_type = "text/plain; version=0.0.4",
            .body = scope.sources.empty() ? *text : within(scope, *text)};
  }

  Status read_tokens() {
    WEIR_ASSIGN(const std::string text, read_file(posix_file_system(), config.tokens_file));
    if (text == tokens_text) return ok();
    WEIR_TRY(at(config.tokens_file, tokens.set_file(text)));
    tokens_text = text;
    return ok();
  }

  void wind_down() {
    for (const Duration end = monotonic_now() + kStopWithin; !may_stop && monotonic_now() < end;) {
      runtime.post([this] { may_stop = may_stop || is_ready_to_stop(); });
      std::this_thread::sleep_for(10ms);
    }
  }

  Status serve() {
    WEIR_TRY(read_tokens());
    if (!config.peers.empty()) WEIR_TRY(peer_http.serve(config.peer_port).status());
    runtime.start();
    start_read_probe(runtime, config.data_folder);
    for (const auto& start : starters) WEIR_TRY(start());
    WEIR_ASSIGN(const uint16_t port, http.serve(config.clients));
    before_stopping([this] {
      if (is_ready_to_stop) wind_down();
      access_log.close();
    });
    log::info("serving on port {}", port);
    return ok();
  }
};

Result<std::unique_ptr<Host>> Host::create(Settings settings, size_t held_bytes_max) {
  WEIR_ASSIGN(NodeConfig config, read_node_config(settings));
  log::start(config.log_level, config.name, config.log_json);
  prepare_process();
  data_disk().folder = config.data_folder + "/";
  WEIR_TRY(posix_file_system().make_folder(config.data_folder));
  WEIR_TRY(lock_folder(config.data_folder));

  std::unique_ptr<State> state(new State{std::move(settings), std::move(config), held_bytes_max});
  for (const Peer& peer : state->config.peers) state->transport.locate(peer.name, peer.url);
  state->http.route(
      "GET", "/metrics", Role::read_in_scope,
      [state = state.get()](const HttpRequest& request) { return state->scrape(request.scope); });
  state->http.route("GET", "/admin/access-log", Role::admin,
                    taking({.texts = {"name", "since"}},
                           std::bind_front(send_access_log, std::ref(state->access_log))));
  state->http.on_attempt(
      [&log = state->access_log](const HttpRequest& request, const Status& outcome) {
        log.add_attempt(request.caller(), request.method + ' ' + request.path, outcome);
      });
  return std::unique_ptr<Host>(new Host(std::move(state)));
}

Host::Host(std::unique_ptr<State> state) : state_(std::move(state)) {}
Host::~Host() { state_->runtime.stop(); }

const Settings& Host::settings() const { return state_->settings; }
const NodeConfig& Host::config() const { return state_->config; }
Environment Host::environment() {
  return {state_->runtime, posix_file_system(), state_->transport};
}
const NodeName& Host::name() const { return state_->config.name; }
const std::string& Host::data_folder() const { return state_->config.data_folder; }
const std::vector<Peer>& Host::peers() const { return state_->config.peers; }
HttpServer& Host::http() { return state_->http; }
HttpServer& Host::peer_http() { return state_->peer_http; }
const Credentials& Host::peer_credentials() const { return state_->peer_credentials; }
AccessLog& Host::access_log() { return state_->access_log; }
TokenTable& Host::tokens() { return state_->tokens; }

std::vector<Alarm> Host::access_alarms() const {
  std::vector<Alarm> alarms =
      state_->token_use.alarms(state_->tokens, monotonic_now(), state_->runtime.wall_ns());
  std::ranges::move(state_->access_log.alarms(), std::back_inserter(alarms));
  std::ranges::move(state_->certificates.alarms(state_->runtime.wall_ns()),
                    std::back_inserter(alarms));
  return alarms;
}

void Host::add_metrics(std::function<void(Metrics&)> collect) {
  state_->collectors.push_back(std::move(collect));
}

void Host::add_alarms(std::function<std::vector<std::pair<std::string, Alarm>>()> current,
                      std::function<bool(const std::string&, const Alarm&)> sees) {
  state_->alarms.add(std::move(current), std::move(sees));
}

void Host::sign_in_with(Authenticator people) { state_->sign_in = std::move(people); }

void Host::on_run(std::function<Status()> start) { state_->starters.push_back(std::move(start)); }

void Host::on_stop(std::function<bool()> is_ready) {
  state_->is_ready_to_stop = std::move(is_ready);
}

Status Host::run() {
  if (const Status serving = state_->serve(); !serving.ok()) {
    // Other threads may be inside the logic already, so it must not be destroyed.
    log::error("{}", message_of(serving));
    std::_Exit(1);
  }
  Status last;
  for (uint64_t seconds = 1; true; ++seconds) {
    std::this_thread::sleep_for(1s);
    if (seconds % kReleaseMemoryEverySeconds == 0) release_free_memory();
    state_->certificates.read_again();
    const Status read = state_->read_tokens();
    if (!read.ok() && read != last) log::error("keeping the earlier tokens: {}", message_of(read));
    last = read;
  }
}

}  // namespace weir
