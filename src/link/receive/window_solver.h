// The solver for the window code (docs/internals/link.md). It takes slices of any streams.
//
// A plain slice goes into its place in the span's file. A mix waits on the disk until its column
// has as many mixes as unknown shards. The known shards are then cancelled out, and the rest
// solved.
//
// Blocks, and belongs to one lane, on which alone spans may leave the shelf. That lane only takes
// packets, and hands out all heavy work as jobs. All that the solver holds outlasts a restart. A
// wrong byte can spoil others, but no span reaches the shelf unless it has the digest that its
// plant signed, or has passed its checksums.
#pragma once

#include "base/runtime.h"
#include "link/receive/leftovers.h"
#include "link/receive/solver_stats.h"
#include "link/receive/unmix.h"
#include "link/receive/waiting_mixes.h"

namespace weir {

class WindowSolver {
 public:
  // `run` may be called on any thread, beside other jobs and the solver's own calls. Then call
  // `finish` on the solver's lane.
  struct Job {
    Callback<SolverMemory&> run;
    Task finish;
  };

  WindowSolver(FileSystem& fs, FolderShelf& shelf, const std::string& folder, uint64_t bytes_max);

  // Call it first, and until it succeeds.
  Status recover();

  // Whether the packet may help to finish a span that is `needed`. Ask it for every sealed packet.
  bool wants(const PacketLabel& label, SpanFilter needed);
  bool wants(const Slice& slice, SpanFilter needed);
  // `label` is well formed, and vouches for `bytes`. An error says why the packet was not kept:
  // `too_large` at the bound, or the disk's own.
  Status add(const PacketLabel& label, std::string_view bytes);
  Status add(const Slice& slice, std::string_view bytes);
  // A thin mix that can be solved is solved as it comes, which saves writing it, but takes reads.
  // In a hurry it waits for a job instead.
  void set_in_a_hurry(bool is_so) { is_in_a_hurry_ = is_so; }
  // With its digest, a span need not be read back to be checked.
  void expect(const SpanDigest& span);
  // The shelf has got it from elsewhere.
  void note_whole(const SpanId& span);

  // Some of what the calls above have made possible, of about `bytes_max`. Empty if there is none,
  // until another job has finished.
  std::optional<Job> next_job(uint64_t bytes_max);
  // Does the next one here.
  void solve(uint64_t bytes_max);
  // Does those here that finish a span.
  void finish_complete_spans();
  // Whether any job is due, or under way.
  bool has_work() const;

  // Begins to sync all that has been written, unless that is still under way. Call it after each
  // `tidy` of a catch-up, so that a power cut costs only the last packets.
  void begin_saving();
  // The next step of that, one at a time. It may take long, and no other job waits for it.
  std::optional<Job> next_saving_job();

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

  struct Saving {
    std::vector<SpanId> spans;             // that are yet to be synced
    std::vector<Spool::Place> used_mixes;  // what they gave is in those
    bool has_a_job = false;
  };

  Stream& stream_of(uint32_t id);
  Stream& hear(const Slice& slice);
  void list(Stream& stream, const PlacedSpan& placed);
  Status add_plain(const SpanPiece& piece, std::string_view bytes);
  Status counting_drops(Status added, uint64_t bytes);
  Status add_mix(Stream& stream, const Slice& slice, std::string_view bytes);
  void tell_streams(const SpanId& span, ByteRange bytes);
  bool peel(Stream& stream, const Slice& thin, std::string_view bytes);
  bool may_unmix() const { return unchecked_.empty() && checking_ == 0; }
  Job finishing(const SpanId& span);
  Job checking(uint64_t bytes_max);
  Job unmixing(uint32_t stream, uint64_t bytes_max);
  void learn_from(Stream* stream, const Unmixing& unmixing, bool is_trusted);
  void note_failed(const SpanId& span, const Status& why);
  void review_known();
  void save_maps();
  void load_maps();
  void release(const Spool::Place& place);
  void release_used_mixes();
  auto releaser() {
    return [this](const Spool::Place& place) { release(place); };
  }

  FileSystem& fs_;
  FolderShelf& shelf_;
  std::string folder_;
  std::string maps_path_;
  uint64_t bytes_max_;
  KnownBytes known_;
  Spool spool_;
  std::map<uint32_t, Stream> streams_;
  // Spans that wait for the riders of a thin mix. At a bound, they give way to those.
  std::set<SpanId> held_up_;
  // Spans on the shelf that a power cut may have torn, or that may have rotted. No mix is solved
  // until they have been checked.
  std::set<SpanId> unchecked_;
  size_t checking_ = 0;
  size_t jobs_ = 0;
  bool maps_changed_ = false;
  bool is_in_a_hurry_ = false;
  std::map<SpanId, Digest> digests_;  // of spans that the shelf lacks
  std::map<SpanId, size_t> wrong_;    // how often each has failed its checksums
  uint64_t wrong_spans_ = 0;          // a job that was under way at one may have met wrong bytes
  std::optional<Saving> saving_;
  // While it is saving, a used mix stays until what it gave has been synced, but only for so long.
  uint32_t tidies_to_hold_ = 0;
  std::vector<Spool::Place> used_mixes_;
  SolverMemory memory_;
  SolverStats stats_;
};

}  // namespace weir
