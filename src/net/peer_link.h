#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "net/http_client.h"
#include "net/paced_stream.h"
#include "net/socket.h"

namespace weir {

// Sends one channel's messages to one peer from a thread of its own, and reconnects as needed.
// While that thread is idle, a message that fits the socket is written by the caller.
// A connection opens with an HTTP upgrade, then carries messages behind 4-byte lengths, one way.
class PeerLink {
 public:
  struct Options {
    std::string url;
    std::string upgrade_target;  // path and query
    Credentials credentials;
    size_t queue_bytes_max = 0;
    bool paced = false;  // see paced_stream.h; only the thread then writes
  };

  // After this long without a message, neither end keeps a thread for it.
  static constexpr Duration kIdleAfter = 2s;

  explicit PeerLink(Options options);
  ~PeerLink();

  // Never blocks; drops the message if too much is waiting, or it is over the limit.
  void send(std::string message);
  size_t unsent_bytes() const { return unsent_bytes_; }
  // False until its first message has gone, and after one has failed.
  bool is_connected() const { return connected_; }
  // An error if the peer has just been found to run another release.
  Status refusal() const;

 private:
  void run();
  Status write_all(const std::vector<std::string>& messages);
  Status write_paced(const std::vector<std::string>& messages);

  const Options options_;
  std::unique_ptr<Socket> socket_;  // the thread's while anything is unsent
  PacedWriter paced_;               // of that socket
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<std::string> waiting_;
  std::atomic<size_t> unsent_bytes_ = 0;  // changed under the lock
  Status last_outcome_;                   // of the thread's last try, at `tried_at_`
  Duration tried_at_{};
  std::atomic<bool> connected_ = false;
  bool stopping_ = false;
  bool is_running_ = false;  // the thread
  std::thread thread_;
};

// The receiving end of a PeerLink.
Result<std::string> read_peer_message(Socket& socket, bool paced = false);

}  // namespace weir
