// What every Weir process has around its logic: settings, threads, ports, tokens and metrics.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/alarm.h"
#include "base/environment.h"
#include "base/metrics.h"
#include "base/settings.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "node/node_config.h"

namespace weir {

class AccessLog;
class TokenTable;

// Create it, build the logic and add routes on this thread, then `run`. Nothing runs on the loop
// before that.
class Host {
 public:
  // Creates and locks `node.data`, and starts the log.
  // `held_bytes_max` bounds the bodies of all clients' requests together.
  static Result<std::unique_ptr<Host>> create(Settings settings,
                                              size_t held_bytes_max = HttpServer::kHeldBytesMax);
  ~Host();

  const Settings& settings() const;
  const NodeConfig& config() const;
  Environment environment();
  const NodeName& name() const;
  const std::string& data_folder() const;
  // Includes this node. Empty on a relay.
  const std::vector<Peer>& peers() const;

  // `node.listen`: for clients, who show a token.
  HttpServer& http();
  // `node.peer_listen`: for this cluster's nodes, which show the cluster secret (as an admin token)
  // and, under TLS, a certificate.
  HttpServer& peer_http();
  const Credentials& peer_credentials() const;
  TokenTable& tokens();
  AccessLog& access_log();
  // Before `run`. `people` judges each secret that is no token of this site.
  void sign_in_with(Authenticator people);
  // Those about tokens, certificates and the access log, which a node shows as its own. From any
  // thread.
  std::vector<Alarm> access_alarms() const;

  // These run on the loop: `collect` for each GET /metrics, `current` also once a second. Alarms
  // are logged as they come and go, exported as weir_alarm and posted to the webhook. `current`
  // gives each one's subject: a source, or empty for this node. `sees` is AlarmWatch's Sight.
  void add_metrics(std::function<void(Metrics&)> collect);
  void add_alarms(std::function<std::vector<std::pair<std::string, Alarm>>()> current,
                  std::function<bool(const std::string& subject, const Alarm&)> sees = {});

  // `start` runs once the loop does, just before the client port opens. Its error ends the process.
  void on_run(std::function<Status()> start);

  // After SIGINT or SIGTERM, `is_ready` runs on the loop again and again until it says yes. The
  // node serves meanwhile, for three seconds at most.
  void on_stop(std::function<bool()> is_ready);

  // Serves until SIGINT or SIGTERM, then ends the process without unwinding: a stop is a crash,
  // so that recovery is the only way to start. If it cannot serve, it logs why and exits with 1.
  Status run();

 private:
  struct State;
  explicit Host(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace weir
