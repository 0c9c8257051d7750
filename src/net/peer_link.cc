#include "net/peer_link.h"

#include <pthread.h>

#include "base/bytes.h"
#include "base/log.h"
#include "base/transport.h"
#include "net/address.h"

namespace weir {
namespace {

constexpr Duration kPeerTimeout = 2s;
constexpr Duration kRetryPause = 20ms;
// Smaller messages are copied together, to save system calls.
constexpr size_t kCoalesceBytes = size_t{16} << 10;

}  // namespace

PeerLink::PeerLink(Options options) : options_(std::move(options)), thread_(&PeerLink::run, this) {}

PeerLink::~PeerLink() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

void PeerLink::send(std::string message) {
  WEIR_CHECK(message.size() <= Transport::kMessageBytesMax);
  {
    const std::lock_guard lock(mutex_);
    if (unsent_bytes_ >= Transport::kQueueBytesMax) return;
    unsent_bytes_ += message.size();
    waiting_.push_back(std::move(message));
  }
  wake_.notify_one();
}

void PeerLink::run() {
  pthread_setname_np(pthread_self(), "peer-link");
  bool failing = false;
  std::unique_lock lock(mutex_);
  while (true) {
    wake_.wait(lock, [&] { return stopping_ || !waiting_.empty(); });
    if (stopping_) return;
    std::deque<std::string> messages = std::exchange(waiting_, {});
    const size_t bytes = unsent_bytes_;
    lock.unlock();

    const Status sent = write_all(messages);
    messages.clear();
    if (!sent.ok()) {
      if (!failing) log::info("cannot reach {}: {}", options_.url, message_of(sent));
      socket_.reset();
      std::this_thread::sleep_for(kRetryPause);
    }
    failing = !sent.ok();
    lock.lock();
    unsent_bytes_ -= bytes;
  }
}

Status PeerLink::write_all(const std::deque<std::string>& messages) {
  // A write to a peer that has restarted would seem to succeed, and be lost.
  if (!socket_ || socket_->peer_hung_up()) {
    WEIR_ASSIGN(socket_, connect());
  }
  std::string pending;
  for (const std::string& message : messages) {
    ByteWriter(pending).fixed(static_cast<uint32_t>(message.size()));
    if (pending.size() + message.size() <= kCoalesceBytes) {
      pending += message;
    } else {
      WEIR_TRY(socket_->write(std::exchange(pending, {})));
      WEIR_TRY(socket_->write(message));
    }
  }
  return socket_->write(pending);
}

Result<std::unique_ptr<Socket>> PeerLink::connect() const {
  WEIR_ASSIGN(const Address address, parse_address(options_.url));
  WEIR_ASSIGN(auto socket, Socket::connect(address.host, address.port, kPeerTimeout));
  if (address.tls != (options_.tls != nullptr)) {
    return refused("one of the two nodes uses TLS and the other does not");
  }
  if (address.tls) WEIR_TRY(socket->connect_tls(options_.tls, address.host));
  WEIR_TRY(socket->write(fmt::format(
      "GET {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Token {}\r\nConnection: Upgrade\r\n"
      "Upgrade: weir/1\r\n\r\n",
      options_.upgrade_target, address.host, options_.secret)));

  constexpr size_t kAnswerBytesMax = 1024;
  std::string answer;
  for (char next = 0; !answer.ends_with("\r\n\r\n") && answer.size() < kAnswerBytesMax;) {
    WEIR_TRY(socket->read(&next, 1));
    answer += next;
  }
  if (answer.starts_with("HTTP/1.1 101")) return socket;
  return refused("it answered '{}'; check its name and cluster secret",
                 answer.substr(0, answer.find('\r')));
}

Result<std::string> read_peer_message(Socket& socket) {
  uint32_t size = 0;
  WEIR_TRY(socket.read(reinterpret_cast<char*>(&size), sizeof size));
  if (size > Transport::kMessageBytesMax) return too_large("a peer message of {} bytes", size);
  std::string message(size, '\0');
  WEIR_TRY(socket.read(message.data(), size));
  return message;
}

}  // namespace weir
