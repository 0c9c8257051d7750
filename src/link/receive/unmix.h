// Carries out a Solution on the bytes themselves. Blocks. Several may run at once, each on a thread
// of its own, while nothing else uses the spool or the known bytes.
#pragma once

#include "link/receive/equations.h"
#include "link/receive/known_bytes.h"

namespace weir {

class Unmixing {
 public:
  // On the solver's lane: looks up the files.
  Unmixing(Solution solution, const StreamMap& map, KnownBytes& known);

  // `memory` is the thread's, since fresh memory costs more than the sums do.
  void run(FileSystem& fs, Spool& spool, const KnownBytes& known, std::vector<std::string>& memory);
  uint64_t cost_bytes() const;
  size_t equations() const { return solution_.equations.size(); }

  // What has come of it. The written bytes are sound even after a failure.
  Status outcome;
  std::vector<std::pair<SpanId, GrowingSpan::Receipt>> written;
  std::optional<SpanId> unreadable_span;
  std::shared_ptr<WaitingMix> unreadable_mix;

 private:
  // The part of a shard that lies in one span.
  struct Part {
    SpanId span;
    std::string path;
    uint64_t in_span = 0;
    ByteRange in_shard;
  };
  using Shard = std::vector<Part>;

  Shard parts_of(uint64_t offset, const StreamMap& map) const;
  Status read_mixes(Spool& spool, std::span<std::string> memory);
  Status cancel_known(FileSystem& fs, std::span<std::string> memory);
  Status write_found(const KnownBytes& known, std::span<std::string> memory);

  Solution solution_;
  std::vector<Shard> known_;
  std::vector<Shard> found_;
  std::vector<char*> sums_;  // of the equations
};

}  // namespace weir
