// Turns one chain's sealed packets, from any turns in any order, into the plant's files.
//
// It has one rule, and knows nothing of the sender's schedule: a packet with one unknown term gives
// that shard. A packet with more waits on the disk until others have made all but one known. Say
// the replica has span a, and hears b^c and then a^b. The first waits. The second gives b, and b
// gives c.
//
// Blocks, and belongs to one lane. All that it holds outlasts a restart. A wrong shard can spoil
// others, but no span is kept before it has passed its checksums.
#pragma once

#include "link/receive/known_shards.h"
#include "link/receive/spool.h"
#include "link/receive/wants.h"

namespace weir {

struct SolverStats {
  uint64_t partial_spans = 0;
  uint64_t partial_bytes = 0;
  uint64_t unsolved_bytes = 0;
  uint64_t rebuilt_shards = 0;  // from parity
  uint64_t solved_late = 0;     // packets that had to wait for others
  uint64_t dropped_shards = 0;  // wanted, but past the bound or lost to the disk
  uint64_t dropped_bytes = 0;
  uint64_t failed_spans = 0;
  // Where the nearest span begins that the store lacks, and that an unsolved packet is part of.
  std::optional<Position> unsolved_after;
};

// A shard, and the tags of the packet that gave it.
struct SolvedShard {
  Term term;
  uint64_t tags = 0;
};

class Solver {
 public:
  // Unsolved packets and the shards of unfinished spans take at most `bytes_max` of the disk. At
  // the bound the spans in the middle make room, so that a gap's filler always lands.
  Solver(FileSystem& fs, const std::string& folder, uint64_t bytes_max);

  // Call it first, and until it succeeds.
  Status recover();

  // `label` is well formed, and vouches for `bytes`. An error says why the packet was not kept:
  // `too_large` at the bound, or the disk's own.
  Status add(const PacketLabel& label, std::string_view bytes, uint64_t tags = 0);
  // A file that the store has from elsewhere.
  void adopt(const KeptFile& file);
  void forget(Position last) { known_.kept().remove(last); }

  // Solves what the calls above have made solvable, up to about `bytes_max`.
  void solve(uint64_t bytes_max);
  bool has_work() const { return !solvable_.empty(); }

  // The shards that packets with tags have given since the last call. Tags end with the process.
  std::vector<SolvedShard> take_learnt() { return std::exchange(learnt_, {}); }
  // Adds that shard to `out`, if it is known and can be read.
  bool append_shard(const Term& term, std::string& out);

  // Drops what is of no more use. The plant's carousels no longer bring anything up to
  // `window_after`.
  void tidy(const Wants& wants, Position window_after);

  const KeptFiles& kept() const { return known_.kept(); }
  SolverStats stats() const;

 private:
  struct Unsolved {
    std::vector<Term> terms;
    Spool::Place place;
    uint64_t tags = 0;
  };
  // An unsolved packet is listed under each of its terms: last position, stripe, shard, its number.
  using Listing = std::tuple<Position, uint32_t, uint32_t, uint64_t>;

  size_t count_unknown(const std::vector<Term>& terms) const;
  std::optional<Status> solve_packet(std::vector<Term> terms, std::string& sum, uint64_t tags);
  Status learn(const Term& term, std::string_view bytes, std::span<const Term> cancelled,
               uint64_t tags);
  Status hold(const std::vector<Term>& terms, std::string_view bytes, uint64_t tags);
  void list(Unsolved packet);
  void wake(const Listing& from, const Listing& to);
  void release(uint64_t number);
  void count_dropped(uint64_t bytes, uint64_t shard_bytes);

  KnownShards known_;
  Spool spool_;
  uint64_t bytes_max_;
  std::map<uint64_t, Unsolved> unsolved_;
  std::set<Listing> listings_;
  std::set<uint64_t> solvable_;  // perhaps; the oldest go first, which frees whole segments
  uint64_t packets_held_ = 0;
  std::vector<SolvedShard> learnt_;
  std::string sum_;
  SolverStats stats_;
};

}  // namespace weir
