#include "sql/server/worker_pool.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <csignal>
#include <fstream>

#include "net/upgrade.h"

namespace weir {
namespace {

constexpr Duration kQueueWaitMax = 10s;
constexpr Duration kWatchInterval = 10ms;  // a process touches at most some 50 MB in this time
constexpr Duration kIdleLife = 2min;
constexpr size_t kIdleKept = 2;
constexpr Duration kClientPollInterval = 50ms;
constexpr Duration kQueuePollInterval = 250ms;
constexpr Duration kTrialsAfter = 50ms;     // for which no worker has come free
constexpr Duration kFirstTrialMax = 250ms;  // each further one may take three times the last
constexpr Duration kWindDownWorkMax = 60ms;
constexpr Duration kWindDownMax = 3s;  // outlasts a wait for a silent replica
constexpr int kTrialsMax = 3;
constexpr size_t kWorkersPerTrial = 8;  // or part of that; a lone worker stays alone

Result<pid_t> spawn_worker(int descriptor) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const absl::Cleanup destroy = [&] { posix_spawn_file_actions_destroy(&actions); };
  posix_spawn_file_actions_adddup2(&actions, descriptor, kWorkerDescriptor);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // Or the worker would hold the node's ports and its folder's lock.
  posix_spawn_file_actions_addclosefrom_np(&actions, kWorkerDescriptor + 1);
  std::string program = "weir";
  std::string command = "sql-worker";
  std::string protocol = "--protocol=" + peer_protocol();
  const std::array<char*, 4> arguments{program.data(), command.data(), protocol.data(), nullptr};
  pid_t pid = 0;
  // This path runs the node's own binary even after an upgrade has replaced the file.
  const int error =
      posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  if (error != 0) return unavailable("cannot start a SQL worker: {}", std::strerror(error));
  return pid;
}

}  // namespace

Result<std::shared_ptr<WorkerProcess>> WorkerProcess::start(const WorkerSetup& setup) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return unavailable("cannot start a SQL worker: {}", std::strerror(errno));
  }
  const Result<pid_t> pid = spawn_worker(ends[1]);
  close(ends[1]);
  if (!pid.ok()) {
    close(ends[0]);
    return pid.status();
  }
  auto worker = std::make_shared<WorkerProcess>(*pid, ends[0]);
  WEIR_TRY(FrameWriter(worker->socket_).request(setup));
  return worker;
}

WorkerProcess::WorkerProcess(pid_t pid, int descriptor)
    : since(Clock::now()), pid_(pid), socket_(descriptor) {}

WorkerProcess::~WorkerProcess() {
  ::kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

Status WorkerProcess::send(WorkerRequest request, const Locations& sources) {
  watched_at_ = Clock::now();
  ++requests_;
  is_answering_ = true;
  request.same_sources = sources == nullptr || std::exchange(sources_, sources) == sources;
  if (!request.same_sources) request.sources = *sources;
  return FrameWriter(socket_).request(request).ok() ? ok() : lost();
}

Status WorkerProcess::receive(Frame& frame, const std::function<Status()>& may_go_on) {
  do {
    if (Clock::now() - watched_at_ < kClientPollInterval) continue;
    watched_at_ = Clock::now();
    WEIR_TRY(may_go_on());
  } while (!socket_.has_input_within(kClientPollInterval));
  WEIR_TRY(fate());
  if (!read_frame(socket_, frame).ok()) return lost();
  is_answering_ = frame.kind != FrameKind::end && frame.kind != FrameKind::error;
  if (frame.kind != FrameKind::error) return ok();
  Status error = decode_error(frame.body);
  if (!absl::IsInternal(error)) return error;
  // The worker is about to end, and the next statement would go with it.
  kill(absl::UnavailableError(error.message()));
  return fate();
}

void WorkerProcess::wind_down() {
  const auto began = Clock::now();
  const Duration worked = processor_time();
  const auto insist = [&] {
    sigqueue(pid_, kAbandonSignal, {.sival_int = static_cast<int>(requests_)});
    if (processor_time() - worked > kWindDownWorkMax || Clock::now() - began > kWindDownMax)
      kill(absl::CancelledError("the query was abandoned"));
    return fate();
  };
  watched_at_ = {};
  for (Frame frame; is_answering_ && fate().ok();) receive(frame, insist).IgnoreError();
}

Duration WorkerProcess::processor_time() const {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid_, &clock) == 0) clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

Status WorkerProcess::lost() {
  kill(unavailable("the SQL worker ended unexpectedly"));
  return fate();
}

void WorkerProcess::kill(Status reason) {
  const std::scoped_lock lock(mutex_);
  fate_.Update(std::move(reason));
  ::kill(pid_, SIGKILL);
}

Status WorkerProcess::fate() {
  const std::scoped_lock lock(mutex_);
  return fate_;
}

bool WorkerProcess::is_alive() { return fate().ok() && !socket_.peer_hung_up(); }

uint64_t WorkerProcess::resident_bytes() const {
  uint64_t size_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid_)) >> size_pages >> resident_pages >>
      shared_pages;
  return (resident_pages - shared_pages) * getpagesize();
}

WorkerPool::WorkerPool(WorkerSetup setup, size_t workers_max)
    : setup_(std::move(setup)),
      workers_max_(workers_max),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      supervisor_([this] { supervise(); }) {}

WorkerPool::~WorkerPool() {
  winding_down_.stop();
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    wake_supervisor_every(1ns);
  }
  supervisor_.join();
  close(timer_);
}

void WorkerPool::wake_supervisor_every(Duration interval) const {
  const timespec span{.tv_sec = interval / 1s, .tv_nsec = (interval % 1s).count()};
  const itimerspec setting{.it_interval = span, .it_value = span};
  timerfd_settime(timer_, 0, &setting, nullptr);
}

Status WorkerPool::start() {
  if (timer_ < 0) return unavailable("cannot make a timer to watch SQL workers");
  const std::scoped_lock lock(mutex_);
  return add_worker();
}

Result<std::shared_ptr<WorkerProcess>> WorkerPool::start_worker() {
  ++workers_started_;
  return WorkerProcess::start(setup_);
}

Status WorkerPool::add_worker() {
  WEIR_ASSIGN(auto worker, start_worker());
  idle_.push_front(std::move(worker));
  return ok();
}

Result<std::shared_ptr<WorkerProcess>> WorkerPool::acquire(
    Turn& turn, const std::function<Status()>& may_go_on) {
  Waiter waiter{turn};
  std::unique_lock lock(mutex_);
  if (!has_room_for(turn)) return all_are_busy();
  const auto place = waiters_.emplace(turn.came_at, &waiter);
  call_waiters();
  while (!waiter.called.wait_for(lock, kQueuePollInterval,
                                 [&] { return waiter.worker.has_value(); })) {
    Status goes_on = may_go_on();
    if (WorkerProcess::Clock::now() - turn.came_at > kQueueWaitMax) {
      is_overloaded_ = true;
      goes_on.Update(all_are_busy());
    }
    if (goes_on.ok()) continue;
    waiters_.erase(place);
    return goes_on;
  }
  return std::move(waiter.worker).value();
}

// One that has had a trial keeps its place.
bool WorkerPool::has_room_for(const Turn& turn) {
  is_overloaded_ = is_overloaded_ && !waiters_.empty();
  while (!calls_.empty() && WorkerProcess::Clock::now() - calls_.front() > 1s) calls_.pop_front();
  if (!is_overloaded_ || turn.trials > 0) return true;
  const size_t waiting = std::ranges::count(waiters_, turn.caller.token, [](const auto& waiter) {
    return std::string_view(waiter.second->turn.caller.token);
  });
  return waiting < std::max(workers_max_, calls_.size());
}

Status WorkerPool::all_are_busy() const {
  return unavailable("all {} SQL workers are busy (sql.workers)", workers_max_);
}

WorkerPool::Waiters::iterator WorkerPool::next_for_a_worker() {
  const size_t taken = busy_.size() - on_trial_.size();
  if (waiters_.empty() || taken > workers_max_) return waiters_.end();
  if (taken < workers_max_ && oldest_was_passed_) return waiters_.begin();
  std::map<std::string_view, size_t> held;
  for (const auto& worker : busy_) {
    if (!on_trial_.contains(worker)) ++held[worker->token];
  }
  const bool one_has_all = held.size() == 1 && workers_max_ > 1;
  const auto held_by = [&](const auto& waiter) { return held[waiter.second->turn.caller.token]; };
  const auto next = std::ranges::min_element(waiters_, {}, held_by);
  return taken < workers_max_ || (one_has_all && held_by(*next) == 0) ? next : waiters_.end();
}

void WorkerPool::call_waiters() {
  for (auto next = next_for_a_worker(); next != waiters_.end(); next = next_for_a_worker()) {
    queue_moved_at_ = WorkerProcess::Clock::now();
    oldest_was_passed_ = next != waiters_.begin();
    call(next, false);
  }
  if (waiters_.empty() || WorkerProcess::Clock::now() - queue_moved_at_ < kTrialsAfter) return;
  // The newest first, so that a short statement does not wait for the trials of a burst of long
  // ones.
  const auto trials = [](const auto& waiter) { return waiter.second->turn.trials; };
  while (!waiters_.empty() && on_trial_.size() * kWorkersPerTrial + 1 < workers_max_) {
    const auto next = std::ranges::min_element(waiters_.rbegin(), waiters_.rend(), {}, trials);
    if (trials(*next) == kTrialsMax) return;
    call(std::prev(next.base()), true);
  }
}

bool WorkerPool::is_trial_over(const Turn& turn, Duration has_run_for) {
  if (has_run_for < kFirstTrialMax) return false;
  const std::scoped_lock lock(mutex_);
  return has_run_for >= kFirstTrialMax * std::pow(3, turn.trials - 1) ||
         std::ranges::any_of(waiters_,
                             [](const auto& waiter) { return waiter.second->turn.trials == 0; });
}

void WorkerPool::call(Waiters::iterator waiter, bool on_trial) {
  if (is_overloaded_) calls_.push_back(WorkerProcess::Clock::now());
  trials_given_ += on_trial ? 1 : 0;
  waiter->second->turn.is_on_trial = on_trial;
  waiter->second->turn.trials += on_trial ? 1 : 0;
  waiter->second->turn.is_crowded = 2 * (busy_.size() + 1) > workers_max_;
  waiter->second->worker = take_worker(waiter->second->turn);
  waiter->second->called.notify_one();
  waiters_.erase(waiter);
}

Result<std::shared_ptr<WorkerProcess>> WorkerPool::take_worker(const Turn& turn) {
  const auto take_idle = [&](const std::optional<TokenScope>& scope) {
    std::shared_ptr<WorkerProcess> found;
    for (auto at = idle_.end(); found == nullptr && at != idle_.begin();) {
      if ((*--at)->scope != scope) continue;
      if ((*at)->is_alive()) found = *at;
      at = idle_.erase(at);
    }
    return found;
  };
  std::shared_ptr<WorkerProcess> worker = take_idle(turn.caller.scope);
  if (worker == nullptr) worker = take_idle(std::nullopt);
  if (worker == nullptr) {
    WEIR_ASSIGN(worker, start_worker());
    if (!idle_.empty() && idle_.size() + busy_.size() >= workers_max_) idle_.pop_front();
  }
  worker->scope = turn.caller.scope;
  worker->token = turn.caller.token;
  worker->since = WorkerProcess::Clock::now();
  busy_.insert(worker);
  if (turn.is_on_trial) on_trial_.insert(worker);
  // A spare that cannot start now is tried again when it is needed.
  if (idle_.empty() && busy_.size() < workers_max_) add_worker().IgnoreError();
  if (busy_.size() == 1) wake_supervisor_every(kWatchInterval);
  return worker;
}

void WorkerPool::release(std::shared_ptr<WorkerProcess> worker) {
  if (worker->is_answering() && worker->fate().ok()) {
    return winding_down_.run(fmt::format("sql-stop {}", worker->pid()), [this, worker] {
      worker->wind_down();
      release(worker);
    });
  }
  const auto now = WorkerProcess::Clock::now();
  // A long query may leave a worker bloated; a short one cannot.
  const bool reusable = worker->fate().ok() && (now - worker->since < kWatchInterval ||
                                                worker->resident_bytes() < setup_.memory_bytes / 2);
  if (!reusable) worker->kill(absl::CancelledError("the query was abandoned"));
  const std::scoped_lock lock(mutex_);
  busy_.erase(worker);
  on_trial_.erase(worker);
  if (busy_.empty()) wake_supervisor_every(kIdleLife / 4);
  worker->since = now;
  if (reusable) idle_.push_back(std::move(worker));
  end_unused_workers();
  call_waiters();
}

void WorkerPool::supervise() {
  for (uint64_t count = 0; TEMP_FAILURE_RETRY(read(timer_, &count, sizeof count)) > 0;) {
    const std::scoped_lock lock(mutex_);
    if (stopping_) return;
    for (const auto& worker : busy_) enforce_limits(*worker);
    const auto was_killed = [](const auto& worker) { return !worker->fate().ok(); };
    if (std::erase_if(busy_, was_killed) > 0 && busy_.empty()) wake_supervisor_every(kIdleLife / 4);
    std::erase_if(on_trial_, [&](const auto& worker) { return !busy_.contains(worker); });
    call_waiters();
    end_unused_workers();
  }
}

void WorkerPool::end_unused_workers() {
  while (idle_.size() > kIdleKept &&
         WorkerProcess::Clock::now() - idle_.front()->since > kIdleLife) {
    idle_.pop_front();
  }
}

Status WorkerPool::check_time(WorkerProcess::Clock::time_point began) const {
  if (WorkerProcess::Clock::now() - began <= setup_.time_limit) return ok();
  return too_large("the query was stopped at its time limit of {} (sql.time_limit)",
                   format_duration(setup_.time_limit));
}

void WorkerPool::enforce_limits(WorkerProcess& worker) const {
  if (const Status in_time = check_time(worker.since); !in_time.ok()) {
    worker.kill(in_time);
  } else if (worker.resident_bytes() > setup_.memory_bytes) {
    worker.kill(too_large("the query was stopped at its memory limit of {} MiB (sql.memory)",
                          setup_.memory_bytes >> 20));
  }
}

}  // namespace weir
