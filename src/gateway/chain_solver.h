// Runs one chain's solver on a lane of its own, so that no sealed byte touches the loop.
#pragma once

#include "base/environment.h"
#include "gateway/upload.h"
#include "link/receive/window_solver.h"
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

// How many threads a solver should use on the real machine.
size_t solver_threads_here();

class ChainSolver {
 public:
  struct Options {
    std::string folder;
    uint64_t bytes_max = 0;
    size_t threads = 1;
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

  // Takes the file's sealed packets. An error says why one that is wanted was not kept.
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
  // Once a second.
  void tidy(DemandPtr demand);

  const Stats& stats() const { return stats_; }

 private:
  struct Worker;

  void run(absl::AnyInvocable<Status(Worker&)> work, Callback<Status> done);
  void send_more(const std::shared_ptr<std::optional<Leftovers>>& rest, Send send,
                 Callback<Status> done);

  Runtime& runtime_;
  Lane lane_;
  std::shared_ptr<const FolderShelf> shelf_;
  std::shared_ptr<Worker> worker_;  // used on the lane alone
  std::function<void()> changed_;
  Stats stats_;
  bool solving_more_ = false;
  bool tidying_ = false;
};

}  // namespace weir::gateway
