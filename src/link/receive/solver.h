// Turns one chain's sealed packets, from any turns in any order, into the plant's files.
//
// It has one rule, and knows nothing of the sender's schedule: a packet with one unknown term gives
// that shard. A packet with more waits on the disk until others have made all but one known. Say
// the shelf has span a, and hears b^c and then a^b. The first waits. The second gives b, and b
// gives c.
//
// Blocks, and belongs to one lane, on which alone spans may leave the shelf. All that it holds
// outlasts a restart. A wrong shard can spoil others, but no span is kept before it has passed its
// checksums.
#pragma once

#include "link/receive/known_shards.h"
#include "link/receive/window_solver.h"

namespace weir {

class Solver {
 public:
  // Unsolved packets and the shards of unfinished spans take at most `bytes_max` of the disk. At
  // the bound the spans in the middle make room, so that a gap's filler always lands.
  Solver(FileSystem& fs, SpanShelf& shelf, const std::string& folder, uint64_t bytes_max,
         size_t threads = 1);

  // Call it first, and until it succeeds.
  Status recover();

  // Whether the packet may help to finish a span that is `needed`. Ask it for every sealed packet.
  bool wants(const PacketLabel& label, SpanFilter needed);
  // `label` is well formed, and vouches for `bytes`. An error says why the packet was not kept:
  // `too_large` at the bound, or the disk's own.
  Status add(const PacketLabel& label, std::string_view bytes);
  // The shelf has got it from elsewhere.
  void note_whole(const SpanId& span);

  // Solves what the calls above have made solvable, up to about `bytes_max`.
  void solve(uint64_t bytes_max);
  bool has_work() const { return !solvable_.empty() || slices_.has_work(); }

  // Drops what is of no more use. The plant no longer repeats anything up to `window_after`.
  void tidy(SpanFilter needed, Position window_after);

  // The spans that waiting packets have a part of, and that the shelf lacked at the last tidying.
  std::vector<SpanId> lacking() const;
  // Of the window code alone.
  Leftovers leftovers() const { return slices_.leftovers(); }
  SolverStats stats() const;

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

  WindowSolver slices_;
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
