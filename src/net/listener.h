#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/on_input.h"
#include "net/socket.h"

namespace weir {

// The descriptor of a listening socket, which the caller closes.
Result<int> listen_on(const std::string& host_and_port);
// Of a socket that is bound.
uint16_t local_port(int descriptor);

struct ListenOptions {
  std::string address;  // "HOST:PORT"; port 0 takes a free one
  TlsContext tls;       // null for plain text; the protocol above starts the handshake
  size_t connections_max = 1024;
  bool cuts_idle = true;  // a connection that is silent for its socket's timeout
};

// Accepts connections. Each has a thread only while it is being served, and for a moment after.
// Destroying it closes them and waits for those.
class Listener {
 public:
  // Gives what to do when the peer sends more.
  using Handler = std::function<OnInput(Socket&)>;

  // Past `connections_max`, a new connection takes the place of the oldest stranger. If there is
  // none, the next few go to `refuse`, which should say why and return soon. Any more are closed.
  static Result<std::unique_ptr<Listener>> open(const ListenOptions& options, Handler serve,
                                                Handler refuse);
  ~Listener();

  uint16_t port() const;

 private:
  struct State;
  explicit Listener(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace weir
