// The processes that run a node's SQL. DuckDB's own limits on memory and time are not hard, so the
// pool watches both from outside, and kills.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/lane_pool.h"
#include "net/socket.h"
#include "query/remote/frames.h"
#include "sql/protocol/worker_protocol.h"

namespace weir {

// Destroying it ends the process.
class WorkerProcess {
 public:
  using Clock = std::chrono::steady_clock;

  // Returns before the process is ready; requests wait in its socket.
  static Result<std::shared_ptr<WorkerProcess>> start(const WorkerSetup& setup);
  WorkerProcess(pid_t pid, int descriptor);
  ~WorkerProcess();

  // Adds the sources, if any are given and the worker does not have them.
  Status send(WorkerRequest request, const Locations& sources);
  // Waits for the next frame, unless `may_go_on` gives an error. An error frame is an error too.
  Status receive(Frame& frame, const std::function<Status()>& may_go_on);
  // Whether the answer to its last request has yet to end.
  bool is_answering() const { return is_answering_; }
  // Has that answer end early, and discards it. A new worker costs some 60 ms of processor time, so
  // this one is killed only if it goes on for longer than that.
  void wind_down();
  // Whether another frame has begun to arrive.
  bool has_sent_more() const { return socket_.has_input_within(0s); }

  // From any thread. The first reason is what `receive` gives from then on.
  void kill(Status reason);
  Status fate();
  bool is_alive();
  uint64_t resident_bytes() const;

  pid_t pid() const { return pid_; }

  Clock::time_point since;          // when it last became busy or idle; the pool's to use
  std::string token;                // that it serves or last served; the pool's too
  std::optional<TokenScope> scope;  // the only one that it serves; the pool's too

 private:
  Status lost();
  Duration processor_time() const;

  pid_t pid_;
  Socket socket_;
  Locations sources_;
  uint32_t requests_ = 0;
  bool is_answering_ = false;
  Clock::time_point watched_at_;  // when `may_go_on` was last asked
  std::mutex mutex_;
  Status fate_;
};

// Thread-safe. Free workers go in turn to the oldest statement, and to the token that holds fewest.
// If one token holds them all, another gets one more.
//
// Nothing tells beforehand whether a statement is short. So while long ones hold all workers, a few
// more workers give each waiting statement a trial. Its holder must end that within a moment. A
// statement may fail its trial only because the machine was busy, so it gets longer ones while no
// other waits for its first.
//
// Once a statement has waited in vain, the node is overloaded until its queue is empty. A token may
// then have only about a second's work waiting, and its further statements are refused at once.
//
// A worker's memory has what its statements have read, so it serves only one scope in its life.
class WorkerPool {
 public:
  // A statement's place in the queue, which it keeps through a trial.
  struct Turn {
    const Caller& caller;
    const WorkerProcess::Clock::time_point came_at = WorkerProcess::Clock::now();
    bool is_on_trial = false;  // with the worker that it got last
    bool is_crowded = false;   // over half of the workers were busy then
    int trials = 0;
  };

  WorkerPool(WorkerSetup setup, size_t workers_max);
  ~WorkerPool();

  // Starts the first worker, so that the first query need not wait for one.
  Status start();

  // Waits a few seconds for a free worker, while `may_go_on`. Its time limit runs from now. A
  // worker that is killed at a limit frees its place at once, whether or not it has been released.
  Result<std::shared_ptr<WorkerProcess>> acquire(Turn& turn,
                                                 const std::function<Status()>& may_go_on);
  // A worker that has not finished its answer keeps its place while it is wound down.
  void release(std::shared_ptr<WorkerProcess> worker);
  bool is_trial_over(const Turn& turn, Duration has_run_for);
  // Fails if a statement that began then is past its time limit.
  Status check_time(WorkerProcess::Clock::time_point began) const;
  Duration time_limit() const { return setup_.time_limit; }

  uint64_t workers_started() const { return workers_started_; }
  uint64_t trials_given() const { return trials_given_; }

 private:
  struct Waiter {
    Turn& turn;
    std::condition_variable called;
    std::optional<Result<std::shared_ptr<WorkerProcess>>> worker;
  };
  using Waiters = std::multimap<WorkerProcess::Clock::time_point, Waiter*>;

  bool has_room_for(const Turn& turn);
  Status all_are_busy() const;
  Waiters::iterator next_for_a_worker();
  void call_waiters();
  void call(Waiters::iterator waiter, bool on_trial);
  Result<std::shared_ptr<WorkerProcess>> take_worker(const Turn& turn);
  Result<std::shared_ptr<WorkerProcess>> start_worker();
  Status add_worker();
  void wake_supervisor_every(Duration interval) const;
  void supervise();
  void end_unused_workers();
  void enforce_limits(WorkerProcess& worker) const;

  const WorkerSetup setup_;
  const size_t workers_max_;
  std::mutex mutex_;
  Waiters waiters_;
  bool oldest_was_passed_ = false;
  WorkerProcess::Clock::time_point queue_moved_at_;
  bool is_overloaded_ = false;
  std::deque<WorkerProcess::Clock::time_point> calls_;  // of the last second, while it is
  // The last used is at the back, and is used next: it has the series names cached.
  std::deque<std::shared_ptr<WorkerProcess>> idle_;
  std::set<std::shared_ptr<WorkerProcess>> busy_;
  std::set<std::shared_ptr<WorkerProcess>> on_trial_;  // of those
  // Wakes the supervisor. A statement that ends before it fires has then woken nobody.
  const int timer_;
  bool stopping_ = false;
  std::atomic<uint64_t> workers_started_ = 0;
  std::atomic<uint64_t> trials_given_ = 0;
  std::thread supervisor_;
  LanePool winding_down_;
};

}  // namespace weir
