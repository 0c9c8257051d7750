#include "collect/pmu_socket.h"

#include <net/if.h>
#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>

#include "net/datagram_socket.h"

namespace weir::c37118 {
namespace {

constexpr int kReceiveBufferBytes = 8 << 20;

Status system_error() { return unavailable("{}", std::strerror(errno)); }

template <class T>
int set_option(int socket, int level, int name, const T& value) {
  return ::setsockopt(socket, level, name, &value, sizeof value);
}

Sender sender_at(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), port.data()};
}

bool is_multicast(const addrinfo& place) {
  return place.ai_family == AF_INET
             ? IN_MULTICAST(ntohl(reinterpret_cast<sockaddr_in*>(place.ai_addr)->sin_addr.s_addr))
             : IN6_IS_ADDR_MULTICAST(&reinterpret_cast<sockaddr_in6*>(place.ai_addr)->sin6_addr);
}

Status join(int socket, const addrinfo& group, const std::string& interface) {
  group_req request{.gr_interface = interface.empty() ? 0 : ::if_nametoindex(interface.c_str())};
  if (request.gr_interface == 0 && !interface.empty()) {
    return unavailable("there is no interface {}", interface);
  }
  std::memcpy(&request.gr_group, group.ai_addr, group.ai_addrlen);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const int level = group.ai_family == AF_INET ? int{IPPROTO_IP} : int{IPPROTO_IPV6};
  if (set_option(socket, level, MCAST_JOIN_GROUP, request) == 0) return ok();
  return at("cannot join the group; end the address with ?interface=NAME", system_error());
}

}  // namespace

template <class Attach>
Result<std::unique_ptr<PmuSocket>> PmuSocket::open(const Address& address, bool is_tcp,
                                                   Attach attach) {
  WEIR_ASSIGN(const auto choices, resolve(address.host, address.port));
  Status failure;
  for (const addrinfo* one = choices.get(); one != nullptr; one = one->ai_next) {
    const int descriptor =
        ::socket(one->ai_family, (is_tcp ? SOCK_STREAM : SOCK_DGRAM) | SOCK_CLOEXEC, 0);
    if (descriptor < 0) return system_error();
    std::unique_ptr<PmuSocket> socket(new PmuSocket(descriptor, is_tcp));
    set_option(descriptor, SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 3});
    if (!is_tcp) set_option(descriptor, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes);
    socket->peer_host_ = sender_at(one->ai_addr, one->ai_addrlen).host;
    failure = attach(descriptor, *one);
    if (failure.ok()) return socket;
  }
  return failure;
}

Result<std::unique_ptr<PmuSocket>> PmuSocket::connect(const Address& device, bool is_tcp) {
  return open(device, is_tcp, [](int socket, const addrinfo& place) {
    if (::connect(socket, place.ai_addr, place.ai_addrlen) == 0) return ok();
    return errno == EINPROGRESS ? unavailable("it does not answer") : system_error();
  });
}

Result<std::unique_ptr<PmuSocket>> PmuSocket::listen(const Address& local,
                                                     const std::string& interface) {
  return open(local, false, [&](int socket, const addrinfo& place) {
    if (is_multicast(place)) WEIR_TRY(join(socket, place, interface));
    if (::bind(socket, place.ai_addr, place.ai_addrlen) == 0) return ok();
    return at(fmt::format("port {}", local.port), system_error());
  });
}

PmuSocket::~PmuSocket() { ::close(descriptor_); }

PmuSocket* PmuSocket::first_with_input(std::initializer_list<PmuSocket*> sockets,
                                       Duration patience) {
  std::vector<pollfd> watched;
  watched.reserve(sockets.size());
  for (const PmuSocket* socket : sockets) {
    watched.push_back({socket != nullptr ? socket->descriptor_ : -1, POLLIN});
  }
  ::poll(watched.data(), watched.size(), static_cast<int>(patience / 1ms));
  for (auto one = watched.begin(); PmuSocket * socket : sockets) {
    if ((one++)->revents != 0) return socket;
  }
  return nullptr;
}

Result<std::string_view> PmuSocket::receive(Sender& sender) {
  sockaddr_storage storage{};
  auto* from = reinterpret_cast<sockaddr*>(&storage);
  socklen_t from_size = sizeof storage;
  const ssize_t size =
      ::recvfrom(descriptor_, bytes_.data(), bytes_.size(), MSG_DONTWAIT, from, &from_size);
  if (size == 0 && is_tcp_) return unavailable("it has hung up");
  if (size < 0 && errno != EAGAIN && errno != EINTR) return system_error();
  if (size > 0 && !is_tcp_) sender = sender_at(from, from_size);
  return std::string_view(bytes_.data(), std::max<ssize_t>(size, 0));
}

Status PmuSocket::send(std::string_view bytes) const {
  return ::send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL) < 0 ? system_error() : ok();
}

uint64_t PmuSocket::take_overflows() {
  const uint64_t overflows = is_tcp_ ? 0 : overflows_of(descriptor_);
  return overflows - std::exchange(overflows_, overflows);
}

}  // namespace weir::c37118
