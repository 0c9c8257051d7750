// The solver for exports, and for plants up to release 0.3.
//
// It has one rule, and knows nothing of the sender's schedule: a packet with one unknown term gives
// that shard. A packet with more waits on the disk until others have made all but one known. Say
// the shelf has span a, and hears b^c and then a^b. The first waits. The second gives b, and b
// gives c.
#pragma once

#include <set>

#include "link/receive/known_shards.h"
#include "link/receive/span_solver.h"
#include "link/receive/spool.h"

namespace weir {

class OverlaySolver final : public SpanSolver {
 public:
  // Unsolved packets and the shards of unfinished spans take at most `bytes_max` of the disk. At
  // the bound the spans in the middle make room, so that a gap's filler always lands.
  OverlaySolver(FileSystem& fs, SpanShelf& shelf, const std::string& folder, uint64_t bytes_max);

  Status recover() override;
  bool wants(const PacketLabel& label, SpanFilter needed) override;
  Status add(const PacketLabel& label, std::string_view bytes) override;
  void note_whole(const SpanId& span) override;
  void solve(uint64_t bytes_max) override;
  bool has_work() const override { return !solvable_.empty(); }
  void tidy(SpanFilter needed, Position window_after) override;
  std::vector<SpanId> lacking() const override { return {lacking_.begin(), lacking_.end()}; }
  SolverStats stats() const override;

  void add_to(Leftovers& leftovers) const;

 private:
  struct Unsolved {
    std::vector<Term> terms;
    Spool::Place place;
  };
  // An unsolved packet is listed under each of its terms: last position, stripe, shard, its number.
  using Listing = std::tuple<Position, uint32_t, uint32_t, uint64_t>;

  size_t count_unknown(const std::vector<Term>& terms) const;
  std::optional<Status> solve_packet(std::vector<Term> terms, std::string& sum);
  Status learn(const Term& term, std::string_view bytes, std::span<const Term> cancelled);
  Status hold(const std::vector<Term>& terms, std::string_view bytes);
  void list(Unsolved packet);
  void wake(const Listing& from, const Listing& to);
  void release(uint64_t number);
  void count_dropped(uint64_t bytes, uint64_t shard_bytes);

  SpanShelf& shelf_;
  KnownShards known_;
  Spool spool_;
  uint64_t bytes_max_;
  std::map<uint64_t, Unsolved> unsolved_;
  std::set<Listing> listings_;
  std::set<uint64_t> solvable_;  // perhaps; the oldest go first, which frees whole segments
  uint64_t packets_held_ = 0;
  std::set<SpanId> lacking_;
  std::string sum_;
  SolverStats stats_;
};

}  // namespace weir
