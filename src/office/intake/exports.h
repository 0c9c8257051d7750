// Takes the files of `weir export`: finds which history each belongs to, and says whether all of it
// has been stored.
#pragma once

#include "gateway/engine.h"
#include "office/cluster/directory.h"
#include "office/cluster/roster.h"
#include "office/intake/deliveries.h"

namespace weir::office {

class Exports {
 public:
  using AskReplica =
      std::function<void(const NodeName&, const OldExport&, Callback<Result<OldExport::Reply>>)>;

  Exports(Runtime& runtime, const Roster& roster, gateway::Engine& engine, AskReplica ask_replica)
      : runtime_(runtime), roster_(roster), engine_(engine), ask_replica_(std::move(ask_replica)) {}

  // `done` runs once a replica has the spans that end in the file.
  void take(const gateway::UploadPtr& upload, const SourceRecord& record, Callback<Status> done);

 private:
  struct Job;
  using JobPtr = std::shared_ptr<Job>;

  std::map<NodeName, const ReplicaReport*> replicas_of(const Job& job) const;
  void sort(const JobPtr& job, bool retired);
  void ask_earlier_eras(const JobPtr& job, std::vector<Packet> packets,
                        Callback<OldExport::Reply> then);
  void take_as_newest(const JobPtr& job);
  void await_delivery(const JobPtr& job);
  Status check_stored(const Job& job) const;

  Runtime& runtime_;
  const Roster& roster_;
  gateway::Engine& engine_;
  AskReplica ask_replica_;
};

}  // namespace weir::office
