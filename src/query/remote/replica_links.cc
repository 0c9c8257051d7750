#include "query/remote/replica_links.h"

#include <random>

#include "net/upgrade.h"

namespace weir {
namespace {

constexpr size_t kIdlePerNodeMax = 8;
constexpr Duration kReleasePatience = 250ms;
constexpr Duration kSuspicion = 10s;

}  // namespace

ReplicaLinks::Call::Call(ReplicaLinks& links, std::string url, std::unique_ptr<Socket> socket)
    : links_(&links), url_(std::move(url)), socket_(std::move(socket)) {}

Status ReplicaLinks::Call::next(Frame& frame) {
  WEIR_CHECK(socket_ != nullptr);
  do {
    WEIR_TRY(links_->check_wanted());
    if (Status read = read_frame(*socket_, frame); !read.ok()) {
      return links_->note_failure(url_, read);
    }
  } while (frame.kind == FrameKind::pulse);
  if (frame.kind == FrameKind::end || frame.kind == FrameKind::error) {
    links_->keep(url_, std::move(socket_));
  }
  return frame.kind == FrameKind::error ? decode_error(frame.body) : ok();
}

Result<std::unique_ptr<Socket>> ReplicaLinks::connect(const std::string& url, const WorkerId& id,
                                                      Duration patience) {
  auto opened =
      connect_upgraded(url, fmt::format("{}?worker={}", kScanPath, id), credentials_, patience);
  if (!opened.ok()) return note_failure(url, opened.status());
  return opened;
}

auto ReplicaLinks::tether_to(const std::string& url, Duration patience)
    -> Result<std::shared_ptr<const Tether>> {
  std::unique_lock lock(mutex_);
  std::shared_ptr<const Tether>& tether = nodes_[url].tether;
  if (tether != nullptr && !tether->socket->peer_hung_up()) return tether;
  lock.unlock();
  std::random_device chance;
  WorkerId id = fmt::format("{:08x}{:08x}", chance(), chance());
  WEIR_ASSIGN(auto opened, connect(url, id, patience));
  lock.lock();
  return tether = std::make_shared<const Tether>(Tether{std::move(id), std::move(opened)});
}

void ReplicaLinks::drop_tether(const std::string& url) {
  const std::scoped_lock lock(mutex_);
  nodes_[url].tether.reset();
}

Result<ReplicaLinks::Call> ReplicaLinks::call(const std::string& url, const ReplicaRequest& request,
                                              Duration patience) {
  if (!std::holds_alternative<ReleaseRequest>(request)) WEIR_TRY(check_wanted());
  std::unique_ptr<Socket> socket = take_idle(url);
  if (socket == nullptr) {
    WEIR_ASSIGN(socket, connect(url, {}, patience));
  }
  socket->set_timeout(patience);
  if (Status sent = FrameWriter(*socket).request(request); !sent.ok()) {
    return note_failure(url, sent);
  }
  return Call(*this, url, std::move(socket));
}

void ReplicaLinks::release(const std::string& url, LeaseId lease) {
  if (lease == kNoLease) return;
  std::unique_lock lock(mutex_);
  if (held_releases_) return (*held_releases_)[url].leases.push_back(lease);
  lock.unlock();
  send_release(url, {{lease}});
}

void ReplicaLinks::release_together(absl::FunctionRef<void()> act) {
  std::unique_lock lock(mutex_);
  auto& held = held_releases_.emplace();
  lock.unlock();
  act();
  lock.lock();
  auto requests = std::move(held);
  held_releases_.reset();
  lock.unlock();
  for (auto& [url, request] : requests) send_release(url, std::move(request));
}

void ReplicaLinks::send_release(const std::string& url, ReleaseRequest request) {
  if (failed_lately(url)) return drop_tether(url);
  Result<Call> sent = call(url, std::move(request), kReleasePatience);
  if (sent.ok()) keep(url, std::move(sent->socket_));
}

std::set<std::string> ReplicaLinks::suspects() {
  const auto now = std::chrono::steady_clock::now();
  std::set<std::string> urls;
  const std::scoped_lock lock(mutex_);
  for (const auto& [url, node] : nodes_) {
    if (now < node.suspect_until) urls.insert(url);
  }
  return urls;
}

std::unique_ptr<Socket> ReplicaLinks::take_idle(const std::string& url) {
  const std::scoped_lock lock(mutex_);
  for (auto& idle = nodes_[url].idle; !idle.empty();) {
    std::unique_ptr<Socket> socket = std::move(idle.back());
    idle.pop_back();
    if (!socket->peer_hung_up()) return socket;
  }
  return nullptr;
}

void ReplicaLinks::keep(const std::string& url, std::unique_ptr<Socket> socket) {
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_[url];
  if (node.idle.size() < kIdlePerNodeMax) node.idle.push_back(std::move(socket));
}

Status ReplicaLinks::note_failure(const std::string& url, const Status& error) {
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_[url];
  node.idle.clear();
  node.tether.reset();
  node.suspect_until = std::chrono::steady_clock::now() + kSuspicion;
  return unavailable("{}", message_of(error));
}

}  // namespace weir
