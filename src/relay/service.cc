#include "relay/service.h"

#include <absl/strings/ascii.h>

#include <boost/json/object.hpp>

#include "net/datagram_socket.h"
#include "node/host.h"
#include "node/tokens.h"
#include "relay/inbox.h"
#include "relay/relay.h"

namespace weir {
namespace {

const Setting<std::vector<std::string>> kInbox{
    "relay.inbox", "", "Folders to take files from. Files may also be uploaded to /files/."};
const Setting<std::string> kUdp{"relay.udp", "",
                                "HOST:PORT at which to take datagrams, in place of files."};
const Setting<std::vector<std::string>> kDeliver{
    "relay.deliver", "",
    "One folder, or the URLs of office nodes in order of preference. With relay.udp: "
    "udp://HOST:PORT of each node that gets the datagrams."};
const Setting<std::string> kDeliverToken{"relay.deliver_token_file", "",
                                         "A file with a write token of the office."};
const Setting<std::string> kDeliverAuthority{
    "relay.deliver_authority", "", "The office's certificate authority, in PEM, for https URLs."};

constexpr std::string_view kFilesPath = "/files/";

boost::json::object to_json(const DiodeStats& stats) {
  return {{"files_in", stats.files_in},          {"bytes_in", stats.bytes_in},
          {"files_out", stats.files_out},        {"bytes_out", stats.bytes_out},
          {"files_lost", stats.files_lost},      {"files_damaged", stats.files_damaged},
          {"bytes_waiting", stats.bytes_waiting}};
}

HttpResponse accept_upload(Relay& relay, HttpRequest& request) {
  std::string name = request.path.substr(std::min(kFilesPath.size(), request.path.size()));
  const bool plain = std::ranges::all_of(name, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '-' || letter == '_';
  });
  if (!plain || name.empty() || name.size() > 200 || name.starts_with('.')) {
    return error_response(
        invalid("a file's name is 1 to 200 letters, digits, '.', '-' or '_', with no '.' first"));
  }
  if (relay.take(std::move(name), std::move(request.body), 2s)) return {.status = 204};
  return error_response(unavailable("the diode takes no files now"));
}

void add_routes(HttpServer& http, Relay& relay) {
  http.route("POST", "/faults", Role::admin, [&](HttpRequest& request) {
    const Result<boost::json::object> changes = parse_json_object(request.body);
    const Status status = changes.ok() ? relay.change(*changes) : changes.status();
    return status.ok() ? json_response(to_json(relay.faults())) : error_response(status);
  });
  http.route("GET", "/faults", Role::read,
             [&](HttpRequest&) { return json_response(to_json(relay.faults())); });
  http.route("GET", "/stats", Role::read,
             [&](HttpRequest&) { return json_response(to_json(relay.stats())); });
  http.route("GET", "/status", Role::read, [&](HttpRequest&) {
    return json_response({{"faults", to_json(relay.faults())}, {"stats", to_json(relay.stats())}});
  });
}

void collect(const DiodeStats& stats, Metrics& metrics) {
  const auto count = [&](const char* what, uint64_t files, uint64_t bytes) {
    metrics.counter("weir_relay_files_total", "Files through the relay.", files, {{"end", what}});
    metrics.counter("weir_relay_bytes_total", "Bytes through the relay.", bytes, {{"end", what}});
  };
  count("in", stats.files_in, stats.bytes_in);
  count("out", stats.files_out, stats.bytes_out);
  metrics.counter("weir_relay_lost_files_total", "Files lost on purpose.", stats.files_lost);
  metrics.gauge("weir_relay_waiting_bytes", "Bytes queued before the cap.", stats.bytes_waiting);
}

Result<RelayOptions> read_datagram_options(const Settings& settings) {
  const Result<Address> local = parse_udp_address(settings.get(kUdp));
  WEIR_TRY(at(settings.where(kUdp.key()), local.status()));
  if (!settings.get(kInbox).empty()) {
    return invalid("{}: a relay takes files or datagrams, not both", settings.where(kInbox.key()));
  }
  RelayOptions options{.udp = *local};
  const std::vector<std::string> targets = settings.get(kDeliver);
  for (const std::string& target : targets) {
    const Result<Address> address = parse_udp_address(target);
    if (address.ok() && target.starts_with(kUdpScheme)) options.listeners.push_back(*address);
  }
  if (!targets.empty() && options.listeners.size() == targets.size()) return options;
  return invalid("{}: with relay.udp, give one or more udp://HOST:PORT",
                 settings.where(kDeliver.key()));
}

Result<std::unique_ptr<Courier>> make_courier(Environment environment,
                                              const RelayOptions& options) {
  if (options.udp) return make_datagram_courier(options.listeners);
  if (!options.urls.empty()) return make_upload_courier(options.urls, options.credentials);
  WEIR_TRY(environment.fs.make_folder(options.folder));
  return make_folder_courier(environment, options.folder);
}

}  // namespace

Result<RelayOptions> read_relay_options(const Settings& settings) {
  if (!settings.get(kUdp).empty()) return read_datagram_options(settings);
  RelayOptions options;
  for (const std::string& folder : settings.get(kInbox)) {
    options.inbox.push_back(settings.resolve(folder));
  }
  const std::vector<std::string> targets = settings.get(kDeliver);
  const size_t urls = std::ranges::count_if(targets, [](const std::string& target) {
    return target.starts_with("http://") || target.starts_with("https://");
  });
  if (!targets.empty() && targets[0].starts_with(kUdpScheme)) {
    return invalid("{}: to pass datagrams, set relay.udp too", settings.where(kDeliver.key()));
  }
  if (urls == 0 && targets.size() == 1) {
    options.folder = settings.resolve(targets[0]);
    if (std::ranges::count(options.inbox, options.folder) == 0) return options;
    return invalid("{}: is also an inbox", settings.where(kDeliver.key()));
  }
  if (urls == 0 || urls < targets.size()) {
    return invalid("{}: give one folder, or office URLs", settings.where(kDeliver.key()));
  }
  const Result<std::string> token = read_secret(settings.path(kDeliverToken));
  WEIR_TRY(at(settings.where(kDeliverToken.key()), token.status()));
  options.urls = targets;
  options.credentials = {.token = *token, .tls = {.authority = settings.path(kDeliverAuthority)}};
  WEIR_TRY(at(settings.where(kDeliverAuthority.key()),
              check_authority(options.credentials.tls.authority)));
  return options;
}

Status run_relay(Settings settings) {
  WEIR_ASSIGN(const RelayOptions options, read_relay_options(settings));
  WEIR_ASSIGN(const std::unique_ptr<Host> host, Host::create(std::move(settings)));
  const Environment environment = host->environment();
  for (const std::string& folder : options.inbox) WEIR_TRY(environment.fs.make_folder(folder));
  WEIR_ASSIGN(std::unique_ptr<Courier> courier, make_courier(environment, options));
  Relay relay(environment, host->data_folder(), std::move(courier));
  std::unique_ptr<DatagramReceiver> receiver;
  if (options.udp) {
    WEIR_ASSIGN(receiver, DatagramReceiver::open(*options.udp,
                                                 std::bind_front(&Relay::take_datagrams, &relay)));
  } else {
    host->http().route(
        "PUT", "/files/*", Role::write,
        [&](HttpRequest& request) { return accept_upload(relay, request); }, Relay::kFileBytesMax);
  }
  const Inbox inbox(environment, options.inbox, relay);
  add_routes(host->http(), relay);
  host->add_metrics([&](Metrics& metrics) { collect(relay.stats(), metrics); });
  return host->run();
}

}  // namespace weir
