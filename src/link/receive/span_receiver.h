// The office's end of the link for one replica: takes a chain's packets into its store.
//
// Live packets go to the store at once. Sealed ones go to a Solver on a lane of the chain's own, so
// their bytes never touch the loop, and each file that it completes is linked into the store. That
// includes the seals whose live spans are applied already: the store merges those by itself only if
// the plant's file is late.
//
// Lives on the loop, and may be destroyed at any time. The store must outlive it.
#pragma once

#include "link/format/diode_file.h"
#include "link/receive/live_assembler.h"
#include "link/receive/missing_shards.h"
#include "link/receive/solver.h"
#include "link/receive/span_sink.h"
#include "store/office_store.h"
#include "store/seal_files.h"

namespace weir {

// Verified packets, whose bytes lie back to back in a buffer that is not copied.
struct PacketRun {
  std::vector<PacketLabel> labels;
  SharedBytes buffer;
  std::string_view bytes;
  uint64_t tags = 0;  // see `take_solved`

  static PacketRun of(const std::vector<Packet>& packets);
  // Stops at one that is not well formed.
  void for_each(absl::FunctionRef<void(const PacketLabel&, std::string_view)> visit) const;
};

// Whether all the packets of a run were kept. It has one part of its own, and any number more.
class JointOutcome {
 public:
  explicit JointOutcome(Callback<Status> done) : done_(std::move(done)) {}

  static Callback<Status> part_of(const std::shared_ptr<JointOutcome>& outcome);
  void settle(const Status& kept);

 private:
  size_t parts_ = 1;
  Status kept_;
  Callback<Status> done_;
};

// Whether the store might take the same span later, since the error is not the span's own.
bool may_pass(const Status& error);

class SpanReceiver {
 public:
  struct Options {
    std::string folder;  // the receiver's alone
    uint64_t spool_bytes_max = uint64_t{64} << 30;
    // What was received under another generation is thrown away, since it may be of a history that
    // has been ruled out.
    uint64_t generation = 0;
  };
  // Hears what the store made of each span.
  using Listener = std::function<void(Range range, const Result<Verdict>& verdict)>;

  SpanReceiver(Environment environment, OfficeStore& store, Options options, Listener listener);

  // Packets of either kind. `done` runs once they are on the disk, in the store, or of no use.
  // It gets `no_space` if some could not be kept. The others then are, and all may be given again.
  void take(PacketRun packets, Callback<Status> done);
  // What does not fit in memory is dropped, for an echo or a peer to bring again.
  void take_live(const std::vector<Packet>& packets);
  // Ten times a second. `newest` is the plant's last manifest, if any has been heard.
  void tick(const Manifest* newest);
  // Packets that the plant sent long ago wait in the office. For the next seconds, the files that
  // cancel out of them are kept, however far the plant's window has moved on.
  void expect_late_packets();

  // The shards that packets with tags have given since the last call.
  std::vector<SolvedShard> take_solved() { return std::exchange(solved_, {}); }
  // `use` runs on the lane, with those of the plain packets whose shards are known.
  void read_solved(std::vector<PacketLabel> packets, absl::AnyInvocable<void(PacketRun)> use);

  // While paused, nothing more goes to the store.
  void pause(bool paused) { paused_ = paused; }
  // While it is set, whole spans go there instead.
  void divert(SpanSink* sink) { sink_ = sink; }
  void set_generation(uint64_t generation);
  // A hold lapses after a few catch-up times.
  void hold_compaction(bool held) { seal_files_.hold_compaction(held); }

  bool paused() const { return paused_; }
  bool is_diverted() const { return sink_ != nullptr; }
  SealFiles& seal_files() { return seal_files_; }
  const Wants& wants() const { return wants_; }
  // Whether no span is on its way into the store.
  bool at_rest() const { return offers_ == 0; }
  // Where the nearest missing span begins that packets have lately come for, or that those on the
  // disk may yet give.
  std::optional<Position> filling_after() const;
  const SolverStats& stats() const { return stats_; }
  const MissingShards& missing_shards() const { return missing_shards_; }
  // Running totals: of the wanted sealed packets, and of the spans that the store has taken.
  uint64_t taken_bytes() const { return taken_bytes_; }
  uint64_t installed_bytes() const { return installed_bytes_; }
  // How many of the plant's files have taken the place of applied live spans.
  uint64_t adopted_seals() const { return adopted_seals_; }

 private:
  struct Worker;
  using SealedPacket = std::pair<PacketLabel, std::string_view>;
  struct Kept {
    KeptFile file;
    enum class State : uint8_t { fresh, offering, diverted, done } state = State::fresh;
    bool may_have_failed_a_sync = false;
    bool found_no_room = false;  // among the held spans, when it was last offered
    Duration retry_at{};
  };

  void start_solver();
  void run(absl::AnyInvocable<void(Solver&)> work, Task done = {});
  void note_kept(const KeptFiles::Files& files);
  void offer_kept();
  void divert_kept(Kept& kept);
  void offered(const KeptFile& file, const Result<Verdict>& verdict);
  void offer_live(const Term& piece, std::string_view bytes, SharedBytes whole,
                  Callback<Status> done);
  void solve(std::vector<SealedPacket> packets, SharedBytes buffer, uint64_t tags,
             Callback<Status> done);
  void update_wants(const Manifest* newest);
  bool has_lasting_gap(const Manifest& newest) const;
  void decide_sealing(const Manifest* newest);
  void follow_window(const Manifest* newest);
  void tidy(const Manifest* newest);
  std::vector<Position> free_disk_for_gaps(const Manifest* newest);

  Environment environment_;
  OfficeStore& store_;
  Options options_;
  Listener listener_;
  Lane lane_;
  SealFiles seal_files_;
  LiveAssembler live_;
  std::shared_ptr<Worker> worker_;
  std::map<Position, Kept> kept_;  // the solver's, as of its last answer
  std::vector<SolvedShard> solved_;
  SolverStats stats_;
  MissingShards missing_shards_;
  Wants wants_;
  bool paused_ = false;
  SpanSink* sink_ = nullptr;
  bool may_have_fresh_files_ = false;  // among hundreds of kept ones, which a tick then skips
  bool solving_more_ = false;
  bool tidying_ = false;
  uint64_t offers_ = 0;
  uint64_t file_offers_ = 0;
  uint64_t live_offered_bytes_ = 0;
  std::map<Range, Duration> filled_at_;  // when a packet last came for a span that the store wants
  // The sizes of the missing spans whose shards have met a full disk since the last tidying.
  std::map<Range, uint64_t> short_of_disk_;
  Position sealed_;
  std::optional<Duration> seal_due_since_;
  Position own_seals_through_;
  Duration tidied_at_{};
  // No packet that is still to come has a term up to here.
  Position window_after_;
  Position next_window_after_;
  std::optional<Duration> window_moves_at_;
  uint64_t taken_bytes_ = 0;
  uint64_t installed_bytes_ = 0;
  uint64_t adopted_seals_ = 0;
  Lifetime lifetime_;
};

}  // namespace weir
