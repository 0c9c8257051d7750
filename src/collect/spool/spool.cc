#include "collect/spool/spool.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/wall_clock.h"

namespace weir::spool {
namespace {

// An outstation of IEC 104 sends 12 frames for each answer, and so up to 600 a second.
constexpr Duration kSyncEvery = 20ms;
// In memory, while the disk stalls. One PMU may release a minute of frames at once.
constexpr uint64_t kUnwrittenBytesMax = uint64_t{1} << 30;

Now now() { return {monotonic_now(), wall_now_ns()}; }

}  // namespace

Result<std::unique_ptr<Spool>> Spool::open(const std::string& folder, uint64_t bytes_max,
                                           Losses& losses) {
  WEIR_TRY(posix_file_system().make_folder(folder));
  const int lock = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (lock < 0) return io_error("{}: {}", folder, std::strerror(errno));
  std::unique_ptr<Spool> spool(new Spool(folder, lock, bytes_max, losses));
  if (::flock(lock, LOCK_EX | LOCK_NB) != 0) return refused("another collector uses {}", folder);
  WEIR_TRY(spool->store_.open());
  spool->stored_bytes_ = spool->store_.waiting_bytes();
  spool->writer_ = std::jthread(std::bind_front(&Spool::write_all, spool.get()));
  return spool;
}

Spool::Spool(const std::string& folder, int lock, uint64_t bytes_max, Losses& losses)
    : lock_(lock),
      bytes_max_(bytes_max),
      losses_(losses),
      store_(posix_file_system(), folder, bytes_max, losses) {}

Spool::~Spool() {
  writer_ = {};
  ::close(lock_);
}

void Spool::offer(const std::string& db, std::string_view text) {
  if (unwritten_bytes_ > kUnwrittenBytesMax) {
    return losses_.add(Loss::unspooled_lines, std::ranges::count(text, '\n'));
  }
  const std::scoped_lock lock(mutex_);
  unwritten_bytes_ += text.size();
  // In small parts, so that a spool with little room still takes some.
  while (!text.empty()) {
    if (unwritten_.empty() || unwritten_.back().is_promised || unwritten_.back().db != db ||
        unwritten_.back().text.size() > SpoolStore::kParcelBytes) {
      unwritten_.push_back({db});
      has_lines_.notify_one();
    }
    const size_t size = std::min(text.find('\n', SpoolStore::kParcelBytes), text.size() - 1) + 1;
    unwritten_.back().text += text.substr(0, size);
    text.remove_prefix(size);
  }
}

Status Spool::save(std::string db, std::string text) {
  std::unique_lock lock(mutex_);
  unwritten_bytes_ += text.size();
  unwritten_.push_back({std::move(db), std::move(text), true});
  std::future<Status> outcome = waiters_.emplace_back().get_future();
  has_lines_.notify_one();
  lock.unlock();
  return outcome.get();
}

void Spool::write_all(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_lines_.wait(lock, stop, [&] { return !unwritten_.empty(); })) {
    const auto next_at = std::chrono::steady_clock::now() + kSyncEvery;
    std::vector<Lines> all = std::exchange(unwritten_, {});
    std::vector<std::promise<Status>> waiters = std::exchange(waiters_, {});
    lock.unlock();
    {
      const std::scoped_lock store_lock(store_mutex_);
      store_.add(all, now());
      stored_bytes_ = store_.waiting_bytes();
    }
    Status problem;
    for (auto waiter = waiters.begin(); const Lines& lines : all) {
      unwritten_bytes_ -= lines.text.size();
      problem.Update(lines.outcome);
      if (lines.is_promised) (waiter++)->set_value(lines.outcome);
    }
    std::this_thread::sleep_until(next_at);
    lock.lock();
    problem_ = problem;
  }
}

Result<Request> Spool::next(Turn turn, size_t bytes_max) {
  const std::scoped_lock lock(store_mutex_);
  Result<Request> request = store_.next(turn, bytes_max, now());
  stored_bytes_ = store_.waiting_bytes();
  return request;
}

Status Spool::finish(const Request& request) {
  const std::scoped_lock lock(store_mutex_);
  Status finished = store_.finish(request);
  stored_bytes_ = store_.waiting_bytes();
  return finished;
}

Status Spool::problem() const {
  const std::scoped_lock lock(mutex_);
  return problem_;
}

}  // namespace weir::spool
