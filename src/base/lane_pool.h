// Runs lanes on borrowed threads, so that a node's threads follow its work and not its chains.
//
// A lane has a thread only while it has work. While lanes follow each other quickly, it waits for
// the next thread that comes free, which saves waking one, unless the queue lasts. Otherwise it
// gets an idle thread, or a new one after a moment. So lanes that hang, as on a dead disk, stop no
// other.
#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/runtime.h"

namespace weir {

// Every method may be called from any thread.
class LanePool {
 public:
  // A thread ends once it has had no work for `idle_life`. Eight lanes that begin within `brisk`
  // follow each other quickly.
  explicit LanePool(Duration idle_life = 20s, Duration brisk = 300us);
  ~LanePool() { stop(); }

  void run(const Lane& lane, Task work);
  // Waits for running tasks; pending ones never run.
  void stop();
  size_t threads() const;

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Lanes = std::map<Lane, std::list<Task>>;

  struct Worker {
    std::optional<Lanes::iterator> lane;
    std::condition_variable woken;
    std::thread thread;
  };
  struct Waiting {
    Lanes::iterator lane;
    Duration since{};
  };
  // A thread cannot raise its priority again, so each priority has threads of its own.
  struct Crew {
    std::vector<std::shared_ptr<Worker>> idle;  // the last used is at the back, and is used next
    std::deque<Waiting> waiting;
    std::array<Duration, 8> began_at{};  // when the last lanes got their threads, as a ring
    size_t begun = 0;
    Duration queued_since{};  // `waiting` has not been empty
    size_t reinforced = 0;    // by so many threads, since then

    void note_begin(Duration now) { began_at[begun++ % began_at.size()] = now; }
    Lanes::iterator take_next(Duration now);
  };

  static void wake_worker(Crew& crew, Lanes::iterator lane, Lock& lock);
  Duration brisk_until(const Crew& crew) const;
  Duration next_due(const Crew& crew) const;
  void manage();
  void start_worker(Lanes::iterator lane, Lock& lock);
  void work(const std::shared_ptr<Worker>& worker, Priority priority);
  void drain(Lanes::iterator lane, Lock& lock);

  const Duration idle_life_;
  const Duration brisk_;
  mutable std::mutex mutex_;
  Lanes lanes_;  // those with work
  std::map<Priority, Crew> crews_;
  std::list<std::shared_ptr<Worker>> workers_;
  std::vector<std::shared_ptr<Worker>> retired_;  // to be joined
  std::condition_variable manager_woken_;
  Duration manager_wakes_at_ = Duration::max();
  bool stopped_ = false;
  // Starts the threads, since they would inherit the priority of whoever brought the work.
  std::thread manager_;
};

}  // namespace weir
