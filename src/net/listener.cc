#include "net/listener.h"

#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <thread>

#include "base/lane_pool.h"
#include "base/log.h"
#include "net/address.h"

namespace weir {
namespace {

constexpr size_t kPlacelessMax = 256;
constexpr size_t kAcceptsAtOnce = 256;
constexpr size_t kLingeringMax = 64;
constexpr Duration kLinger = 250ms;
constexpr Duration kIdleLife = 20s;
// A step of a short statement takes up to 0.1 ms (journal/reading-at-points.md).
constexpr Duration kBrisk = 1ms;
constexpr Duration kSweepEvery = 1s;
// In which a client can still be told that its token has ended.
constexpr Duration kGrace = 10s;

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
  struct Connection final : Place {
    // A thread's name ends before the number.
    Connection(State& owner, int accepted)
        : state(owner),
          descriptor(accepted),
          socket(accepted),
          lane(fmt::format("{:15}{}", "connection", accepted)) {}

    bool claim(const std::string& name, std::function<bool()> while_true) override {
      return state.claim(*this, name, std::move(while_true));
    }
    bool is_held() const override { return has_place; }
    bool is_in_crowd() const override { return state.attended > kLingeringMax; }

    State& state;
    const int descriptor;
    Socket socket;
    const Lane lane;
    std::list<Connection>::iterator place;
    OnInput on_input;
    std::atomic<bool> has_place = true;  // one of the `connections_max`
    bool is_cut = false;
    std::string token;  // empty for a stranger
    std::function<bool()> lasts;
    Duration ends_at = Duration::max();
    std::atomic<bool> is_parked = false;
    bool is_watched = false;
    std::atomic<Duration> idle_until = Duration::max();
  };

  int descriptor;
  size_t connections_max;
  bool cuts_idle;
  Handler serve;
  const int poller = epoll_create1(EPOLL_CLOEXEC);
  std::thread watcher;
  std::mutex mutex;
  std::list<Connection> connections;  // oldest first
  size_t places_taken = 0;
  std::map<std::string, size_t> places_by_token;
  std::atomic<size_t> attended = 0;  // those that are not parked
  std::atomic<bool> closing = false;
  LanePool threads{kIdleLife, kBrisk};

  void watch() {
    pthread_setname_np(pthread_self(), "listener");
    std::array<epoll_event, 256> events{{{.events = EPOLLIN}}};
    epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, events.data());
    for (Duration swept_at{};;) {
      const int count = epoll_wait(poller, events.data(), events.size(), kSweepEvery / 1ms);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        auto* connection = static_cast<Connection*>(event.data.ptr);
        attended += connection == nullptr ? 0 : 1;
        connection == nullptr ? accept() : attend(*connection, nullptr);
      }
      if (!closing && monotonic_now() - swept_at < kSweepEvery) continue;
      swept_at = monotonic_now();
      const std::lock_guard lock(mutex);
      for (Connection& connection : connections) {
        if (connection.lasts && !connection.lasts()) {
          disown(connection);
          connection.ends_at = swept_at + kGrace;
        }
        if (closing || std::min(connection.idle_until.load(), connection.ends_at) < swept_at) {
          connection.socket.shut_down();
        }
      }
      if (closing && connections.empty()) return;
    }
  }

  void disown(Connection& connection) {
    if (!connection.token.empty()) --places_by_token[std::exchange(connection.token, "")];
    connection.lasts = nullptr;
  }

  // Closes the oldest connection that `matches`, if there is one. Its place stays counted.
  bool cut_oldest(const std::function<bool(const Connection&)>& matches) {
    const auto found = std::ranges::find_if(connections, matches);
    if (found == connections.end()) return false;
    disown(*found);
    found->has_place = false;
    found->is_cut = true;
    found->socket.shut_down();
    return true;
  }

  // If all places are taken, the oldest stranger loses its own.
  bool find_place() {
    if (places_taken < connections_max) {
      ++places_taken;
      return true;
    }
    return cut_oldest([](const Connection& one) { return one.has_place && one.token.empty(); });
  }

  bool take_place_for(const std::string& token) {
    const size_t own = places_by_token[token];
    const auto most =
        std::ranges::max_element(places_by_token, {}, [](const auto& one) { return one.second; });
    if (most->second <= own + 1) return false;
    const auto is_its = [&](const Connection& one) { return one.token == most->first; };
    return cut_oldest([&](const Connection& one) { return is_its(one) && one.is_parked; }) ||
           cut_oldest(is_its);
  }

  bool claim(Connection& connection, const std::string& token, std::function<bool()> lasts) {
    const std::lock_guard lock(mutex);
    if (connection.is_cut) return false;
    if (!connection.has_place && !find_place() && !take_place_for(token)) return false;
    disown(connection);
    connection.has_place = true;
    connection.token = token;
    connection.lasts = std::move(lasts);
    connection.ends_at = Duration::max();
    ++places_by_token[token];
    return true;
  }

  void accept() {
    for (size_t count = 0; count < kAcceptsAtOnce; ++count) {
      const int accepted = ::accept4(descriptor, nullptr, nullptr, SOCK_CLOEXEC);
      // Out of descriptors, perhaps, or closing.
      if (accepted < 0) return std::this_thread::sleep_for(errno == EAGAIN ? 0ms : 1ms);
      admit(accepted);
    }
  }

  void admit(int accepted) {
    const std::lock_guard lock(mutex);
    const bool has_place = find_place();
    if (!has_place && connections.size() >= connections_max + kPlacelessMax &&
        !cut_oldest([](const Connection& one) { return !one.has_place && !one.is_cut; })) {
      ::close(accepted);
      return;
    }
    const auto connection = connections.emplace(connections.end(), *this, accepted);
    connection->place = connection;
    connection->has_place = has_place;
    ++attended;
    attend(*connection, &serve);
  }

  // `handler` is given for a new connection.
  void attend(Connection& connection, const Handler* handler) {
    connection.idle_until.exchange(Duration::max());  // reads what the last thread has left
    connection.is_parked = false;
    threads.run(connection.lane, [this, &connection, handler] {
      const Served served = converse(connection, handler);
      if (served.await) return served.await([this, &connection] { attend(connection, nullptr); });
      --attended;
      if (!served.stays_open || !park(connection)) close(connection);
    });
  }

  Served converse(Connection& connection, const Handler* handler) const {
    try {
      if (handler != nullptr) connection.on_input = (*handler)(connection.socket, connection);
      if (!connection.on_input) return {};
      for (bool has_input = handler == nullptr; has_input || sends_more_soon(connection.socket);
           has_input = false) {
        if (Served served = connection.on_input(); !served.stays_open || served.await)
          return served;
      }
      return {.stays_open = true};
    } catch (const std::exception& error) {
      log::error("closing a connection: {}", error.what());
      return {};
    }
  }

  // A busy client keeps its thread, which saves a wake-up for each request. A crowd takes turns.
  bool sends_more_soon(const Socket& socket) const {
    return attended <= kLingeringMax ? socket.has_input_within(kLinger)
                                     : socket.has_buffered_input();
  }

  // Another thread may have the connection before this returns.
  bool park(Connection& connection) const {
    const int change = std::exchange(connection.is_watched, true) ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
    const int watched = connection.descriptor;
    connection.is_parked = true;
    const Duration timeout = cuts_idle ? connection.socket.timeout() : 0s;
    connection.idle_until = timeout > 0s ? monotonic_now() + timeout : Duration::max();
    epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.ptr = &connection}};
    return epoll_ctl(poller, change, watched, &event) == 0;
  }

  void close(Connection& connection) {
    connection.on_input = nullptr;
    // A SQL worker that is starting has a copy of the descriptor, which would keep it in the
    // poller.
    if (connection.is_watched) epoll_ctl(poller, EPOLL_CTL_DEL, connection.descriptor, nullptr);
    const std::lock_guard lock(mutex);
    places_taken -= connection.has_place ? 1 : 0;
    connections.erase(connection.place);
  }
};

Result<std::unique_ptr<Listener>> Listener::open(const ListenOptions& options, Handler serve) {
  WEIR_ASSIGN(const int descriptor, listen_on(options.address));
  ::fcntl(descriptor, F_SETFL, O_NONBLOCK);
  std::unique_ptr<State> state(
      new State{descriptor, options.connections_max, options.cuts_idle, std::move(serve)});
  WEIR_CHECK(state->poller >= 0);
  state->watcher = std::thread(&State::watch, state.get());
  return std::unique_ptr<Listener>(new Listener(std::move(state)));
}

Listener::Listener(std::unique_ptr<State> state) : state_(std::move(state)) {}

Listener::~Listener() {
  state_->closing = true;
  ::shutdown(state_->descriptor, SHUT_RDWR);
  state_->watcher.join();
  state_->threads.stop();
  for (const int descriptor : {state_->descriptor, state_->poller}) ::close(descriptor);
}

uint16_t Listener::port() const { return local_port(state_->descriptor); }

uint16_t local_port(int descriptor) {
  // The port is at the same offset for IPv4 and IPv6.
  sockaddr_in6 local{};
  socklen_t size = sizeof local;
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size);
  return ntohs(local.sin6_port);
}

}  // namespace weir
