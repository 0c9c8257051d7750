#include "gateway/chain_solver.h"

#include <algorithm>
#include <thread>

#include "link/receive/unnamed_spans.h"

namespace weir::gateway {
namespace {

// One shard may set off gigabytes of solving. Finished spans and new packets get a turn after this.
constexpr uint64_t kSolveStepBytes = 4 << 20;
constexpr uint64_t kSentBytesMax = 4 << 20;

}  // namespace

size_t solver_threads_here() { return std::clamp(std::thread::hardware_concurrency(), 1U, 8U); }

struct ChainSolver::Worker {
  Status start() {
    if (solver) return ok();
    WEIR_TRY(shelf->recover());
    auto started = std::make_unique<WindowSolver>(fs, *shelf, options.folder, options.bytes_max,
                                                  options.threads);
    WEIR_TRY(started->recover());
    solver = std::move(started);
    return ok();
  }

  void note_gaps(const Demand& demand) {
    std::vector<Range> older_gaps;
    for (const Range& gap : demand.gaps) {
      if (gap.after < demand.window_after)
        older_gaps.push_back({gap.after, std::min(gap.last, demand.window_after)});
    }
    older.set_gaps(std::move(older_gaps));
  }

  // The solver knows what it lacks of the window, but nothing of a resend's later blocks.
  std::optional<uint64_t> missing_bytes(const SolverStats& stats) const {
    const uint64_t older_bytes = older.bytes();
    if (!stats.missing_bytes && older_bytes == 0) return std::nullopt;
    return stats.missing_bytes.value_or(0) + older_bytes;
  }

  Status add(const std::vector<Packet>& packets, const Demand& demand) {
    Status kept;
    for (const Packet& packet : packets) {
      taken_bytes += packet.bytes->size();
      for (const SpanId& span : spans_in(packet.label)) {
        older.name(span);
        if (demand.lacks(span) && !shelf->has(span)) filling = nearer(filling, span.range.after);
      }
      kept.Update(solver->add(packet.label, *packet.bytes));
    }
    return kept;
  }

  void tidy(const Demand& demand) {
    solver->tidy([&](const SpanId& span) { return demand.needs(span); }, demand.window_after);
    filled = std::exchange(filling, std::nullopt);
    lacking = solver->lacking();
    if (!solver->has_work()) exhausted_through = demand.window_after;
    if (solver->stats().unsolved_bytes == 0) return;
    for (const SpanId& span : *lacking) {
      if (demand.lacks(span) && span.range.last > exhausted_through)
        filled = nearer(filled, span.range.after);
    }
  }

  FileSystem& fs;
  Options options;
  std::shared_ptr<FolderShelf> shelf;
  std::unique_ptr<WindowSolver> solver;
  UnnamedSpans older;  // in the gaps that have left the window
  uint64_t taken_bytes = 0;
  // The plant repeats nothing up to here, and the mixes that wait have given all that they can.
  Position exhausted_through;
  std::optional<Position> filling;             // since the last tidying
  std::optional<Position> filled;              // and before it
  std::optional<std::vector<SpanId>> lacking;  // until the loop has been told
};

ChainSolver::ChainSolver(Environment environment, const std::string& source, Options options,
                         std::shared_ptr<FolderShelf> shelf, std::function<void()> changed)
    : runtime_(environment.runtime),
      lane_("solve-" + source, Priority::bulk),
      shelf_(shelf),
      worker_(
          std::make_shared<Worker>(Worker{environment.fs, std::move(options), std::move(shelf)})),
      changed_(std::move(changed)) {}

void ChainSolver::run(absl::AnyInvocable<Status(Worker&)> work, Callback<Status> done) {
  struct News {
    Status outcome;
    Stats stats;
    std::optional<std::vector<SpanId>> lacking;
    bool has_work = false;
  };
  runtime_.offload(
      lane_,
      [worker = worker_, work = std::move(work), is_solving = solving_more_]() mutable {
        News news{worker->start()};
        if (!news.outcome.ok()) return news;
        if (work) news.outcome = work(*worker);
        // In a rush the files that wait are taken together, or the diode would be held up.
        if (!work || !is_solving) worker->solver->solve(kSolveStepBytes);
        const SolverStats stats = worker->solver->stats();
        news.stats = {stats, worker->taken_bytes, worker->missing_bytes(stats),
                      nearer(worker->filling, worker->filled)};
        news.lacking = std::exchange(worker->lacking, std::nullopt);
        news.has_work = worker->solver->has_work();
        return news;
      },
      [this, done = std::move(done)](News news) mutable {
        news.stats.lacking = news.lacking ? *std::move(news.lacking) : std::move(stats_.lacking);
        stats_ = std::move(news.stats);
        std::erase_if(stats_.lacking, [&](const SpanId& span) { return shelf_->has(span); });
        changed_();
        done(news.outcome);
        if (news.has_work && !std::exchange(solving_more_, true)) {
          run({}, [this](const Status&) { solving_more_ = false; });
        }
      });
}

void ChainSolver::take(const UploadPtr& upload, DemandPtr demand, Callback<Status> done) {
  const auto unpacked = std::make_shared<Unpacked>();
  run(
      [upload, unpacked, demand = std::move(demand)](Worker& worker) {
        const auto needed = [&](const SpanId& span) { return demand->needs(span); };
        *unpacked = upload->unpack([&](const PacketLabel& label) {
          return label.kind() == SpanKind::sealed && worker.solver->wants(label, needed);
        });
        worker.note_gaps(*demand);
        return worker.add(std::exchange(unpacked->packets, {}), *demand);
      },
      [upload, unpacked, done = std::move(done)](const Status& kept) mutable {
        upload->note_faults(*unpacked);
        done(kept);
      });
}

void ChainSolver::take(std::vector<Packet> packets, Callback<Status> done) {
  run([packets = std::move(packets)](Worker& worker) { return worker.add(packets, {}); },
      std::move(done));
}

void ChainSolver::adopt(const SpanId& span, std::string path, Callback<Status> done) {
  run(
      [span, path = std::move(path)](Worker& worker) {
        const auto keep = [&]() -> Status {
          WEIR_ASSIGN(const auto file, worker.fs.open(path, OpenMode::read));
          WEIR_ASSIGN(const SpanPtr opened, Span::open(file));
          if (id_of(*opened) != span) return not_found("the office has other bytes of that span");
          return worker.shelf->keep(span, path);
        };
        Status kept = keep();
        kept.ok() ? worker.solver->note_whole(span) : worker.fs.remove(path).IgnoreError();
        return kept;
      },
      std::move(done));
}

void ChainSolver::send_more(const std::shared_ptr<std::optional<Leftovers>>& rest, Send send,
                            Callback<Status> done) {
  const auto packets = std::make_shared<std::vector<Packet>>();
  run(
      [rest, packets](Worker& worker) {
        if (!*rest) rest->emplace(worker.solver->leftovers());
        *packets = (*rest)->next(kSentBytesMax);
        return ok();
      },
      [this, rest, packets, send = std::move(send),
       done = std::move(done)](const Status& read) mutable {
        if (packets->empty()) return done(read);
        send(std::move(*packets),
             [this, rest, send, done = std::move(done)](const Status& sent) mutable {
               sent.ok() ? send_more(rest, std::move(send), std::move(done)) : done(sent);
             });
      });
}

void ChainSolver::unshelve(const SpanId& span) {
  runtime_.offload(lane_, [worker = worker_, span] { worker->shelf->remove(span); }, changed_);
}

void ChainSolver::tidy(DemandPtr demand) {
  if (std::exchange(tidying_, true)) return;
  run(
      [demand = std::move(demand)](Worker& worker) {
        worker.note_gaps(*demand);
        worker.tidy(*demand);
        return ok();
      },
      [this](const Status&) { tidying_ = false; });
}

}  // namespace weir::gateway
