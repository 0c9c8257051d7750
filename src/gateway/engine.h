// The heart of a gateway (docs/internals/gateway.md). It solves the verified files of any number of
// chains, keeps the finished spans, and gives each office what it lacks. `weir gateway` runs one,
// and so does each office node. Lives on the loop.
#pragma once

#include "base/metrics.h"
#include "gateway/cache_room.h"
#include "gateway/stall_watch.h"

namespace weir::gateway {

class Engine {
 public:
  Engine(Environment environment, EngineOptions options, std::vector<Destination> offices);

  // Opens the chains that an earlier process has left.
  void start();

  // The file's head must have been verified. `done` runs once its packets are written, and it is
  // accepted sooner only if the disk stalls. Only a patient file can fail, with `unavailable`.
  void take(const UploadPtr& upload, Callback<Status> done);
  // Has the offices count a file that was taken as lost.
  void note_damaged(const UploadPtr& upload);

  // Opens it if need be.
  Chain& chain(const std::string& source);
  const Chains& chains() const { return chains_; }
  // Until then, its folder may have spans of chains that are not open.
  bool has_listed_its_folder() const { return has_listed_; }
  const EngineOptions& options() const { return options_; }
  const DiskSpace& disk() const { return disk_; }
  std::vector<Alarm> alarms() const;
  // Alarms that an office ends by answering, and so need not be told of.
  std::vector<Alarm> doubts() const;
  void report(Metrics& metrics) const;

 private:
  // A running total, and when it last rose.
  struct Loss {
    uint64_t bytes = 0;
    Duration at{};
  };

  void tick();
  void look_at_disk();
  void take_patiently(Chain& chain, const UploadPtr& upload, Callback<Status> done);
  bool is_recent(const Loss& loss, Duration length) const;

  Environment environment_;
  EngineOptions options_;
  std::vector<Destination> offices_;
  std::shared_ptr<SolverCrew> crew_;
  Chains chains_;
  std::map<std::string, StallWatch> watches_;  // by source
  bool has_listed_ = false;
  DiskSpace disk_;
  uint64_t waiting_bytes_ = 0;            // of files whose packets are yet to be written
  Loss dropped_;                          // packets
  std::map<std::string, Loss> overflow_;  // spans, by the office that lacked them
};

}  // namespace weir::gateway
