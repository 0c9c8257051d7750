// The collector's spool, for any number of threads. One sync serves all that came since the last.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "collect/spool/spool_store.h"

namespace weir::spool {

class Spool {
 public:
  // Refuses a folder that another process has open.
  static Result<std::unique_ptr<Spool>> open(const std::string& folder, uint64_t bytes_max,
                                             Losses& losses);
  Spool(const Spool&) = delete;
  ~Spool();

  // For a device that cannot be made to wait. `text` is as in Lines.
  void offer(const std::string& db, std::string_view text);
  // Returns once the lines are synced, and they are never dropped for others.
  Status save(std::string db, std::string text);

  Result<Request> next(Turn turn, size_t bytes_max);
  Status finish(const Request& request);
  // With what is yet to be synced. It never waits for the disk.
  uint64_t waiting_bytes() const { return stored_bytes_ + unwritten_bytes_; }
  uint64_t bytes_max() const { return bytes_max_; }
  // Why the last lines were not kept.
  Status problem() const;

 private:
  Spool(const std::string& folder, int lock, uint64_t bytes_max, Losses& losses);
  void write_all(const std::stop_token& stop);

  const int lock_;
  const uint64_t bytes_max_;
  Losses& losses_;

  std::mutex store_mutex_;
  SpoolStore store_;
  std::atomic<uint64_t> stored_bytes_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable_any has_lines_;
  std::vector<Lines> unwritten_;
  std::vector<std::promise<Status>> waiters_;  // of those that are promised, in their order
  std::atomic<uint64_t> unwritten_bytes_ = 0;
  Status problem_;

  std::jthread writer_;
};

}  // namespace weir::spool
