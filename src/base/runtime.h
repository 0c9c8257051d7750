// Clocks, timers, randomness and background work, as the logic sees them.
//
// All of a node's logic runs on its loop, one task at a time, and never blocks there. Disk access
// and heavy computation go to a lane. A node's objects outlive every task: a process or a simulated
// crash drops the pending tasks first. An object that may die earlier guards its tasks with a
// Lifetime.
#pragma once

#include <absl/functional/any_invocable.h>

#include <concepts>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/priority.h"
#include "base/time.h"

namespace weir {

using Task = absl::AnyInvocable<void()>;
template <class... Args>
using Callback = absl::AnyInvocable<void(Args...)>;

inline Task run_if_alive(std::weak_ptr<Task> task) {
  return [task = std::move(task)] {
    if (const std::shared_ptr<Task> alive = task.lock()) (*alive)();
  };
}

// One thread's queue of work. A bare name converts to a lane that yields to nobody.
struct Lane {
  template <std::convertible_to<std::string_view> Name>
  Lane(const Name& name, Priority priority = Priority::normal) : name(name), priority(priority) {}
  auto operator<=>(const Lane&) const = default;

  std::string name;
  Priority priority;
};

class Runtime {
 public:
  virtual ~Runtime() = default;

  // Every method may be called from any thread.
  virtual Duration now() const = 0;  // monotonic; its origin changes when the node restarts
  virtual int64_t wall_ns() const = 0;
  virtual uint64_t random() = 0;

  // Runs `task` on the loop, later. Posted tasks run in order.
  virtual void post(Task task) = 0;
  // As `post`, but if the loop is idle this thread may run it before returning, which saves waking
  // another. So the caller must hold no lock that any task takes.
  virtual void dispatch(Task task) { post(std::move(task)); }
  virtual void after(Duration delay, Task task) = 0;
  // The same, if `task` still exists by then. See Timer.
  virtual void after_if_alive(Duration delay, std::weak_ptr<Task> task) {
    after(delay, run_if_alive(std::move(task)));
  }

  // Runs `work` off the loop. Work on one lane runs in order, one at a time.
  virtual void on_lane(const Lane& lane, Task work) = 0;

  // Runs `work` on a lane, then `done` on the loop with what `work` returned.
  template <class Work, class Done>
  void offload(const Lane& lane, Work work, Done done) {
    on_lane(lane, [this, work = std::move(work), done = std::move(done)]() mutable {
      if constexpr (std::is_void_v<std::invoke_result_t<Work&>>) {
        work();
        dispatch(std::move(done));
      } else {
        dispatch([done = std::move(done), result = work()]() mutable { done(std::move(result)); });
      }
    });
  }
};

// As a member, makes callbacks on the loop do nothing once their object is gone or `renew`ed.
class Lifetime {
 public:
  template <class Function>
  auto guard(Function function) const {
    return [alive = std::weak_ptr(token_), function = std::move(function)](auto&&... args) mutable {
      if (!alive.expired()) function(std::forward<decltype(args)>(args)...);
    };
  }
  void renew() { token_ = std::make_shared<bool>(); }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace weir
