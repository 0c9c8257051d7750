// Each office node has a thread. Files go to the first node, in order, while it keeps up. A file
// that is refused, or not accepted promptly, is also offered to the next: the office discards
// duplicates, so a second copy is cheaper than waiting to learn whether a node is dead.
#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/log.h"
#include "relay/courier.h"

namespace weir {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kQueuePatience = 25ms;   // behind another file
constexpr Duration kAnswerPatience = 75ms;  // for a node's answer, plus the bytes at 400 Mbit/s
constexpr Duration kPatiencePerByte = 20ns;
constexpr Duration kRestAfterFailure = 500ms;
constexpr Duration kUploadTimeout = 5s;  // also how long a file waits for any node
constexpr size_t kHeadParcels = 64;
constexpr uint64_t kParcelOverheadBytes = 256;

class UploadCourier final : public Courier {
 public:
  UploadCourier(const std::vector<std::string>& urls, const Credentials& credentials) {
    for (const std::string& url : urls) {
      nodes_.push_back({.url = url.substr(0, url.find_last_not_of('/') + 1)});
    }
    for (size_t node = 0; node < nodes_.size(); ++node) {
      threads_.emplace_back(
          [=, this](const std::stop_token& stop) { work(node, credentials, stop); });
    }
  }

  void deliver(DiodeFile file, const DiodeFaults& /*faults*/) override {
    const std::lock_guard lock(mutex_);
    if (backlog_bytes_ + file.size > kBacklogBytesMax) forget_finished();
    if (backlog_bytes_ + file.size > kBacklogBytesMax) return;
    backlog_bytes_ += file.size + kParcelOverheadBytes;
    parcels_.push_back(
        std::make_shared<Parcel>(Parcel{.file = std::move(file),
                                        .arrived = Clock::now(),
                                        .offered = std::vector<bool>(nodes_.size())}));
    changed_.notify_all();
  }

 private:
  struct Node {
    std::string url;
    bool busy = false;
    bool failing = false;     // its last upload failed
    Clock::time_point since;  // when its last upload began or ended
  };

  struct Parcel {
    DiodeFile file;
    Clock::time_point arrived;
    std::vector<bool> offered;  // by node
    Clock::time_point next_offer;
    bool delivered = false;
  };

  using Parcels = std::deque<std::shared_ptr<Parcel>>;

  void work(size_t index, const Credentials& credentials, const std::stop_token& stop) {
    HttpClient client(credentials);
    Node& node = nodes_[index];
    std::unique_lock lock(mutex_);
    while (!stop.stop_requested()) {
      const std::shared_ptr<Parcel> parcel = claim(index);
      if (parcel == nullptr) {
        changed_.wait_for(lock, parcels_.empty() ? 250ms : 5ms);
        continue;
      }
      lock.unlock();
      const Status status = upload(client, node.url, parcel->file);
      lock.lock();
      if (!status.ok() && !node.failing) log::warning("{}: {}", node.url, message_of(status));
      if (!status.ok() && !node.failing) parcel->next_offer = {};
      parcel->delivered |= status.ok();
      node.busy = false;
      node.failing = !status.ok();
      node.since = Clock::now();
      if (node.failing) changed_.notify_all();
    }
  }

  static Status upload(HttpClient& client, const std::string& url, const DiodeFile& file) {
    const SharedBytes bytes = file.bytes();
    WEIR_ASSIGN(const HttpResponse response,
                client.call({.method = "PUT",
                             .url = url + "/files/" + url_escape(file.name),
                             .body = *bytes,
                             .timeout = kUploadTimeout}));
    // A verdict on the file itself would be the same at every node.
    return response.status == 400 || response.status == 413 ? ok() : status_of(response);
  }

  std::shared_ptr<Parcel> claim(size_t index) {
    forget_finished();
    const Clock::time_point now = Clock::now();
    const auto mine = std::ranges::find_if(head(), [&](const auto& parcel) {
      return now >= parcel->next_offer && next_node(*parcel, now) == index;
    });
    if (mine == head().end()) return nullptr;
    Parcel& parcel = **mine;
    Node& node = nodes_[index];
    parcel.offered[index] = true;
    node.busy = true;
    node.since = now;
    // No file waits for a failing node: it gets a copy, to show whether it is back.
    if (node.failing) {
      changed_.notify_all();
    } else {
      parcel.next_offer = now + kAnswerPatience + parcel.file.size * kPatiencePerByte;
    }
    return *mine;
  }

  std::optional<size_t> next_node(const Parcel& parcel, Clock::time_point now) const {
    std::optional<size_t> resting;
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const Node& node = nodes_[index];
      if (parcel.offered[index]) continue;
      if (node.busy) {
        const bool worth_waiting = now < std::min(node.since, parcel.arrived) + kQueuePatience;
        if (worth_waiting && !node.failing) return std::nullopt;
      } else if (!node.failing || now >= node.since + kRestAfterFailure) {
        return index;
      } else if (!resting) {
        resting = index;
      }
    }
    return resting;
  }

  // The oldest parcels: the only ones that are offered, so that a long line costs nothing.
  std::ranges::subrange<Parcels::iterator> head() {
    return {parcels_.begin(), parcels_.begin() + std::min(parcels_.size(), kHeadParcels)};
  }

  void forget_finished() {
    const Clock::time_point now = Clock::now();
    for (size_t i = 0; i < head().size();) {
      const Parcel& parcel = *parcels_[i];
      if (parcel.delivered || now > parcel.arrived + kUploadTimeout ||
          std::ranges::count(parcel.offered, false) == 0) {
        backlog_bytes_ -= parcel.file.size + kParcelOverheadBytes;
        parcels_.erase(parcels_.begin() + i);
      } else {
        ++i;
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Node> nodes_;
  Parcels parcels_;
  uint64_t backlog_bytes_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace

std::unique_ptr<Courier> make_upload_courier(const std::vector<std::string>& urls,
                                             const Credentials& credentials) {
  return std::make_unique<UploadCourier>(urls, credentials);
}

}  // namespace weir
