// Carries out Solutions on the bytes themselves. Blocks.
#pragma once

#include "link/receive/equations.h"
#include "link/receive/known_bytes.h"

namespace weir {

// A thread keeps these from one job to the next, since fresh memory costs more than the sums do.
struct SolverMemory {
  std::vector<std::string> shards;
  PartHasher hasher;
};

class Unmixing {
 public:
  // What has come of one Solution. Its written bytes are sound even after a failure.
  struct Outcome {
    Status status;
    size_t equations = 0;
    std::vector<std::pair<SpanId, GrowingSpan::Written>> written;
    std::optional<SpanId> unreadable_span;
    std::shared_ptr<WaitingMix> unreadable_mix;
  };

  // On the solver's lane: opens the files, and leases the spans that it will write to.
  void add(Solution solution, const StreamMap& map, FileSystem& fs, KnownBytes& known,
           const Spool& spool);
  uint64_t cost_bytes() const { return cost_bytes_; }
  const std::map<SpanId, KnownBytes::Lease>& leases() const { return leases_; }

  // On any thread. It touches nothing of the solver but those files. Flush the memory's hasher
  // before a span is finished.
  void run(SolverMemory& memory);
  const std::vector<Outcome>& outcomes() const { return outcomes_; }

 private:
  // The part of a shard that lies in one span.
  struct Part {
    SpanId span;
    uint64_t in_span = 0;
    ByteRange in_shard;
  };
  using Shard = std::vector<Part>;
  struct Step {
    Solution solution;
    std::vector<Shard> known;
    std::vector<Shard> found;
  };

  Status open(const Step& step, FileSystem& fs, KnownBytes& known, const Spool& spool,
              Outcome& outcome);
  Result<char*> read_mix(const Step& step, size_t index, std::string& buffer, Outcome& outcome);
  Result<const char*> read_known(const Step& step, size_t index, std::string& buffer,
                                 Outcome& outcome);
  Status write_found(const Shard& shard, const char* bytes, PartHasher& hasher, Outcome& outcome);
  Status peel(const Step& step, SolverMemory& memory, Outcome& outcome);
  Status solve(const Step& step, SolverMemory& memory, Outcome& outcome);

  std::vector<Step> steps_;
  std::vector<Outcome> outcomes_;  // one for each
  uint64_t cost_bytes_ = 0;
  std::map<SpanId, std::shared_ptr<File>> sources_;
  std::map<uint64_t, std::shared_ptr<File>> segments_;  // of the spool
  std::map<SpanId, KnownBytes::Lease> leases_;
};

}  // namespace weir
