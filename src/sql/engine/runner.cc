#include "sql/engine/runner.h"

#include <duckdb/common/random_engine.hpp>
#include <duckdb/main/stream_query_result.hpp>
#include <duckdb/parallel/task_scheduler.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/transaction/meta_transaction.hpp>
#include <thread>

#include "sql/engine/containment.h"
#include "sql/tables/conversion.h"
#include "sql/tables/nanoseconds.h"
#include "sql/tables/parse_tree.h"
#include "sql/tables/query.h"

namespace weir {
namespace {

using namespace duckdb;
using Clock = std::chrono::steady_clock;

constexpr size_t kPlansMax = 32;
// Planning takes this long only if it computes large constants, which should not stay in memory.
constexpr Duration kKeptPlanningMax = 20ms;
// So many plans keep their buffers, unless their last run was long enough to have made them large.
constexpr size_t kWarmPlansMax = 8;
constexpr Duration kWarmRunMax = 5ms;
// One thread fills the buffer and then empties it, so the client would wait for a large one.
constexpr idx_t kBufferBytesAlone = idx_t{64} << 10;
constexpr idx_t kBufferBytes = idx_t{1} << 20;

// DuckDB's own wait spins while another thread has the task, which here mostly waits for a replica.
class Backoff {
 public:
  void wait() {
    const Duration waited = Clock::now() - began_;
    std::this_thread::sleep_for(std::clamp<Duration>(waited / 32, 10us, 2ms));
  }

 private:
  Clock::time_point began_ = Clock::now();
};

struct Parsed {
  unique_ptr<SQLStatement> statement;
  Bindings bindings;
};

Parsed parse(ClientContext& context, const WorkerRequest& request) {
  Parsed parsed{parse_query(context, request.statement)};
  const size_t needed = parameter_count(*parsed.statement);
  if (needed > request.parameters.size()) {
    throw BinderException("the statement needs %d parameters, and got %d", needed,
                          request.parameters.size());
  }
  for (const auto& [name, unused] : parsed.statement->named_param_map) {
    const Parameter& parameter = request.parameters[std::stoul(name) - 1];
    parsed.bindings[name] = BoundParameterData(parameter_value(context, parameter));
  }
  keep_nanoseconds(query_of(*parsed.statement), request.parameters);
  return parsed;
}

}  // namespace

bool Runner::choose_plan(const WorkerRequest& request) {
  const std::optional<Outline> outline = outline_of(context(), request);
  if (!outline) return false;
  keep_plan_ = true;
  const auto kept =
      std::ranges::find_if(plans_, [&](SelectPlan& plan) { return plan.fits(*outline); });
  if (kept != plans_.end()) {
    plans_.splice(plans_.begin(), plans_, kept);
  } else {
    const auto began = Clock::now();
    Parsed parsed = parse(context(), request);
    if (parsed.statement->type != StatementType::SELECT_STATEMENT) return false;
    plans_.emplace_front(context(), std::move(parsed.statement), parsed.bindings, *outline);
    ++plans_made_;
    keep_plan_ = Clock::now() - began < kKeptPlanningMax;
  }
  has_plan_ = true;
  return plans_.front().bind(context(), *outline);
}

// Idle threads would wake for each task and race the caller for it. Starting and ending them costs
// about as much as that does for one statement.
void Runner::use_threads(bool all) {
  const bool alone = !all || threads_ == 1;
  if (std::exchange(alone_, alone) && alone) return;
  TaskScheduler& scheduler = TaskScheduler::GetScheduler(context());
  scheduler.SetThreads(alone_ ? 1 : threads_, 1);
  scheduler.RelaunchThreads();
  context().config.streaming_buffer_size = alone_ ? kBufferBytesAlone : kBufferBytes;
}

std::vector<ColumnInfo> Runner::start(const WorkerRequest& request) {
  started_at_ = monotonic_now();
  // One transaction for planning and running, so that they agree on now().
  context().transaction.SetAutoCommit(false);
  MetaTransaction::Get(context()).start_timestamp = Timestamp::GetCurrentTimestamp();
  bool planned = false;
  try {
    planned = choose_plan(request);
  } catch (const Exception&) {
    planned = false;
  }
  const bool threads_may_help = !planned || plans_.front().open(context());
  use_threads(threads_may_help);
  if (!threads_may_help) serial_run_ = plans_.front().start_serially(context());
  if (serial_run_ != nullptr) {
    return describe_columns(context(), plans_.front().prepared().names,
                            plans_.front().prepared().types);
  }
  unique_ptr<PendingQueryResult> pending;
  if (planned) {
    pending = plans_.front().start(context(), request.statement);
  } else {
    Parsed parsed = parse(context(), request);
    pending = connection_.PendingQuery(std::move(parsed.statement), parsed.bindings, true);
  }
  for (Backoff backoff; !pending->HasError();) {
    const PendingExecutionResult progress = pending->ExecuteTask();
    if (PendingQueryResult::IsResultReady(progress)) break;
    if (progress != PendingExecutionResult::RESULT_NOT_READY) backoff.wait();
  }
  if (pending->HasError()) pending->ThrowError();
  result_ = pending->Execute();
  // Most formats have a place for notices only before their rows.
  if (Query& query = Query::of(context()); !query.sources_to_come.empty()) {
    query.pin({query.sources_to_come.begin(), query.sources_to_come.end()});
  }
  return describe_columns(context(), result_->names, result_->types);
}

DataChunk* Runner::fetch_result() {
  if (result_->type == QueryResultType::STREAM_RESULT && !alone_) {
    auto& stream = result_->Cast<StreamQueryResult>();
    for (Backoff backoff; !stream.HasError();) {
      const StreamExecutionResult progress = stream.ExecuteTask();
      if (StreamQueryResult::IsChunkReady(progress)) break;
      backoff.wait();
    }
  }
  fetched_ = result_->HasError() ? nullptr : result_->FetchRaw();
  if (result_->HasError()) result_->ThrowError();
  return fetched_.get();
}

DataChunk* Runner::fetch() {
  DataChunk* chunk = serial_run_ != nullptr ? &serial_run_->fetch() : fetch_result();
  complete_ = chunk == nullptr || chunk->size() == 0;
  return complete_ ? nullptr : chunk;
}

void Runner::end_transaction() {
  fetched_.reset();
  result_.reset();
  context().CancelTransaction();  // which ends only the running query
  if (context().transaction.HasActiveTransaction()) context().transaction.Rollback(nullptr);
  // Nothing else that a SELECT can do outlasts it; setseed() would.
  RandomEngine::Get(context()).SetSeed(seeds_());
}

void Runner::finish() {
  // A serial run leaves nothing in its transaction, so the next statement goes on with that.
  if (std::exchange(serial_run_, nullptr) == nullptr || !complete_) end_transaction();
  if (std::exchange(has_plan_, false)) {
    plans_.front().rest();
    if (monotonic_now() - started_at_ > kWarmRunMax) plans_.front().cool_down();
    if (plans_.size() > kWarmPlansMax) std::next(plans_.begin(), kWarmPlansMax)->cool_down();
    if (!complete_ || !keep_plan_ || !plans_.front().is_reusable()) plans_.pop_front();
    if (plans_.size() > kPlansMax) plans_.pop_back();
  }
  complete_ = false;
}

}  // namespace weir
