// One chain in a gateway: its solver, its cache, and a courier for each office. It judges no
// history. Lives on the loop.
#pragma once

#include <list>

#include "gateway/chain_solver.h"
#include "gateway/courier.h"
#include "gateway/plant_view.h"
#include "gateway/window_fetcher.h"
#include "link/receive/live_assembler.h"

namespace weir::gateway {

struct EngineOptions {
  std::string name;                               // empty inside an office node
  std::string folder;                             // has a folder for each chain
  uint64_t spool_bytes_max = uint64_t{64} << 30;  // for each chain's unfinished spans
  // Delivered spans stay this long, by the plant's log time, and at least while it repeats them.
  Duration keep{};
  uint64_t cache_bytes_max = UINT64_MAX;
  size_t solver_threads = 1;

  // The disk is then the replicas' too, and the office's own copy of the window is near.
  bool is_in_office() const { return name.empty(); }
  std::string_view section() const { return is_in_office() ? "office" : "gateway"; }
};

class Chain {
 public:
  Chain(Environment environment, std::string source, const EngineOptions& options,
        const std::vector<Destination>& offices, std::shared_ptr<SolverCrew> crew);

  // Passes on the file's head, and the live spans that the `chosen` packets complete.
  void take_live(const UploadPtr& upload, PacketFilter chosen, Task done);
  // Call it after that. An error says why a packet that is wanted was not kept.
  void take_sealed(const UploadPtr& upload, Callback<Status> done);
  // The same for packets that an earlier process has verified under `key`.
  void take_verified(std::vector<Packet> packets, const SpanOrigin& origin, KeyId key,
                     Callback<Status> done);
  void note_damaged(const Upload& upload);
  // What another process was solving, and the proofs that it had for that.
  struct Unfinished {
    std::vector<SpanProof> proofs;
    std::vector<Packet> packets;
  };
  void take_unfinished(Unfinished unfinished, Callback<Status> done);
  // Gives `send` this chain's, in parts, until it fails.
  using Send = std::function<void(Unfinished, Callback<Status>)>;
  void send_unfinished(const Send& send, Callback<Status> done);
  // Whether a node that solves this chain could use the packet, as far as this one can tell.
  PacketFilter useful_packets() const;
  // Five times a second.
  void tick();

  // For a while, nothing is solved only to complete the window.
  void note_short_of_room();
  // The window is then not fetched, since that node is given what waits here.
  void set_solved_elsewhere(bool is_so) { is_solved_elsewhere_ = is_so; }
  // No span beyond it is solved.
  void want_through(Position position) { wanted_through_ = position; }

  const std::string& source() const { return source_; }
  Cache& cache() { return cache_; }
  const Cache& cache() const { return cache_; }
  std::list<Courier>& couriers() { return couriers_; }
  const std::list<Courier>& couriers() const { return couriers_; }
  const PlantView& plant() const { return plant_; }
  const ChainSolver::Stats& solving() const { return solver_.stats(); }
  // Spans beyond it may be needed to solve others.
  Position cancels_after() const;
  // Whether some office has lacked rows for a while, and the plant still repeats them.
  bool has_gap() const;
  // Whether a packet has just found no room, or a failing disk.
  bool is_failing() const { return runtime_.now() < failing_until_; }
  // To every office.
  bool is_delivered(const SpanId& span) const;
  // Whether rows have waited here for some seconds, or may have, that an office lacks.
  bool keeps_undelivered_rows() const;
  // Whether a resend has brought it, and it is still on its way.
  bool is_resent(const SpanId& span) const;
  uint64_t resent_bytes() const;
  // Whether an office still lacks a part of what the plant has been asked to send again.
  bool awaits_resend() const;
  // If every office has retired the chain: how old its last data is.
  std::optional<Duration> retired_for() const;
  // Empty if no file has come since the start.
  std::optional<Duration> silent_for() const;
  uint64_t wanted_bytes() const { return live_bytes_ + solving().taken_bytes; }
  uint64_t dropped_bytes() const {
    return cache_.live.dropped_bytes() + solving().solver.dropped_bytes;
  }

 private:
  void open();
  void read_proofs(std::vector<SpanId> spans, Unfinished read, Callback<Unfinished> done);
  bool is_idle() const;
  DemandPtr demand() const;
  bool wants_live(const PacketLabel& label) const;
  std::vector<LiveCache::Entry> assemble(const std::vector<Packet>& packets);
  void note_proof(const SpanProof& proof, const Demand& demand);
  void pass_on(const Upload& upload, const std::vector<Packet>& packets);
  std::string resent_path() const;
  void save_resent();
  void tidy();
  void drop_live_spans();
  void drop_live_spans_in(const SpanId& sealed, std::vector<SpanId> spans);
  void tell_progress(const Courier& courier) const;

  Runtime& runtime_;
  FileSystem& fs_;
  std::string source_;
  const EngineOptions& options_;
  Cache cache_;
  ChainSolver solver_;
  WindowFetcher fetcher_;
  std::list<Courier> couriers_;
  PlantView plant_;
  Range saved_resent_;
  LiveAssembler pieces_;
  std::map<SpanId, SpanProof> live_proofs_;  // of the spans that are not whole yet

  bool is_open_ = false;
  bool is_solved_elsewhere_ = false;
  std::vector<Task> once_open_;
  Duration started_at_;
  std::optional<Duration> heard_at_;
  std::optional<Duration> solved_at_;  // when a file was last given to the solver
  Position solves_after_;              // the plant's head when that began
  Position wanted_through_{UINT64_MAX};
  Duration short_of_room_until_ = Duration::min();
  Duration failing_until_ = Duration::min();
  uint64_t ticks_ = 0;
  uint64_t live_bytes_ = 0;
};

}  // namespace weir::gateway
