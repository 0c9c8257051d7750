#include "sql/engine/serial_run.h"

#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>
#include <duckdb/execution/operator/aggregate/physical_ungrouped_aggregate.hpp>
#include <duckdb/parallel/event.hpp>

namespace weir {
namespace {

using namespace duckdb;
using Type = PhysicalOperatorType;

struct UnusedEvent final : Event {
  using Event::Event;
  void Schedule() override {}
};

// These carry nothing over from one chunk to the next.
bool is_stateless(const PhysicalOperator& step) {
  return step.type == Type::PROJECTION || step.type == Type::FILTER;
}

// A DISTINCT aggregate is finished by tasks.
bool needs_no_executor(const PhysicalOperator* step) {
  switch (step->type) {
    case Type::UNGROUPED_AGGREGATE:
      return !step->Cast<PhysicalUngroupedAggregate>().distinct_data;
    case Type::HASH_GROUP_BY:
      return !step->Cast<PhysicalHashAggregate>().distinct_collection_info;
    case Type::LIMIT:
    case Type::ORDER_BY:
    case Type::STREAMING_LIMIT:
    case Type::TABLE_SCAN:
    case Type::TOP_N:
      return true;
    default:
      return is_stateless(*step);
  }
}

// An operator blocks only to wait for another thread.
template <class Outcome>
Outcome unblocked(Outcome outcome) {
  if (outcome == Outcome::BLOCKED) throw InternalException("an operator waits for no thread");
  return outcome;
}

}  // namespace

struct SerialRun::Stage {
  PhysicalOperator* step = nullptr;
  DataChunk output;
  bool ended = false;

  // Of an operator that transforms chunks.
  unique_ptr<GlobalOperatorState> shared_state;
  unique_ptr<OperatorState> state;
  bool has_more_output = false;  // for the same input

  // Of a scan, or of a sink that has all its input.
  unique_ptr<GlobalSourceState> shared_source;
  unique_ptr<LocalSourceState> source;
};

bool SerialRun::can_run(OperatorChain chain) {
  return std::ranges::all_of(chain, needs_no_executor);
}

SerialRun::SerialRun(ClientContext& context)
    : thread_(context), execution_(context, thread_, nullptr), unused_executor_(context) {}

SerialRun::~SerialRun() { rest(); }

void SerialRun::start(OperatorChain chain) {
  if (stages_.empty()) {
    stages_ = std::vector<Stage>(chain.size());
    for (size_t index = 0; index < chain.size(); ++index) {
      stages_[index].output.Initialize(execution_.client, chain[index]->types);
    }
  }
  for (size_t index = 0; index < chain.size(); ++index) {
    Stage& stage = stages_[index];
    if (std::exchange(stage.step, chain[index]) != chain[index] || !is_stateless(*stage.step)) {
      stage.state.reset();
    }
    stage.ended = stage.has_more_output = false;
  }
}

void SerialRun::rest() {
  for (Stage& stage : stages_) {
    stage.output.Reset();
    stage.source.reset();
    stage.shared_source.reset();
  }
}

DataChunk& SerialRun::pull(size_t index) {
  Stage& stage = stages_[index];
  do {
    stage.output.Reset();
    if (stage.ended) break;
    stage.step->IsSource() ? produce(index) : transform(index);
  } while (stage.output.size() == 0);
  return stage.output;
}

// Without a pipeline, no operator holds small chunks back, so there is nothing to flush.
void SerialRun::transform(size_t index) {
  Stage& stage = stages_[index];
  DataChunk& input = stage.has_more_output ? stages_[index + 1].output : pull(index + 1);
  stage.ended = input.size() == 0;
  if (stage.ended) return;
  if (!stage.state) {
    stage.shared_state = stage.step->GetGlobalOperatorState(execution_.client);
    stage.state = stage.step->GetOperatorState(execution_);
  }
  const OperatorResultType outcome = unblocked(
      stage.step->Execute(execution_, input, stage.output, *stage.shared_state, *stage.state));
  stage.has_more_output = outcome == OperatorResultType::HAVE_MORE_OUTPUT;
  stage.ended = outcome == OperatorResultType::FINISHED;
}

void SerialRun::produce(size_t index) {
  Stage& stage = stages_[index];
  if (!stage.source) {
    if (stage.step->IsSink()) fill_sink(index);
    stage.shared_source = stage.step->GetGlobalSourceState(execution_.client);
    stage.source = stage.step->GetLocalSourceState(execution_, *stage.shared_source);
  }
  OperatorSourceInput input{*stage.shared_source, *stage.source, interrupt_};
  stage.ended =
      unblocked(stage.step->GetData(execution_, stage.output, input)) == SourceResultType::FINISHED;
}

void SerialRun::fill_sink(size_t index) {
  PhysicalOperator& sink = *stages_[index].step;
  sink.sink_state = sink.GetGlobalSinkState(execution_.client);
  const unique_ptr<LocalSinkState> local = sink.GetLocalSinkState(execution_);
  local->partition_info.batch_index = local->partition_info.min_batch_index = 0;
  OperatorSinkInput filling{*sink.sink_state, *local, interrupt_};
  for (auto wanted = SinkResultType::NEED_MORE_INPUT; wanted != SinkResultType::FINISHED;) {
    DataChunk& rows = pull(index + 1);
    if (rows.size() == 0) break;
    wanted = unblocked(sink.Sink(execution_, rows, filling));
  }
  OperatorSinkCombineInput combining{*sink.sink_state, *local, interrupt_};
  unblocked(sink.Combine(execution_, combining));
  sink.PrepareFinalize(execution_.client, *sink.sink_state);
  Pipeline pipeline(unused_executor_);
  UnusedEvent event(unused_executor_);
  OperatorSinkFinalizeInput finishing{*sink.sink_state, interrupt_};
  sink.sink_state->state = unblocked(sink.Finalize(pipeline, event, execution_.client, finishing));
}

}  // namespace weir
