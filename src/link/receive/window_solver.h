// The solver for the window code (docs/internals/link.md). It takes slices of any streams.
//
// A plain slice goes into its place in the span's file. A mix waits on the disk until its column
// has as many mixes as unknown shards. The known shards are then cancelled out, and the rest
// solved.
//
// Blocks, and belongs to one lane, on which alone spans may leave the shelf. All that it holds
// outlasts a restart. A wrong byte can spoil others, but no span reaches the shelf before it has
// passed its checksums.
#pragma once

#include "link/receive/leftovers.h"
#include "link/receive/solver_stats.h"
#include "link/receive/unmix.h"
#include "link/receive/waiting_mixes.h"

namespace weir {

class WindowSolver {
 public:
  // It uses up to `threads`, as far as the solvers of other chains leave it cores.
  WindowSolver(FileSystem& fs, SpanShelf& shelf, const std::string& folder, uint64_t bytes_max,
               size_t threads = 1);

  // Call it first, and until it succeeds.
  Status recover();

  // Whether the packet may help to finish a span that is `needed`. Ask it for every sealed packet.
  bool wants(const PacketLabel& label, SpanFilter needed);
  bool wants(const Slice& slice, SpanFilter needed);
  // `label` is well formed, and vouches for `bytes`. An error says why the packet was not kept:
  // `too_large` at the bound, or the disk's own.
  Status add(const PacketLabel& label, std::string_view bytes);
  Status add(const Slice& slice, std::string_view bytes);
  // The shelf has got it from elsewhere.
  void note_whole(const SpanId& span);

  // Solves what the calls above have made solvable, up to about `bytes_max`.
  void solve(uint64_t bytes_max);
  bool has_work() const;

  // Drops what is of no more use. The plant no longer repeats anything up to `window_after`.
  void tidy(SpanFilter needed, Position window_after);

  // The spans that waiting packets have a part of, and that the shelf lacked at the last tidying.
  std::vector<SpanId> lacking() const;
  SolverStats stats() const;
  Leftovers leftovers() const;

 private:
  struct Stream {
    StreamMap map;
    WaitingMixes mixes;
    ByteRange mixed;       // the extent of the last mix
    bool solving = false;  // that has bytes which may be needed, so all of its others help
    uint32_t idle_tidies = 0;
    bool has_given = false;  // any bytes; most blocks of a plant's tail never do

    // Whether its spans may yet have to be cancelled out of mixes.
    bool is_active() const;
  };

  Stream& stream_of(uint32_t id);
  Stream& hear(const Slice& slice);
  void list(Stream& stream, const PlacedSpan& placed);
  Status add_plain(const SpanPiece& piece, std::string_view bytes);
  Status counting_drops(Status added, uint64_t bytes);
  Status add_mix(Stream& stream, const Slice& slice, std::string_view bytes);
  Status learn(const SpanId& span, const GrowingSpan::Receipt& receipt, bool was_solved);
  void tell_streams(const SpanId& span, ByteRange bytes);
  void unmix(Stream& stream, uint64_t bytes_max);
  bool peel(Stream& stream, const Slice& thin, std::string_view bytes);
  void learn_from(Stream& stream, std::span<const Unmixing> jobs);
  void finish_spans();
  void check_inherited(uint64_t bytes_max);
  void note_wrong(const SpanId& span);
  void find_wrong_bytes();
  void doubt_if_damaged(const SpanId& span);
  void review_known();
  void save_maps();
  void load_maps();
  auto releaser() {
    return [this](const Spool::Place& place) { spool_.release(place); };
  }

  FileSystem& fs_;
  SpanShelf& shelf_;
  std::string folder_;
  std::string maps_path_;
  uint64_t bytes_max_;
  KnownBytes known_;
  Spool spool_;
  std::map<uint32_t, Stream> streams_;
  // Spans that wait for the riders of a thin mix. At a bound, they give way to those.
  std::set<SpanId> held_up_;
  // Listed spans that a power cut may have torn. No mix is solved until they have been checked.
  std::set<SpanId> inherited_;
  bool maps_changed_ = false;
  std::map<SpanId, size_t> wrong_;  // how often each has failed its checksums
  bool has_wrong_bytes_ = false;
  std::vector<std::vector<std::string>> memory_;  // of each thread
  SolverStats stats_;
};

}  // namespace weir
