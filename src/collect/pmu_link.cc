#include "collect/pmu_link.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <netdb.h>
#include <unistd.h>

#include <cstring>
#include <regex>
#include <thread>

#include "base/log.h"
#include "collect/phasor_reader.h"
#include "net/datagram_socket.h"

namespace weir {

using namespace c37118;

namespace {

constexpr Duration kAskAgainAfter = 1s;
// While a flag is up, each answer is followed by a new question.
constexpr Duration kAskAfterAnswer = 500ms;
constexpr Duration kLastAnswerWaitMax = 3s;
constexpr Duration kSilenceMax = 5s;
constexpr Duration kTurnMax = 500ms;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kWarnEvery = 1min;
constexpr int kReceiveBufferBytes = 8 << 20;

Status system_error() { return unavailable("{}", std::strerror(errno)); }

Result<int> open_socket(const PmuAddress& address) {
  const addrinfo hints{.ai_socktype =
                           address.way == PmuAddress::Way::tcp ? SOCK_STREAM : SOCK_DGRAM};
  addrinfo* found = nullptr;
  const int error =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  if (error != 0) return unavailable("{}", ::gai_strerror(error));
  const absl::Cleanup release = [&] { ::freeaddrinfo(found); };
  Status failure;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    const int socket = ::socket(one->ai_family, one->ai_socktype | SOCK_CLOEXEC, 0);
    if (socket < 0) return system_error();
    const timeval to_send{.tv_sec = 3};
    const timeval to_receive{.tv_usec = 200'000};
    ::setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &to_send, sizeof to_send);
    ::setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &to_receive, sizeof to_receive);
    if (address.way != PmuAddress::Way::tcp) {
      ::setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
    }
    const auto attach = address.way == PmuAddress::Way::listen ? ::bind : ::connect;
    if (attach(socket, one->ai_addr, one->ai_addrlen) == 0) return socket;
    failure = errno == EINPROGRESS ? unavailable("it does not answer") : system_error();
    ::close(socket);
  }
  return failure;
}

Sender sender_at(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), port.data()};
}

class PmuSession {
 public:
  PmuSession(const PmuAddress& address, int socket, PhasorReader& reader, Losses& losses)
      : address_(address), socket_(socket), reader_(reader), losses_(losses) {}
  PmuSession(const PmuSession&) = delete;
  ~PmuSession() { ::close(socket_); }

  Status run(const std::stop_token& stop, LineQueue& queue) {
    while (!stop.stop_requested()) WEIR_TRY(take_turn(queue));
    const Duration give_up_at = monotonic_now() + kLastAnswerWaitMax;
    while (asks() && reader_.holds_frames() && monotonic_now() < give_up_at) {
      WEIR_TRY(take_turn(queue));
    }
    return ok();
  }

  bool is_receiving = false;

 private:
  bool asks() const { return address_.way != PmuAddress::Way::listen; }

  Status take_turn(LineQueue& queue) {
    if (asks()) WEIR_TRY(give_commands());
    sockaddr_storage storage{};
    auto* from = reinterpret_cast<sockaddr*>(&storage);
    socklen_t from_size = sizeof storage;
    const ssize_t size = ::recvfrom(socket_, bytes_.data(), bytes_.size(), 0, from, &from_size);
    if (size == 0 && address_.way == PmuAddress::Way::tcp) return unavailable("it has hung up");
    if (size < 0 && errno != EAGAIN && errno != EINTR) return system_error();
    const uint64_t signs_before = reader_.signs_of_life + reader_.read_blocks;
    lines_.clear();
    if (size > 0) {
      reader_.take({bytes_.data(), static_cast<size_t>(size)}, monotonic_now(), lines_,
                   asks() ? Sender() : sender_at(from, from_size));
    }
    if (address_.way != PmuAddress::Way::tcp) {
      reader_.drop_half_frame();
      const uint64_t overflows = overflows_of(socket_);
      losses_.add(Loss::overflowed_datagrams, overflows - std::exchange(overflows_, overflows));
    }
    queue.add(lines_);
    // While this process stood still, the device was not silent.
    const Duration now = monotonic_now();
    heard_at_ += std::max(now - std::exchange(turned_at_, now) - kTurnMax, Duration{});
    if (reader_.signs_of_life + reader_.read_blocks > signs_before) {
      if (!std::exchange(is_receiving, true)) log::info("{}: receiving", address_.url);
      heard_at_ = now;
    }
    return watch();
  }

  Status give_commands() {
    const bool is_quiet = !is_receiving || monotonic_now() - heard_at_ > kAskAgainAfter;
    if (!reader_.needs_configuration() && !is_quiet) return ok();
    const CommandCode code = !reader_.needs_configuration() ? CommandCode::start
                             : address_.has_cfg_3           ? CommandCode::send_configuration_3
                                                            : CommandCode::send_configuration;
    const std::pair question(code, reader_.read_blocks);
    const Duration pause = question == asked_ ? kAskAgainAfter : kAskAfterAnswer;
    if (code == asked_.first && monotonic_now() - asked_at_ < pause) return ok();
    asked_ = question;
    asked_at_ = monotonic_now();
    const std::string frame = encode_frame({.type = FrameType::command,
                                            .stream = reader_.last_stream.value_or(address_.stream),
                                            .second = static_cast<uint32_t>(std::time(nullptr)),
                                            .body = {0, static_cast<char>(code)}});
    return ::send(socket_, frame.data(), frame.size(), MSG_NOSIGNAL) < 0 ? system_error() : ok();
  }

  Status watch() {
    const Duration now = monotonic_now();
    const bool is_silent = now - heard_at_ > kSilenceMax && now - heard_at_ > 2 * reader_.period();
    if (is_silent && asks()) {
      WEIR_TRY(reader_.problem);
      return unavailable("no data has come for {}. Is {} the ID of its stream?",
                         format_duration(kSilenceMax), address_.stream);
    }
    if ((!is_silent && reader_.problem.ok()) || now < warn_at_) return ok();
    warn_at_ = now + kWarnEvery;
    log::warning("{}: {}{}", address_.url, is_silent ? "no usable data is coming. " : "",
                 message_of(reader_.problem));
    return ok();
  }

  const PmuAddress& address_;
  const int socket_;
  PhasorReader& reader_;
  Losses& losses_;
  std::string bytes_ = std::string(size_t{1} << 16, 0);
  std::string lines_;
  Duration heard_at_ = monotonic_now();
  Duration turned_at_ = heard_at_;
  std::pair<CommandCode, uint64_t> asked_;  // and how many blocks had been read by then
  Duration asked_at_{};
  uint64_t overflows_ = 0;
  Duration warn_at_{};
};

}  // namespace

Result<PmuAddress> PmuAddress::parse(const std::string& url) {
  static const std::regex kForm(
      R"(c37118(\+udp|\+listen)?://(?:\[([^\]]+)\]|([^:/]+)):(\d{1,5})(?:/(\d{1,5})?)?(\?cfg=3)?)");
  std::smatch parts;
  uint32_t port = 0;
  uint32_t stream = 1;
  if (url.size() > 300 || !std::regex_match(url, parts, kForm) ||
      !absl::SimpleAtoi(parts.str(4), &port) ||
      (parts[5].matched && !absl::SimpleAtoi(parts.str(5), &stream)) ||
      std::max(port, stream) > UINT16_MAX) {
    return invalid(
        "'{:.300}' is not c37118://HOST:PORT/ID[?cfg=3], or the same with c37118+udp or "
        "c37118+listen",
        url);
  }
  const Way way = !parts[1].matched ? Way::tcp : parts[1] == "+udp" ? Way::udp : Way::listen;
  return PmuAddress{url,
                    way,
                    parts.str(2) + parts.str(3),
                    static_cast<uint16_t>(port),
                    static_cast<uint16_t>(stream),
                    parts[6].matched};
}

void collect_from(const std::stop_token& stop, const PmuAddress& address, LineQueue& queue,
                  PmuRegister& pmus) {
  PhasorReader reader(pmus,
                      address.has_cfg_3 ? FrameType::configuration_3 : FrameType::configuration);
  for (Status logged; !stop.stop_requested(); std::this_thread::sleep_for(kRetryAfter)) {
    const Result<int> socket = open_socket(address);
    Status ended = socket.status();
    if (socket.ok()) {
      PmuSession session(address, *socket, reader, pmus.losses);
      ended = session.run(stop, queue);
      if (session.is_receiving) logged = ok();
    }
    if (ended.ok()) return;
    reader.interrupt();
    if (std::exchange(logged, ended) != ended)
      log::warning("{}: {}", address.url, message_of(ended));
  }
}

}  // namespace weir
