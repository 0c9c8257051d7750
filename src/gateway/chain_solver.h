// Runs one chain's solver, so that no sealed byte touches the loop. One lane checks and writes the
// packets as they come, and is never held up by solving. It hands the solver's jobs to a second
// lane, and to a few of the node's crew if they are free.
#pragma once

#include <deque>

#include "base/environment.h"
#include "gateway/upload.h"
#include "link/receive/leftovers.h"
#include "link/receive/shelf.h"
#include "link/receive/solver_stats.h"
#include "store/common/runs.h"

namespace weir::gateway {

// Which sealed spans are worth solving.
struct Demand {
  Runs stored;              // every office has these as sealed files
  std::vector<Range> gaps;  // some office lacks these rows
  Position window_after;    // the plant repeats nothing up to here
  // Spans beyond this are wanted even if they are stored, since they cancel out of later packets.
  Position fills_after;
  Position wanted_through{UINT64_MAX};  // the cache has no room for any beyond

  bool lacks(const SpanId& span) const {
    return span.range.last <= wanted_through && !stored.covers(span.range);
  }
  bool needs(const SpanId& span) const {
    return span.range.last <= wanted_through && (span.range.last > fills_after || lacks(span));
  }
};
using DemandPtr = std::shared_ptr<const Demand>;

// How many threads a node should have for solving on the real machine.
size_t solver_threads_here();

class SolverCrew;

class ChainSolver {
 public:
  struct Options {
    std::string folder;
    uint64_t bytes_max = 0;
    std::shared_ptr<SolverCrew> crew;  // may be null
  };
  struct Stats {
    SolverStats solver;
    uint64_t taken_bytes = 0;  // running total of the wanted packets
    std::optional<uint64_t> missing_bytes;
    // Where the nearest span begins that an office lacks, and that packets have lately come for.
    std::optional<Position> filling_after;
    std::vector<SpanId>
        lacking;  // as WindowSolver::lacking, less those that have been finished since
  };

  // `changed` runs after each piece of work, which may have changed the shelf.
  ChainSolver(Environment environment, const std::string& source, Options options,
              std::shared_ptr<FolderShelf> shelf, std::function<void()> changed);

  // Takes the file's sealed packets. Once `done` runs, a restart would lose none of them. An error
  // says why one that is wanted was not kept.
  void take(const UploadPtr& upload, DemandPtr demand, Callback<Status> done);
  // The same for packets that have been verified.
  void take(std::vector<Packet> packets, Callback<Status> done);
  // Moves an office's copy of a span to the shelf, if it is sound.
  void adopt(const SpanId& span, std::string path, Callback<Status> done);
  // Gives `send` all that is unfinished, a few packets at a time, until it fails. It keeps them
  // too.
  using Send = std::function<void(std::vector<Packet>, Callback<Status>)>;
  void send_leftovers(Send send, Callback<Status> done) {
    send_more(std::make_shared<std::optional<Leftovers>>(), std::move(send), std::move(done));
  }
  void unshelve(const SpanId& span);
  // Once a second. If it `saves`, what it has written is synced in the background.
  void tidy(DemandPtr demand, bool saves = false);

  const Stats& stats() const { return stats_; }

 private:
  struct Worker;
  struct News;

  void take_now(const UploadPtr& upload, DemandPtr demand, Callback<Status> done);
  void hear(News news);
  void run(absl::AnyInvocable<Status(Worker&)> work, Callback<Status> done);
  void send_more(const std::shared_ptr<std::optional<Leftovers>>& rest, Send send,
                 Callback<Status> done);

  Runtime& runtime_;
  std::shared_ptr<const FolderShelf> shelf_;
  std::shared_ptr<Worker> worker_;  // used on the lane alone
  std::function<void()> changed_;
  Stats stats_;
  // Patient files go to the lane one at a time, so that a diode waits for one of them at most.
  std::deque<Task> pile_;
  bool tidying_ = false;
};

}  // namespace weir::gateway
