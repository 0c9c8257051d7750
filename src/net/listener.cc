#include "net/listener.h"

#include <netdb.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "net/address.h"

namespace weir {
namespace {

constexpr size_t kRefusalsMax = 16;

}  // namespace

Result<int> listen_on(const std::string& host_and_port) {
  WEIR_ASSIGN(const Address address, parse_address(host_and_port));
  WEIR_ASSIGN(const auto local, resolve(address.host, address.port));
  const int descriptor = ::socket(local->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  if (setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) == 0 &&
      ::bind(descriptor, local->ai_addr, local->ai_addrlen) == 0 &&
      ::listen(descriptor, SOMAXCONN) == 0) {
    return descriptor;
  }
  Status error =
      unavailable("cannot listen on {}: {}", host_and_port, std::generic_category().message(errno));
  ::close(descriptor);
  return error;
}

struct Listener::State {
  int descriptor;
  size_t connections_max;
  Handler serve;
  Handler refuse;
  std::thread acceptor;
  std::mutex mutex;
  std::condition_variable one_closed;
  struct Connection {
    explicit Connection(int descriptor) : socket(descriptor) {}
    Socket socket;
    bool has_place = true;  // one of the `connections_max`
  };
  std::list<Connection> connections;  // oldest first

  void accept_until_shut_down() {
    while (true) {
      const int accepted = ::accept4(descriptor, nullptr, nullptr, SOCK_CLOEXEC);
      if (accepted >= 0) {
        admit(accepted);
      } else if (errno == EINVAL) {
        return;
      } else {
        std::this_thread::sleep_for(10ms);  // out of descriptors, perhaps
      }
    }
  }

  // If all places are taken, the oldest stranger loses its own.
  bool find_place() {
    if (std::cmp_less(std::ranges::count_if(connections, &Connection::has_place),
                      connections_max)) {
      return true;
    }
    const auto stranger = std::ranges::find_if(connections, [](const Connection& connection) {
      return connection.has_place && connection.socket.is_stranger();
    });
    if (stranger == connections.end()) return false;
    stranger->has_place = false;
    stranger->socket.shut_down();
    return true;
  }

  void admit(int accepted) {
    const std::lock_guard lock(mutex);
    const bool has_place = find_place();
    const auto connection = connections.emplace(connections.end(), accepted);
    connection->has_place = has_place;
    if (!has_place && connections.size() > connections_max + kRefusalsMax) {
      return connections.pop_back();
    }
    const Handler& handler = has_place ? serve : refuse;
    try {
      std::thread([this, connection, &handler] { attend(connection, handler); }).detach();
    } catch (const std::system_error& error) {
      log::warning("cannot start a thread for a connection: {}", error.what());
      connections.pop_back();
    }
  }

  void attend(std::list<Connection>::iterator connection, const Handler& handler) {
    pthread_setname_np(pthread_self(), "connection");
    try {
      handler(connection->socket);
    } catch (const std::exception& error) {
      log::error("closing a connection: {}", error.what());
    }
    const std::lock_guard lock(mutex);
    connections.erase(connection);
    one_closed.notify_all();
  }
};

Result<std::unique_ptr<Listener>> Listener::open(const ListenOptions& options, Handler serve,
                                                 Handler refuse) {
  auto state = std::make_unique<State>();
  WEIR_ASSIGN(state->descriptor, listen_on(options.address));
  state->connections_max = options.connections_max;
  state->serve = std::move(serve);
  state->refuse = std::move(refuse);
  state->acceptor = std::thread(&State::accept_until_shut_down, state.get());
  return std::unique_ptr<Listener>(new Listener(std::move(state)));
}

Listener::Listener(std::unique_ptr<State> state) : state_(std::move(state)) {}

Listener::~Listener() {
  ::shutdown(state_->descriptor, SHUT_RDWR);
  state_->acceptor.join();
  ::close(state_->descriptor);
  std::unique_lock lock(state_->mutex);
  for (State::Connection& connection : state_->connections) connection.socket.shut_down();
  state_->one_closed.wait(lock, [&] { return state_->connections.empty(); });
}

uint16_t Listener::port() const {
  // The port is at the same offset for IPv4 and IPv6.
  sockaddr_in6 local{};
  socklen_t size = sizeof local;
  getsockname(state_->descriptor, reinterpret_cast<sockaddr*>(&local), &size);
  return ntohs(local.sin6_port);
}

}  // namespace weir
