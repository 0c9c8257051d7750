// A SQL worker's connections to the replicas.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "net/http_client.h"
#include "net/socket.h"
#include "query/protocol.h"
#include "query/remote/frames.h"

namespace weir {

// Keeps connections open between queries, and remembers which nodes failed lately. Thread-safe.
class ReplicaLinks {
 public:
  // How long a node may be silent before a pin turns to another. A busy one sends pulses.
  static constexpr Duration kFirstPatience = 500ms;
  // For what is not tried so often.
  static constexpr Duration kSecondPatience = 2s;

  // One request and its answer. The connection is kept only if the answer was read to its end.
  class Call {
   public:
    Call(ReplicaLinks& links, std::string url, std::unique_ptr<Socket> socket);

    // The next frame that is no pulse or error.
    Status next(Frame& frame);

   private:
    friend class ReplicaLinks;

    ReplicaLinks* links_;
    std::string url_;
    std::unique_ptr<Socket> socket_;
  };

  // A connection that carries nothing. The node keeps the leases that name it while it is open, so
  // whoever has one holds this too. After a failure the next pin gets a new one, and a lease that
  // was never heard of, or could not be released, ends with the last that is still in use.
  struct Tether {
    WorkerId id;
    std::unique_ptr<Socket> socket;
  };

  explicit ReplicaLinks(Credentials credentials) : credentials_(std::move(credentials)) {}

  Result<std::shared_ptr<const Tether>> tether_to(const std::string& url, Duration patience);
  // For a caller that leaves a lease there without releasing it.
  void drop_tether(const std::string& url);

  // The call fails if the replica is silent for `patience`.
  Result<Call> call(const std::string& url, const ReplicaRequest& request, Duration patience);

  // For a request whose answer is one `end` frame.
  template <class Reply>
  Result<Reply> ask(const std::string& url, const ReplicaRequest& request, Duration patience) {
    return reply_to<Reply>(call(url, request, patience));
  }
  template <class Reply>
  static Result<Reply> reply_to(Result<Call> call) {
    WEIR_ASSIGN(Call answer, std::move(call));
    Frame frame;
    WEIR_TRY(answer.next(frame));
    return tagged::decode<Reply>(frame.body);
  }

  // On a node that has failed lately, the lease is left to end with its tether.
  void release(const std::string& url, LeaseId lease);
  // Runs `act`, and then sends its releases, in one request to each node.
  void release_together(absl::FunctionRef<void()> act);

  bool failed_lately(const std::string& url) { return suspects().contains(url); }
  std::set<std::string> suspects();

  // A statement is patient once a try has found no replica, since they may be merely slow.
  void begin_statement(bool is_patient) {
    is_patient_ = is_patient;
    is_abandoned_ = false;
  }
  Duration first_patience() const { return is_patient_ ? kSecondPatience : kFirstPatience; }
  // Nobody wants its answer any more, so all but releases fail as cancelled.
  void abandon_statement() { is_abandoned_ = true; }
  Status check_wanted() const {
    return is_abandoned_ ? absl::CancelledError("the query was abandoned") : ok();
  }

 private:
  struct Node {
    std::shared_ptr<const Tether> tether;
    std::vector<std::unique_ptr<Socket>> idle;
    std::chrono::steady_clock::time_point suspect_until;
  };

  Result<std::unique_ptr<Socket>> connect(const std::string& url, const WorkerId& id,
                                          Duration patience);
  void send_release(const std::string& url, ReleaseRequest request);
  std::unique_ptr<Socket> take_idle(const std::string& url);
  void keep(const std::string& url, std::unique_ptr<Socket> socket);
  Status note_failure(const std::string& url, const Status& error);

  Credentials credentials_;
  std::atomic<bool> is_patient_ = false;
  std::atomic<bool> is_abandoned_ = false;
  std::mutex mutex_;
  std::map<std::string, Node> nodes_;
  std::optional<std::map<std::string, ReleaseRequest>> held_releases_;
};

}  // namespace weir
