// Turns one chain's sealed packets, in any order, into the plant's files on a shelf.
//
// Blocks, and belongs to one lane, on which alone spans may leave the shelf. All that it holds
// outlasts a restart. A wrong byte can spoil others, but no span reaches the shelf before it has
// passed its checksums.
#pragma once

#include "link/receive/shelf.h"
#include "link/receive/solver_stats.h"

namespace weir {

inline Status spool_is_full() { return too_large("unfinished spans have reached their bound"); }

class SpanSolver {
 public:
  virtual ~SpanSolver() = default;

  // Call it first, and until it succeeds.
  virtual Status recover() = 0;

  // Whether the packet may help to finish a span that is `needed`. Ask it for every sealed packet.
  virtual bool wants(const PacketLabel& label, SpanFilter needed) = 0;
  // `label` is well formed, and vouches for `bytes`. An error says why the packet was not kept:
  // `spool_is_full` at the bound, or the disk's own.
  virtual Status add(const PacketLabel& label, std::string_view bytes) = 0;
  // The shelf has got it from elsewhere.
  virtual void note_whole(const SpanId& span) = 0;

  // Solves what the calls above have made solvable, up to about `bytes_max`.
  virtual void solve(uint64_t bytes_max) = 0;
  virtual bool has_work() const = 0;

  // Drops what is of no more use. The plant no longer repeats anything up to `window_after`.
  virtual void tidy(SpanFilter needed, Position window_after) = 0;

  // The spans that waiting packets have a part of, and that the shelf lacked at the last tidying.
  virtual std::vector<SpanId> lacking() const = 0;
  virtual SolverStats stats() const = 0;
};

}  // namespace weir
