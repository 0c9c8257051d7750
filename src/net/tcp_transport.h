#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/runtime.h"
#include "base/transport.h"
#include "net/http_server.h"
#include "net/peer_link.h"

namespace weir {

// The real Transport: PeerLinks for each peer and channel, arriving through the peer port.
class TcpTransport final : public Transport {
 public:
  // Adds its routes to `server`. Both `server` and `runtime` must stop before this is destroyed.
  TcpTransport(NodeName self, Runtime& runtime, HttpServer& server, Credentials credentials);

  const NodeName& self() const override { return self_; }
  void send(const NodeName& to, std::string_view channel, std::string message) override;
  void send_bulk(const NodeName& to, std::string_view channel, std::string message) override;
  void listen(std::string_view channel, Handler handler) override;
  void shut_out_copies(std::string_view open_channel) override;
  void locate(const NodeName& peer, const std::string& url) override;
  std::vector<Alarm> alarms() const override;

 private:
  struct Destination {
    std::string url;
    std::string process;  // that last answered there
    std::map<std::string, std::vector<std::unique_ptr<PeerLink>>, std::less<>> links;  // by channel
  };

  // The other end of an incoming connection.
  struct Caller {
    NodeName name;
    std::string process;
    std::string channel;
    bool paced = false;
    Duration ask_at{};  // no sooner, at its name's address
    bool is_copy = false;
    // Of its messages that wait for the loop.
    std::shared_ptr<std::atomic<size_t>> unhandled_bytes = std::make_shared<std::atomic<size_t>>(0);
  };

  // Blocks. The channel on which to deliver the caller's next message, if any.
  std::optional<std::string> admit(Caller& caller);
  void send_over(bool bulk, const NodeName& to, std::string_view channel, std::string message);
  // Until the channel falls idle. False if it has ended.
  bool receive(Socket& socket, Caller& caller);
  void deliver(const NodeName& from, const std::string& channel, std::string message);

  const NodeName self_;
  const std::string process_;  // random
  Runtime& runtime_;
  const Credentials credentials_;
  mutable std::mutex mutex_;
  std::optional<std::string> open_channel_;
  std::map<NodeName, Destination> destinations_;
  std::map<std::string, std::shared_ptr<Handler>, std::less<>> handlers_;
};

}  // namespace weir
