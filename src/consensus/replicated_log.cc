#include "consensus/replicated_log.h"

#include "consensus/node.h"

namespace weir {

ReplicatedLog::ReplicatedLog(Environment environment, Options options, Application& application)
    : node_(std::make_unique<Node>(environment, std::move(options), application)) {}

ReplicatedLog::~ReplicatedLog() = default;

void ReplicatedLog::start(LogMark snapshot) { node_->start(snapshot); }

void ReplicatedLog::propose(SharedBytes payload, Callback<Result<Position>> done, Asker asker) {
  node_->propose(std::move(payload), std::move(done), std::move(asker));
}

void ReplicatedLog::abandon_proposals(const Status& cause) { node_->abandon_proposals(cause); }
void ReplicatedLog::trim(Position position) { node_->trim(position); }
void ReplicatedLog::pause_applying(bool paused) { node_->pause_applying(paused); }
void ReplicatedLog::set_ailing(bool ailing) { node_->set_ailing(ailing); }

void ReplicatedLog::note_replaced(const NodeName& voter, Position position) {
  node_->note_replaced(voter, position);
}

void ReplicatedLog::set_knows_replacements(bool knows) { node_->set_knows_replacements(knows); }

Stamp ReplicatedLog::stamp_for(const NodeName& voter) const { return node_->stamp_for(voter); }

void ReplicatedLog::hear_stamp(const NodeName& voter, const Stamp& stamp) {
  node_->hear_stamp(voter, stamp);
}

void ReplicatedLog::shut_gate() { node_->shut_gate(); }
Status ReplicatedLog::hand_over(const NodeName& successor) { return node_->hand_over(successor); }
Status ReplicatedLog::override_gate() { return node_->override_gate(); }
Status ReplicatedLog::check_override() const { return node_->check_override(); }
LogRole ReplicatedLog::role() const { return node_->role(); }
bool ReplicatedLog::holds_lease() const { return node_->holds_lease(); }
Duration ReplicatedLog::log_time() const { return node_->log_time(); }
int64_t ReplicatedLog::last_wall_ns() const { return node_->last_wall_ns(); }
std::optional<LogMoment> ReplicatedLog::moment() const { return node_->moment(); }
LogStatus ReplicatedLog::status() const { return node_->status(); }
void ReplicatedLog::report(Metrics& metrics) const { node_->report(metrics); }

void ReplicatedLog::prepare_to_stop() { node_->prepare_to_stop(); }
bool ReplicatedLog::may_stop() const { return node_->may_stop(); }

}  // namespace weir
