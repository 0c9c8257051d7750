#include "sql/server/pooled_session.h"

#include <list>
#include <thread>

#include "base/await.h"
#include "query/points/pin_barrier.h"
#include "sql/server/logged_cursor.h"
#include "sql/server/small_cursor.h"

namespace weir {
namespace {

constexpr Duration kMemoryWaitMax = 10s;
constexpr size_t kReadAheadBytesMax = size_t{64} << 10;
constexpr size_t kTrialBytesMax = size_t{256} << 10;
// After that a statement waits in its worker, or it would never read a source that is always slow.
constexpr int kWaitsOutsideMax = 2;

class PooledSession final : public Session {
 public:
  PooledSession(SessionCommons& commons, Caller caller)
      : commons_(commons),
        allowance_(commons.memory),
        rows_allowance_(commons.memory),
        caller_(std::move(caller)) {}

  Status set_time_zone(const std::string& name) override;
  void watch(std::function<Status()> may_go_on, std::function<void()> hang_up) override {
    may_go_on_ = std::move(may_go_on);
    hang_up_ = std::move(hang_up);
  }
  Allowance& allowance() override { return allowance_; }
  Result<Description> describe(SqlRequest request) override;
  Result<std::unique_ptr<Cursor>> execute(SqlRequest asked) override;

 private:
  friend class Exchange;
  friend class WorkerCursor;

  WorkerRequest for_worker(WorkerRequest::Verb verb, SqlRequest request) const;
  Result<std::string> ask_worker(const WorkerRequest& request);
  Locations within_scope(const Locations& all) const;
  Result<Locations> locate() const;
  Result<std::unique_ptr<Cursor>> open_cursor(SqlRequest asked);
  Result<std::unique_ptr<Cursor>> open_in_worker(SqlRequest asked);

  SessionCommons& commons_;
  Allowance allowance_;
  Allowance rows_allowance_;  // apart, so that a cursor's rows leave room to close it
  const Caller caller_;
  std::string time_zone_ = "UTC";
  std::function<Status()> may_go_on_ = [] { return ok(); };
  std::function<void()> hang_up_ = [] {};
};

// One request to a worker, which it holds until the answer has ended.
class Exchange {
 public:
  explicit Exchange(PooledSession& session) : session_(session) {}
  Exchange(const Exchange&) = delete;
  ~Exchange() { give_back(); }

  // `locate` runs once a worker is free, so that a queue costs the node nothing.
  Status begin(WorkerRequest request, absl::FunctionRef<Result<Locations>()> locate,
               bool is_patient = true) {
    for (WorkerPool::Turn turn{session_.caller_};; give_back()) {
      WEIR_ASSIGN(worker_, session_.commons_.pool.acquire(turn, session_.may_go_on_));
      const Result<Locations> sources = locate();
      if (!sources.ok()) give_back();
      WEIR_TRY(sources.status());
      const Locations allowed = session_.within_scope(*sources);
      if (turn.is_crowded && !is_patient) request.slow_sources = session_.commons_.slow.names();
      if (!turn.is_on_trial) return worker_->send(request, allowed);
      if (take_short_answer(turn, request, allowed).ok()) return ok();
      WEIR_TRY(session_.may_go_on_());
    }
  }

  // Only until an `end` or an error.
  Status receive(Frame& frame) {
    if (at_hand_.empty()) return receive_from_worker(frame, session_.may_go_on_);
    if (!at_hand_.front().ok()) return std::exchange(at_hand_, {}).front().status();
    frame = *std::move(at_hand_.front());
    at_hand_.pop_front();
    return ok();
  }

  bool has_more_at_hand() const { return worker_ != nullptr && worker_->has_sent_more(); }
  bool was_killed() const { return worker_ != nullptr && !worker_->fate().ok(); }

  void give_back() {
    if (worker_ != nullptr) session_.commons_.pool.release(std::exchange(worker_, nullptr));
  }

 private:
  Status receive_from_worker(Frame& frame, const std::function<Status()>& may_go_on) {
    Status received = worker_->receive(frame, may_go_on);
    if (!received.ok() || frame.kind == FrameKind::end) give_back();
    return received;
  }

  // Takes the whole answer, which may end in an error. Fails, and keeps nothing, if that is long.
  Status take_short_answer(const WorkerPool::Turn& turn, const WorkerRequest& request,
                           const Locations& sources) {
    Frame frame;
    // The worker may have yet to start, and that time is not the statement's.
    WEIR_TRY(worker_->send({.verb = WorkerRequest::Verb::check_zone}, {}));
    WEIR_TRY(worker_->receive(frame, session_.may_go_on_));
    WEIR_TRY(worker_->send(request, sources));
    size_t bytes = 0;
    const auto is_short = [&, began = monotonic_now()] {
      if (!session_.commons_.pool.is_trial_over(turn, monotonic_now() - began) &&
          bytes <= kTrialBytesMax)
        return ok();
      return absl::DeadlineExceededError("the trial is over");
    };
    std::list<Result<Frame>> answer;
    while (worker_ != nullptr) {
      WEIR_TRY(is_short());
      const Status received = receive_from_worker(frame, is_short);
      if (absl::IsDeadlineExceeded(received)) return received;
      bytes += frame.body.size();
      answer.push_back(received.ok() ? Result<Frame>(frame) : received);
    }
    at_hand_ = std::move(answer);
    return ok();
  }

  PooledSession& session_;
  std::shared_ptr<WorkerProcess> worker_;
  std::list<Result<Frame>> at_hand_;  // from a trial
};

class WorkerCursor final : public Cursor {
 public:
  explicit WorkerCursor(PooledSession& session)
      : session_(session),
        pool_(session.commons_.pool),
        exchange_(session),
        charge_(session.rows_allowance_) {}

  Status open(const WorkerRequest& request, absl::FunctionRef<Result<Locations>()> locate) {
    for (int waits = 0;; ++waits) {
      WEIR_TRY(exchange_.begin(request, locate, waits == kWaitsOutsideMax));
      began_at_ = WorkerProcess::Clock::now();
      loan_.emplace(session_.commons_.memory, monotonic_now() + pool_.time_limit(),
                    session_.hang_up_);
      Status received = exchange_.receive(frame_);
      if (received.ok()) break;
      if (!absl::IsAborted(received)) return received;
      loan_.reset();
      WEIR_ASSIGN(const Locations sources, locate());
      const auto slow = std::ranges::find(*sources, message_of(received), &SourceLocation::source);
      if (slow == sources->end()) return received;
      WEIR_TRY(session_.commons_.slow.await(*slow));
      WEIR_TRY(session_.may_go_on_());
    }
    WEIR_ASSIGN(head_, tagged::decode<AnswerHead>(frame_.body));
    outcome_.notices = head_.notices;
    return charge_for(frame_);
  }

  Result<const Batch*> next() override {
    if (error_.ok() && frame_.kind != FrameKind::end) error_ = advance();
    if (!error_.ok()) exchange_.give_back();
    WEIR_TRY(error_);
    return frame_.kind == FrameKind::end ? nullptr : &batch_;
  }

  bool has_failed() const override {
    return !error_.ok() || (ahead_ && !ahead_->ok()) || exchange_.was_killed() ||
           !pool_.check_time(began_at_).ok();
  }

  const std::vector<ColumnInfo>& columns() const override { return head_.columns; }
  const DirectoryStates& directories() const { return head_.directories; }
  const std::map<std::string, SourceSeen>& sources() const override { return outcome_.sources; }
  const std::vector<std::string>& notices() const override { return outcome_.notices; }

 private:
  Status advance() {
    WEIR_TRY(pool_.check_time(began_at_));
    if (ahead_) {
      WEIR_ASSIGN(frame_, *std::exchange(ahead_, std::nullopt));
    } else {
      WEIR_TRY(exchange_.receive(frame_));
    }
    if (frame_.kind != FrameKind::data) {
      WEIR_ASSIGN(outcome_, tagged::decode<QueryOutcome>(frame_.body));
      return frame_.kind == FrameKind::end ? ok() : advance();
    }
    WEIR_TRY(decode_batch(frame_.body, head_.columns, batch_));
    WEIR_TRY(charge_for(frame_, batch_));
    return read_ahead();
  }

  // A client that asks for one row never reads to the end. A small answer's end comes with its
  // rows, and taking that frees the worker.
  Status read_ahead() {
    if (frame_.body.size() > kReadAheadBytesMax || !exchange_.has_more_at_hand()) return ok();
    Frame frame;
    const Status received = exchange_.receive(frame);
    WEIR_TRY(charge_for(frame));
    ahead_ = received.ok() ? Result<Frame>(std::move(frame)) : received;
    return ok();
  }

  // The buffers keep their largest size. Each column has a few of its own.
  Status charge_for(const Frame& frame, const Batch& batch = {}) {
    const size_t weight =
        batch_weight(std::max(frame.body.size(), batch.weight()), 4 * head_.columns.size());
    const size_t bytes = std::max(charge_.bytes(), weight * kBytesPerWeight);
    // Other answers give their memory back as they end.
    for (const Duration deadline = monotonic_now() + kMemoryWaitMax;;) {
      Status charged = charge_.resize(bytes);
      if (charged.ok() || monotonic_now() >= deadline) return charged;
      WEIR_TRY(session_.may_go_on_());
      std::this_thread::sleep_for(10ms);
    }
  }

  PooledSession& session_;
  const WorkerPool& pool_;
  std::optional<Loan> loan_;  // outlives the charge
  // The time limit also holds for rows that are at hand, or an idle client would keep them.
  WorkerProcess::Clock::time_point began_at_;
  Exchange exchange_;
  Charge charge_;
  AnswerHead head_;
  Frame frame_;
  std::optional<Result<Frame>> ahead_;  // the one after that
  Batch batch_;
  QueryOutcome outcome_;
  Status error_;
};

WorkerRequest PooledSession::for_worker(WorkerRequest::Verb verb, SqlRequest request) const {
  return {.verb = verb,
          .statement = std::move(request.statement),
          .parameters = std::move(request.parameters),
          .postgresql = std::move(request.postgresql),
          .time_zone = time_zone_,
          .scope = caller_.scope};
}

Locations PooledSession::within_scope(const Locations& all) const {
  if (all == nullptr || caller_.scope.sources.empty()) return all;
  auto some = std::make_shared<std::vector<SourceLocation>>();
  std::ranges::copy_if(*all, std::back_inserter(*some), [&](const SourceLocation& location) {
    return caller_.scope.has_source(location.source);
  });
  return some;
}

Result<std::string> PooledSession::ask_worker(const WorkerRequest& request) {
  Exchange exchange(*this);
  WEIR_TRY(exchange.begin(request, [] { return Locations(); }));
  Frame frame;
  WEIR_TRY(exchange.receive(frame));
  return std::move(frame.body);
}

Status PooledSession::set_time_zone(const std::string& name) {
  if (name == time_zone_) return ok();
  if (!commons_.zones.contains(name)) {
    WEIR_TRY(ask_worker({.verb = WorkerRequest::Verb::check_zone, .time_zone = name}).status());
    commons_.zones.add(name);
  }
  time_zone_ = name;
  return ok();
}

Result<Description> PooledSession::describe(SqlRequest request) {
  WEIR_ASSIGN(const std::string answer,
              ask_worker(for_worker(WorkerRequest::Verb::describe, std::move(request))));
  return tagged::decode<Description>(answer);
}

Result<std::unique_ptr<Cursor>> PooledSession::execute(SqlRequest asked) {
  return open_logged(commons_.log, caller_, std::move(asked),
                     [this](SqlRequest request) { return open_cursor(std::move(request)); });
}

Result<std::unique_ptr<Cursor>> PooledSession::open_cursor(SqlRequest asked) {
  // To the microsecond, as a worker has it.
  const auto now = std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  const int64_t now_ns = Duration(now.time_since_epoch()).count();
  const std::optional<SmallStatement> small = read_small_statement(asked, time_zone_, now_ns);
  if (small) {
    WEIR_ASSIGN(auto answer, commons_.small.answer(*small, now_ns, caller_.scope, may_go_on_));
    auto cursor =
        answer ? open_small_cursor(*std::move(answer), rows_allowance_, commons_.pool, hang_up_)
               : nullptr;
    if (cursor != nullptr) return cursor;
  }
  WEIR_ASSIGN(auto cursor, open_in_worker(std::move(asked)));
  if (small) commons_.small.admit(*small, cursor->columns());
  return cursor;
}

Result<Locations> PooledSession::locate() const {
  if (Locations published = commons_.sources.published()) return published;
  return ask(commons_.runtime, [&sources = commons_.sources] {
    return std::make_shared<const std::vector<SourceLocation>>(sources.locate());
  });
}

// The statement begins with the sources that the node knows, while it has that list confirmed.
Result<std::unique_ptr<Cursor>> PooledSession::open_in_worker(SqlRequest asked) {
  const WorkerRequest request = for_worker(WorkerRequest::Verb::execute, std::move(asked));
  Locations presumed;
  std::optional<SourcesRollCall> roll_call;
  auto cursor = std::make_unique<WorkerCursor>(*this);
  Status opened = cursor->open(request, [&]() -> Result<Locations> {
    if (!roll_call) {
      WEIR_ASSIGN(presumed, locate());
      roll_call.emplace(commons_.runtime, commons_.sources);
    }
    return presumed;
  });
  if (!roll_call || absl::IsCancelled(opened)) return opened;
  WEIR_TRY(roll_call->await(cursor->directories()));
  WEIR_ASSIGN(const Locations sources, locate());
  if (!lists_the_same(*sources, *presumed)) {
    cursor = std::make_unique<WorkerCursor>(*this);
    opened = cursor->open(request, [&] { return Result<Locations>(sources); });
  }
  WEIR_TRY(opened);
  return cursor;
}

// A batch for each worker, and one of the largest rows.
CommonAllowance common_allowance(size_t workers) {
  const size_t batches_bytes = workers * kBatchWeightMax * kBytesPerWeight;
  return {batches_bytes + kRowWeightMax * kBytesPerWeight, batches_bytes};
}

}  // namespace

bool KnownZones::contains(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  return names_.contains(name);
}

// A name has many spellings in upper and lower case.
void KnownZones::add(const std::string& name) {
  constexpr size_t kNamesMax = 1024;
  const std::scoped_lock lock(mutex_);
  if (names_.size() == kNamesMax) names_.clear();
  names_.insert(name);
}

SessionCommons::SessionCommons(Runtime& loop, Sources& own_sources, Surveys& surveys,
                               AccessLog& access_log, const WorkerSetup& setup, size_t workers)
    : runtime(loop),
      sources(own_sources),
      log(access_log),
      pool(setup, workers),
      slow(setup.credentials),
      small(surveys, own_sources),
      memory(common_allowance(workers)) {}

std::unique_ptr<Session> open_pooled_session(SessionCommons& commons, Caller caller) {
  return std::make_unique<PooledSession>(commons, std::move(caller));
}

}  // namespace weir
