#include "net/peer_link.h"

#include <pthread.h>

#include <span>

#include "base/bytes.h"
#include "base/log.h"
#include "base/transport.h"
#include "net/upgrade.h"

namespace weir {
namespace {

constexpr Duration kPeerTimeout = 2s;
// The caller writes only what seems to fit, but a kernel that is out of TCP memory may still make
// it wait. The connection is then given up.
constexpr Duration kDirectTimeout = 10ms;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kRetryPauseWhenRefused = 500ms;
// A channel that is seldom used must not keep an alarm up after the peer has been upgraded.
constexpr Duration kRefusalStandsFor = 5s;
// Smaller messages are copied together, to save system calls.
constexpr size_t kCoalesceBytes = size_t{16} << 10;
// Encrypting and sending this much holds the loop up for about 0.2 ms.
constexpr size_t kDirectBytesMax = size_t{256} << 10;

void append_length(std::string& out, const std::string& message) {
  ByteWriter(out).fixed(static_cast<uint32_t>(message.size()));
}

Status write_messages(Socket& socket, std::span<const std::string> messages) {
  std::string pending;
  for (const std::string& message : messages) {
    append_length(pending, message);
    if (pending.size() + message.size() <= kCoalesceBytes) {
      pending += message;
    } else {
      WEIR_TRY(socket.write(std::exchange(pending, {}), !message.empty()));
      WEIR_TRY(socket.write(message));
    }
  }
  return socket.write(pending);
}

}  // namespace

PeerLink::PeerLink(Options options) : options_(std::move(options)) {}

PeerLink::~PeerLink() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void PeerLink::send(std::string message) {
  if (message.size() > Transport::kMessageBytesMax) {
    return log::error("dropping a message of {} bytes for {}{}: the limit is {}", message.size(),
                      options_.url, options_.upgrade_target, Transport::kMessageBytesMax);
  }
  {
    const std::lock_guard lock(mutex_);
    if (unsent_bytes_ >= options_.queue_bytes_max) return;
    if (!options_.paced && unsent_bytes_ == 0 && message.size() <= kDirectBytesMax && socket_ &&
        socket_->has_room_for(message.size())) {
      if (!write_messages(*socket_, {&message, 1}).ok()) socket_.reset();
      return;
    }
    unsent_bytes_ += sizeof(uint32_t) + message.size();
    waiting_.push_back(std::move(message));
    if (!std::exchange(is_running_, true)) {
      if (thread_.joinable()) thread_.join();
      thread_ = std::thread(&PeerLink::run, this);
    }
  }
  wake_.notify_one();
}

Status PeerLink::refusal() const {
  const std::lock_guard lock(mutex_);
  const bool stands =
      absl::IsFailedPrecondition(last_outcome_) && monotonic_now() - tried_at_ < kRefusalStandsFor;
  return stands ? last_outcome_ : ok();
}

void PeerLink::run() {
  pthread_setname_np(pthread_self(), "peer-link");
  std::unique_lock lock(mutex_);
  while (true) {
    is_running_ = wake_.wait_for(lock, kIdleAfter, [&] { return stopping_ || !waiting_.empty(); });
    if (stopping_ || !is_running_) return;
    std::vector<std::string> messages = std::exchange(waiting_, {});
    const size_t bytes = unsent_bytes_;
    lock.unlock();

    const Status sent = write_all(messages);
    messages.clear();
    if (!sent.ok()) socket_.reset();
    connected_ = sent.ok();
    lock.lock();
    if (std::exchange(last_outcome_, sent).code() != sent.code() && !sent.ok()) {
      log::info("cannot reach {}: {}", options_.url, message_of(sent));
    }
    tried_at_ = monotonic_now();
    if (!sent.ok()) {
      wake_.wait_for(lock, absl::IsFailedPrecondition(sent) ? kRetryPauseWhenRefused : kRetryPause,
                     [&] { return stopping_; });
    }
    unsent_bytes_ -= bytes;
  }
}

Status PeerLink::write_all(const std::vector<std::string>& messages) {
  // A write to a peer that has restarted would seem to succeed, and be lost.
  if (!socket_ || socket_->peer_hung_up()) {
    WEIR_ASSIGN(socket_, connect_upgraded(options_.url, options_.upgrade_target,
                                          options_.credentials, kPeerTimeout));
    paced_ = {};
  }
  socket_->set_timeout(kPeerTimeout);
  if (options_.paced) return write_paced(messages);
  const Status written = write_messages(*socket_, messages);
  socket_->set_timeout(kDirectTimeout);
  return written;
}

Status PeerLink::write_paced(const std::vector<std::string>& messages) {
  for (const std::string& message : messages) {
    std::string length;
    append_length(length, message);
    WEIR_TRY(socket_->write(length, !message.empty()));
    WEIR_TRY(paced_.write(*socket_, message));
  }
  return ok();
}

Result<std::string> read_peer_message(Socket& socket, bool paced) {
  uint32_t size = 0;
  WEIR_TRY(socket.read(reinterpret_cast<char*>(&size), sizeof size));
  if (size > Transport::kMessageBytesMax) return too_large("a peer message of {} bytes", size);
  std::string message(size, '\0');
  WEIR_TRY(paced ? read_pieces(socket, message) : socket.read(message.data(), size));
  return message;
}

}  // namespace weir
