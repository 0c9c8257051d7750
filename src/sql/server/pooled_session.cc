#include "sql/server/pooled_session.h"

#include <absl/cleanup/cleanup.h>

#include <list>
#include <thread>

#include "sql/server/logged_cursor.h"
#include "sql/server/small_cursor.h"

namespace weir {
namespace {

constexpr Duration kMemoryWaitMax = 10s;
constexpr size_t kReadAheadBytesMax = size_t{64} << 10;
constexpr size_t kTrialBytesMax = size_t{256} << 10;
// For a replica to reach a point, or a board to bring a new ruling. A client then hears 503 before
// it gives up.
constexpr Duration kSourceWaitMax = 2s;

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
  Await get_ahead(const SqlRequest& asked) override;
  Result<std::unique_ptr<Cursor>> execute(SqlRequest asked) override;

 private:
  friend class Exchange;
  friend class WorkerCursor;

  // A statement that is yet to be executed.
  struct Begun {
    LogEntry entry;
    std::optional<SmallStatement> small;
    std::unique_ptr<SmallStatements::Run> run;  // of `small`, unless a worker must answer it
  };

  Begun& begin(const SqlRequest& asked);
  WorkerRequest for_worker(WorkerRequest::Verb verb, SqlRequest request) const;
  Result<std::string> ask_worker(const WorkerRequest& request);
  Locations give_points(const PointsPtr& points, WorkerRequest& request) const;
  Result<std::unique_ptr<Cursor>> open_cursor(Begun& begun, SqlRequest asked);

  SessionCommons& commons_;
  Allowance allowance_;
  Allowance rows_allowance_;  // apart, so that a cursor's rows leave room to close it
  const Caller caller_;
  std::string time_zone_ = "UTC";
  std::function<Status()> may_go_on_ = [] { return ok(); };
  std::function<void()> hang_up_ = [] {};
  std::optional<Begun> begun_;
};

// One request to a worker, which it holds until the answer has ended.
class Exchange {
 public:
  explicit Exchange(PooledSession& session) : session_(session) {}
  Exchange(const Exchange&) = delete;
  ~Exchange() { give_back(); }

  // A statement passes the barrier once a worker is free, so that its points are fresh.
  Status begin(WorkerRequest request) {
    for (WorkerPool::Turn turn{session_.caller_};; give_back()) {
      WEIR_ASSIGN(worker_, session_.commons_.pool.acquire(turn, session_.may_go_on_));
      Locations allowed;
      if (request.verb == WorkerRequest::Verb::execute) {
        WEIR_ASSIGN(points_, confirm_points(session_.commons_.sources));
        allowed = session_.give_points(points_, request);
      }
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
  PointsPtr points_;                  // which the worker may name
  std::list<Result<Frame>> at_hand_;  // from a trial
};

class WorkerCursor final : public Cursor {
 public:
  explicit WorkerCursor(PooledSession& session)
      : session_(session),
        pool_(session.commons_.pool),
        exchange_(session),
        charge_(session.rows_allowance_) {}

  // While a source cannot be read, the statement waits here, and holds no worker.
  Status open(WorkerRequest request) {
    std::optional<Duration> give_up_at;
    for (Duration pause = 5ms;; pause *= 2) {
      WEIR_TRY(exchange_.begin(request));
      began_at_ = WorkerProcess::Clock::now();
      loan_.emplace(session_.commons_.memory, monotonic_now() + pool_.time_limit(),
                    session_.hang_up_);
      Status received = exchange_.receive(frame_);
      if (received.ok()) break;
      if (!absl::IsAborted(received)) return received;
      loan_.reset();
      if (!give_up_at) give_up_at = monotonic_now() + kSourceWaitMax;
      if (monotonic_now() + pause > give_up_at) return absl::UnavailableError(received.message());
      request.is_patient = true;
      std::this_thread::sleep_for(pause);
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

// Gives the sources within the scope, and adds their points to `request`.
Locations PooledSession::give_points(const PointsPtr& points, WorkerRequest& request) const {
  if (!points->shown.empty()) request.points_number = commons_.surveys.lend(points);
  if (caller_.scope.sources.empty()) {
    request.points = points->shown;
    return points->sources;
  }
  auto some = std::make_shared<std::vector<SourceLocation>>();
  request.points.clear();
  for (size_t index = 0; index < points->sources->size(); ++index) {
    if (!caller_.scope.has_source((*points->sources)[index].source)) continue;
    some->push_back((*points->sources)[index]);
    if (!points->shown.empty()) request.points.push_back(points->shown[index]);
  }
  return some;
}

Result<std::string> PooledSession::ask_worker(const WorkerRequest& request) {
  Exchange exchange(*this);
  WEIR_TRY(exchange.begin(request));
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

auto PooledSession::begin(const SqlRequest& asked) -> Begun& {
  if (begun_) return *begun_;
  // To the microsecond, as a worker has it.
  const auto now = std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  const int64_t now_ns = Duration(now.time_since_epoch()).count();
  Begun& begun = begun_.emplace(begin_entry(commons_.log, caller_, asked));
  if (begun.entry->check_is_shown().ok())
    begun.small = read_small_statement(asked, time_zone_, now_ns);
  if (begun.small) begun.run = commons_.small.begin(*begun.small, now_ns, caller_.scope);
  return begun;
}

Await PooledSession::get_ahead(const SqlRequest& asked) {
  const Begun& begun = begin(asked);
  return begun.run ? begun.run->get_ahead() : nullptr;
}

Result<std::unique_ptr<Cursor>> PooledSession::execute(SqlRequest asked) {
  Begun& begun = begin(asked);
  const absl::Cleanup forget = [this] { begun_.reset(); };
  return open_logged(std::move(begun.entry), [&] { return open_cursor(begun, std::move(asked)); });
}

Result<std::unique_ptr<Cursor>> PooledSession::open_cursor(Begun& begun, SqlRequest asked) {
  if (begun.run) {
    WEIR_ASSIGN(auto answer, begun.run->finish(may_go_on_));
    auto cursor =
        answer ? open_small_cursor(*std::move(answer), rows_allowance_, commons_.pool, hang_up_)
               : nullptr;
    if (cursor != nullptr) return cursor;
  }
  auto cursor = std::make_unique<WorkerCursor>(*this);
  WEIR_TRY(cursor->open(for_worker(WorkerRequest::Verb::execute, std::move(asked))));
  if (begun.small) commons_.small.admit(*begun.small, cursor->columns());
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

SessionCommons::SessionCommons(Sources& own_sources, Surveys& own_surveys, AccessLog& access_log,
                               const WorkerSetup& setup, size_t workers)
    : sources(own_sources),
      surveys(own_surveys),
      log(access_log),
      pool(setup, workers),
      small(own_surveys, own_sources),
      memory(common_allowance(workers)) {}

std::unique_ptr<Session> open_pooled_session(SessionCommons& commons, Caller caller) {
  return std::make_unique<PooledSession>(commons, std::move(caller));
}

}  // namespace weir
