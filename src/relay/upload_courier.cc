// Like a real diode, the relay delivers to one office node. It turns to the next of its list when
// that node refuses a file or stops answering, and the files in flight are sent again there: the
// office discards duplicates. Nodes earlier in the list get a copy now and then, and one that takes
// it has the files back.
#include <algorithm>
#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

#include "base/log.h"
#include "relay/courier.h"

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

// One flow may get less than the link's rate, and several may share a path.
constexpr size_t kConnectionsPerNode = 8;
// Files go one by one, and so in order, unless this much waits.
constexpr uint64_t kParallelFromBytes = 1'000'000;
// A node that owes an answer is given this long, plus the time of its files at 1 Gbit/s.
constexpr Duration kAnswerPatience = 750ms;
constexpr Duration kPatiencePerByte = 8ns;
constexpr Duration kWatchInterval = 50ms;
constexpr Duration kTrialInterval = 5s;
constexpr Duration kUploadTimeout = 5s;  // also how long a file waits for any node
constexpr uint64_t kParcelOverheadBytes = 256;

class UploadCourier final : public Courier {
 public:
  UploadCourier(const std::vector<std::string>& urls, const Credentials& credentials)
      : nodes_(urls.size()) {
    for (size_t i = 0; i < urls.size(); ++i) {
      nodes_[i].url = urls[i].substr(0, urls[i].find_last_not_of('/') + 1);
    }
    for (size_t i = 0; i < nodes_.size() * kConnectionsPerNode; ++i) {
      threads_.emplace_back([=, this](const std::stop_token& stop) {
        work(i / kConnectionsPerNode, i % kConnectionsPerNode, credentials, stop);
      });
    }
    if (nodes_.size() > 1) {
      threads_.emplace_back([this](const std::stop_token& stop) { watch(stop); });
    }
  }

  void deliver(DiodeFile file, const DiodeFaults& /*faults*/) override {
    const std::lock_guard lock(mutex_);
    forget_stale();
    if (waiting_bytes_ + file.size > kBacklogBytesMax) return;
    if (waiting_.empty() && in_flight_.empty()) answered_at_ = Clock::now();
    waiting_bytes_ += file.size + kParcelOverheadBytes;
    waiting_.push_back({.file = std::move(file), .number = ++parcels_, .arrived = Clock::now()});
    nodes_[current_].wake();
  }

 private:
  struct Parcel {
    DiodeFile file;
    uint64_t number = 0;
    Clock::time_point arrived;
    size_t failures = 0;
  };

  struct Connection {
    bool busy = false;
    std::condition_variable_any has_work;
  };

  struct Node {
    // The first idle connection takes each file, so that no more are opened than are needed.
    Connection* first_idle() {
      const auto idle = std::ranges::find(connections, false, &Connection::busy);
      return idle == connections.end() ? nullptr : &*idle;
    }
    void wake() {
      if (Connection* idle = first_idle()) idle->has_work.notify_one();
    }

    std::string url;
    std::array<Connection, kConnectionsPerNode> connections;
    bool failing = false;
    Clock::time_point tried_at;
    std::optional<DiodeFile> trial;  // a copy that will show whether it is back
  };

  void work(size_t index, size_t slot, const Credentials& credentials,
            const std::stop_token& stop) {
    HttpClient client(credentials);
    Node& node = nodes_[index];
    Connection& connection = node.connections[slot];
    const auto is_called = [&] {
      return node.first_idle() == &connection && (node.trial || may_start(index));
    };
    std::unique_lock lock(mutex_);
    while (connection.has_work.wait(lock, stop, is_called)) {
      connection.busy = true;
      if (waiting_bytes_ >= kParallelFromBytes || node.trial) node.wake();
      if (const std::optional<DiodeFile> trial = std::exchange(node.trial, std::nullopt)) {
        const Clock::time_point deadline = Clock::now() + patience(trial->size);
        const bool taken = upload(client, node.url, *trial, lock).ok();
        if (taken && Clock::now() < deadline && index < current_) turn_to(index);
      } else {
        const Parcel parcel = start_next();
        const uint64_t turn = turns_;
        const Status status = upload(client, node.url, parcel.file, lock);
        if (turn == turns_) finish(parcel, status);
      }
      connection.busy = false;
      node.wake();
    }
  }

  void watch(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kWatchInterval);
      const std::lock_guard lock(mutex_);
      forget_stale();
      if (waiting_.empty() && in_flight_.empty()) continue;
      uint64_t bytes = 0;
      for (const Parcel& parcel : in_flight_) bytes += parcel.file.size;
      if (Clock::now() > answered_at_ + patience(bytes)) give_up_node("it does not answer");
    }
  }

  static Duration patience(uint64_t bytes) {
    return kAnswerPatience + static_cast<int64_t>(bytes) * kPatiencePerByte;
  }

  // Lets go of `lock` meanwhile.
  static Status upload(HttpClient& client, const std::string& url, const DiodeFile& file,
                       std::unique_lock<std::mutex>& lock) {
    lock.unlock();
    const SharedBytes bytes = file.bytes();
    const Result<HttpResponse> response =
        client.call({.method = "PUT",
                     .url = url + "/files/" + url_escape(file.name),
                     .pieces = {&bytes, 1},
                     .timeout = kUploadTimeout});
    lock.lock();
    WEIR_TRY(response.status());
    // A verdict on the file itself would be the same at every node.
    return response->status == 400 || response->status == 413 ? ok() : status_of(*response);
  }

  bool may_start(size_t index) const {
    if (index != current_ || waiting_.empty()) return false;
    // A node that is slow to answer would only be slowed further by a crowd of new connections.
    return in_flight_.empty() ||
           (waiting_bytes_ >= kParallelFromBytes && in_flight_.size() <= answers_this_turn_);
  }

  Parcel start_next() {
    const Parcel& parcel = in_flight_.emplace_back(pop_waiting());
    for (Node& preferred : std::span(nodes_).first(current_)) {
      if (Clock::now() < preferred.tried_at + kTrialInterval) continue;
      preferred.tried_at = Clock::now();
      preferred.trial = parcel.file;
      preferred.wake();
    }
    return parcel;
  }

  void finish(const Parcel& parcel, const Status& status) {
    if (!status.ok()) return give_up_node(message_of(status));
    nodes_[current_].failing = false;
    ++answers_this_turn_;
    answered_at_ = Clock::now();
    std::erase_if(in_flight_, [&](const Parcel& other) { return other.number == parcel.number; });
  }

  void give_up_node(const std::string& reason) {
    Node& node = nodes_[current_];
    if (!std::exchange(node.failing, true)) log::warning("{}: {}", node.url, reason);
    node.tried_at = Clock::now();
    for (Parcel& parcel : in_flight_) ++parcel.failures;
    turn_to((current_ + 1) % nodes_.size());
  }

  // Uploads that are under way run on, but no longer count.
  void turn_to(size_t index) {
    for (; !in_flight_.empty(); in_flight_.pop_back()) {
      if (in_flight_.back().failures >= nodes_.size()) continue;
      waiting_bytes_ += in_flight_.back().file.size + kParcelOverheadBytes;
      waiting_.push_front(std::move(in_flight_.back()));
    }
    current_ = index;
    ++turns_;
    answers_this_turn_ = 0;
    answered_at_ = Clock::now();
    nodes_[current_].wake();
  }

  Parcel pop_waiting() {
    Parcel parcel = std::move(waiting_.front());
    waiting_.pop_front();
    waiting_bytes_ -= parcel.file.size + kParcelOverheadBytes;
    return parcel;
  }

  void forget_stale() {
    const Clock::time_point oldest = Clock::now() - kUploadTimeout;
    while (!waiting_.empty() && waiting_.front().arrived < oldest) pop_waiting();
  }

  std::mutex mutex_;
  std::vector<Node> nodes_;
  size_t current_ = 0;
  uint64_t turns_ = 0;
  uint64_t answers_this_turn_ = 0;
  Clock::time_point answered_at_;  // or when the current node began to owe an answer
  std::deque<Parcel> waiting_;
  uint64_t waiting_bytes_ = 0;
  std::deque<Parcel> in_flight_;  // to the current node, oldest first
  uint64_t parcels_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Courier> make_upload_courier(const std::vector<std::string>& urls,
                                             const Credentials& credentials) {
  return std::make_unique<UploadCourier>(urls, credentials);
}

}  // namespace weir
