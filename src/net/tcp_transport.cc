#include "net/tcp_transport.h"

#include <algorithm>
#include <atomic>

#include "base/hash.h"
#include "net/http_client.h"

namespace weir {
namespace {

// Bonded ports and tunnels give each flow one of their paths, by a hash. Of two paths, six flows
// miss one 3% of the time (journal/intake.md).
constexpr size_t kBulkLinksMax = 6;
constexpr Duration kAskTimeout = 2s;
constexpr Duration kAskAgainAfter = 300ms;

}  // namespace

TcpTransport::TcpTransport(NodeName self, Runtime& runtime, HttpServer& server,
                           Credentials credentials)
    : self_(std::move(self)),
      process_(to_hex(secure_random(8))),
      runtime_(runtime),
      credentials_(std::move(credentials)) {
  server.route("GET", "/messages", Role::admin, [this](const HttpRequest& request) {
    // With a wrong address in a config, one node could otherwise count as two in a quorum.
    if (request.parameter("to") != self_) return error_response(refused("this is {}", self_));
    const Caller caller{request.parameter("from"), request.parameter("process"),
                        request.parameter("channel"), request.parameter("paced") == "true"};
    return HttpResponse{.upgrade = [this, caller](Socket& socket) -> OnInput {
      socket.set_timeout(0s);
      return [this, &socket, own = caller]() mutable { return Served{receive(socket, own)}; };
    }};
  });
  server.route("GET", "/process", Role::admin, [this](const HttpRequest& request) {
    if (request.parameter("to") != self_) return error_response(refused("this is {}", self_));
    return HttpResponse{.body = process_};
  });
}

void TcpTransport::shut_out_copies(std::string_view open_channel) {
  const std::lock_guard lock(mutex_);
  open_channel_ = open_channel;
}

std::optional<std::string> TcpTransport::admit(Caller& caller) {
  std::unique_lock lock(mutex_);
  if (!open_channel_) return caller.channel;
  const bool is_open = caller.channel == open_channel_;
  const auto known = destinations_.find(caller.name);
  if (known == destinations_.end()) return is_open ? open_channel_ : std::nullopt;
  if (known->second.process == caller.process) return caller.channel;
  const auto unproven = [&]() -> std::optional<std::string> {
    if (!is_open || caller.is_copy) return std::nullopt;
    return caller.channel + "-unproven";
  };
  if (monotonic_now() < caller.ask_at) return unproven();
  const std::string url = known->second.url;
  lock.unlock();
  const Result<std::string> process =
      HttpClient(credentials_)
          .fetch({.url = url + "/process?to=" + url_escape(caller.name), .timeout = kAskTimeout});
  caller.ask_at = monotonic_now() + kAskAgainAfter;
  if (!process.ok()) return unproven();
  caller.is_copy = *process != caller.process;
  lock.lock();
  const auto still = destinations_.find(caller.name);
  if (still != destinations_.end() && still->second.url == url) still->second.process = *process;
  return caller.is_copy ? std::nullopt : std::optional(caller.channel);
}

void TcpTransport::send(const NodeName& to, std::string_view channel, std::string message) {
  send_over(false, to, channel, std::move(message));
}

void TcpTransport::send_bulk(const NodeName& to, std::string_view channel, std::string message) {
  send_over(true, to, channel, std::move(message));
}

void TcpTransport::send_over(bool bulk, const NodeName& to, std::string_view channel,
                             std::string message) {
  if (to == self_) {
    return runtime_.post(
        [this, channel = std::string(channel), message = std::move(message)]() mutable {
          deliver(self_, channel, std::move(message));
        });
  }
  const std::lock_guard lock(mutex_);
  const auto destination = destinations_.find(to);
  if (destination == destinations_.end()) return;
  auto& [url, process, channels] = destination->second;
  // A channel's other messages neither wait behind its bulk ones, nor lend them an unpaced link.
  auto& links = channels[std::string(channel) + (bulk ? "/bulk" : "")];
  const size_t links_max = bulk ? kBulkLinksMax : 1;
  auto link = std::ranges::min_element(links, {}, &PeerLink::unsent_bytes);
  const auto are_all_busy = [&] {
    // Bytes that only wait for a handshake are no reason for five more handshakes.
    const size_t bytes_min = links.back()->is_connected() ? 1 : kQueueBytesMax / links_max / 2;
    return (*link)->unsent_bytes() >= bytes_min;
  };
  if (links.empty() || (links.size() < links_max && are_all_busy())) {
    const std::string target =
        fmt::format("/messages?from={}&process={}&to={}&channel={}&paced={}", url_escape(self_),
                    process_, url_escape(to), url_escape(channel), bulk);
    link = links.insert(links.end(),
                        std::make_unique<PeerLink>(PeerLink::Options{
                            url, target, credentials_, kQueueBytesMax / links_max, bulk}));
  }
  (*link)->send(std::move(message));
}

void TcpTransport::listen(std::string_view channel, Handler handler) {
  const std::lock_guard lock(mutex_);
  handlers_[std::string(channel)] = std::make_shared<Handler>(std::move(handler));
}

void TcpTransport::locate(const NodeName& peer, const std::string& url) {
  const std::lock_guard lock(mutex_);
  if (const auto old = destinations_.find(peer); old != destinations_.end()) {
    if (old->second.url == url) return;
    // Closing a link waits for its thread, which the loop must not do.
    runtime_.on_lane("unlink", [closing = destinations_.extract(old)] {});
  }
  if (!url.empty()) destinations_[peer].url = url;
}

std::vector<Alarm> TcpTransport::alarms() const {
  const std::lock_guard lock(mutex_);
  for (const auto& [peer, destination] : destinations_) {
    for (const auto& [channel, links] : destination.links) {
      if (const Status refusal = links.front()->refusal(); !refusal.ok()) {
        return {{"mixed_releases", fmt::format("{} at {}", peer, message_of(refusal)),
                 "Install one release on all of this site's nodes, and restart them."}};
      }
    }
  }
  return {};
}

bool TcpTransport::receive(Socket& socket, Caller& caller) {
  const NodeName from = caller.name;
  // While the loop is this far behind, reading stops, and the sender's queue takes the strain.
  constexpr size_t kUnhandledBytesMax = size_t{16} << 20;
  constexpr size_t kTaskBytes = 256;
  const auto unhandled_bytes = caller.unhandled_bytes;
  while (socket.has_input_within(PeerLink::kIdleAfter)) {
    Result<std::string> message = read_peer_message(socket, caller.paced);
    if (!message.ok()) return false;
    const std::optional<std::string> channel = admit(caller);
    if (!channel) continue;
    const size_t bytes = message->size() + kTaskBytes;
    *unhandled_bytes += bytes;
    runtime_.dispatch([=, this, channel = *channel, message = *std::move(message)]() mutable {
      deliver(from, channel, std::move(message));
      *unhandled_bytes -= bytes;
    });
    while (*unhandled_bytes > kUnhandledBytesMax) {
      if (socket.peer_hung_up()) return false;
      std::this_thread::sleep_for(1ms);
    }
  }
  return true;
}

void TcpTransport::deliver(const NodeName& from, const std::string& channel, std::string message) {
  std::unique_lock lock(mutex_);
  const auto found = handlers_.find(channel);
  if (found == handlers_.end()) return;
  const std::shared_ptr<Handler> handler = found->second;
  lock.unlock();
  (*handler)(from, std::move(message));
}

}  // namespace weir
