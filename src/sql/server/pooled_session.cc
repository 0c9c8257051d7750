#include "sql/server/pooled_session.h"

namespace weir {
namespace {

class PooledSession final : public Session {
 public:
  PooledSession(WorkerPool& pool, LocateSources locate) : pool_(pool), locate_(std::move(locate)) {}

  Status set_time_zone(const std::string& name) override;
  void watch(std::function<bool()> abandoned) override { abandoned_ = std::move(abandoned); }
  Result<Description> describe(const std::string& statement,
                               const std::vector<SqlType>& declared) override;
  Result<std::unique_ptr<Cursor>> execute(const std::string& statement,
                                          const std::vector<Parameter>& parameters) override;
  void cancel() override;

 private:
  friend class Exchange;

  Result<std::string> ask_worker(const WorkerRequest& request);

  WorkerPool& pool_;
  LocateSources locate_;
  WorkerRequest defaults_;
  std::function<bool()> abandoned_;
  std::mutex mutex_;
  std::set<WorkerProcess*> running_;
  uint64_t cancel_count_ = 0;
};

// One request to a worker, which it holds until the answer has ended.
class Exchange {
 public:
  explicit Exchange(PooledSession& session) : session_(session) {}
  Exchange(const Exchange&) = delete;
  ~Exchange() { give_back(false); }

  Status begin(WorkerRequest request, const Locations& sources = {}) {
    std::unique_lock lock(session_.mutex_);
    const uint64_t cancel_count = session_.cancel_count_;
    lock.unlock();
    WEIR_ASSIGN(worker_, session_.pool_.acquire());
    lock.lock();
    session_.running_.insert(worker_.get());
    if (session_.cancel_count_ != cancel_count) return cancelled();
    lock.unlock();
    return worker_->send(std::move(request), sources);
  }

  // Only until an `end` or an error.
  Status receive(Frame& frame) {
    const Status received = worker_->receive(frame, session_.abandoned_);
    if (!received.ok() || frame.kind == FrameKind::end || frame.kind == FrameKind::error) {
      give_back(received.ok());
    }
    WEIR_TRY(received);
    return frame.kind == FrameKind::error ? decode_error(frame.body) : ok();
  }

  static Status cancelled() { return absl::CancelledError("the query was cancelled"); }

 private:
  void give_back(bool finished) {
    if (worker_ == nullptr) return;
    {
      const std::scoped_lock lock(session_.mutex_);
      session_.running_.erase(worker_.get());
    }
    session_.pool_.release(std::exchange(worker_, nullptr), finished);
  }

  PooledSession& session_;
  std::shared_ptr<WorkerProcess> worker_;
};

class WorkerCursor final : public Cursor {
 public:
  explicit WorkerCursor(PooledSession& session) : exchange_(session) {}

  Status open(WorkerRequest request, const Locations& sources) {
    WEIR_TRY(exchange_.begin(std::move(request), sources));
    WEIR_TRY(exchange_.receive(frame_));
    WEIR_ASSIGN(head_, wire::decode<AnswerHead>(frame_.body));
    return ok();
  }

  Result<const Batch*> next() override {
    if (error_.ok() && frame_.kind != FrameKind::end) error_ = advance();
    WEIR_TRY(error_);
    return frame_.kind == FrameKind::end ? nullptr : &batch_;
  }

  const std::vector<ColumnInfo>& columns() const override { return head_.columns; }
  const DirectoryStates& directories() const { return head_.directories; }
  const std::map<std::string, SourceSeen>& sources() const override { return outcome_.sources; }
  const std::vector<std::string>& notices() const override { return outcome_.notices; }

 private:
  Status advance() {
    WEIR_TRY(exchange_.receive(frame_));
    if (frame_.kind == FrameKind::data) return decode_batch(frame_.body, head_.columns, batch_);
    WEIR_ASSIGN(outcome_, wire::decode<QueryOutcome>(frame_.body));
    return ok();
  }

  Exchange exchange_;
  AnswerHead head_;
  Frame frame_;
  Batch batch_;
  QueryOutcome outcome_;
  Status error_;
};

Result<std::string> PooledSession::ask_worker(const WorkerRequest& request) {
  Exchange exchange(*this);
  WEIR_TRY(exchange.begin(request));
  Frame frame;
  WEIR_TRY(exchange.receive(frame));
  return std::move(frame.body);
}

Status PooledSession::set_time_zone(const std::string& name) {
  if (name == defaults_.time_zone) return ok();
  WEIR_TRY(ask_worker({.verb = WorkerRequest::Verb::check_zone, .time_zone = name}).status());
  defaults_.time_zone = name;
  return ok();
}

Result<Description> PooledSession::describe(const std::string& statement,
                                            const std::vector<SqlType>& declared) {
  WorkerRequest request = defaults_;
  request.verb = WorkerRequest::Verb::describe;
  request.statement = statement;
  for (const SqlType type : declared) request.parameters.push_back({.type = type});
  WEIR_ASSIGN(const std::string answer, ask_worker(request));
  return wire::decode<Description>(answer);
}

Result<std::unique_ptr<Cursor>> PooledSession::execute(const std::string& statement,
                                                       const std::vector<Parameter>& parameters) {
  WorkerRequest request = defaults_;
  request.statement = statement;
  request.parameters = parameters;
  WEIR_ASSIGN(Located located, locate_());
  auto cursor = std::make_unique<WorkerCursor>(*this);
  Status opened = cursor->open(request, located.presumed);
  if (absl::IsCancelled(opened)) return opened;
  WEIR_ASSIGN(const Locations sources, located.confirmed(cursor->directories()));
  // Sources are only ever added.
  if (sources->size() != located.presumed->size()) {
    cursor = std::make_unique<WorkerCursor>(*this);
    opened = cursor->open(std::move(request), sources);
  }
  WEIR_TRY(opened);
  return cursor;
}

void PooledSession::cancel() {
  const std::scoped_lock lock(mutex_);
  ++cancel_count_;
  for (WorkerProcess* worker : running_) worker->kill(Exchange::cancelled());
}

}  // namespace

std::unique_ptr<Session> open_pooled_session(WorkerPool& pool, LocateSources locate) {
  return std::make_unique<PooledSession>(pool, std::move(locate));
}

}  // namespace weir
