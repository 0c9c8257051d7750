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

// A connection's claim to one of the `connections_max`. It is a stranger's at first.
class Place {
 public:
  // Gives it to a token, for as long as `lasts`, which another thread calls. Then it is a
  // stranger's again, and is closed 10 s later. False if there is no place to be had.
  virtual bool claim(const std::string& token, std::function<bool()> lasts) = 0;
  // A connection without one should be closed after its first answer.
  virtual bool is_held() const = 0;
  // Whether so many connections are being served that they take turns on the threads.
  virtual bool is_in_crowd() const = 0;

 protected:
  ~Place() = default;
};

// Accepts connections. Each has a thread only while it is being served, and for a moment after.
// Destroying it closes them and waits for those.
class Listener {
 public:
  // Gives what to do when the peer sends more.
  using Handler = std::function<OnInput(Socket&, Place&)>;

  // Past `connections_max`, a new connection takes the place of the oldest stranger. If there is
  // none, it may show a token, and claim a place from the token that has the most.
  static Result<std::unique_ptr<Listener>> open(const ListenOptions& options, Handler serve);
  ~Listener();

  uint16_t port() const;

 private:
  struct State;
  explicit Listener(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace weir
