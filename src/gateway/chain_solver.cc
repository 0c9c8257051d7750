#include "gateway/chain_solver.h"

#include <algorithm>
#include <thread>

#include "gateway/solver_crew.h"
#include "link/receive/unnamed_spans.h"
#include "link/receive/window_solver.h"

namespace weir::gateway {
namespace {

// Of one job, unless a single column takes more.
constexpr uint64_t kJobBytes = 4 << 20;
// The office's port waits while a backlog's last mixes are solved. More only fault in memory.
constexpr size_t kHelpersMax = 7;
// An upload that has waited so long is near to costing its diode files.
constexpr Duration kHurryAfter = 500ms;
constexpr uint64_t kSentBytesMax = 4 << 20;

}  // namespace

size_t solver_threads_here() { return std::clamp(std::thread::hardware_concurrency(), 1U, 16U); }

struct ChainSolver::News {
  Stats stats;
  std::optional<std::vector<SpanId>> lacking;
};

struct ChainSolver::Worker : std::enable_shared_from_this<Worker> {
  using Hand = SolverCrew::Hand;

  Worker(Environment environment, const std::string& source, Options settings,
         std::shared_ptr<FolderShelf> spans, std::function<void(News)> listener)
      : runtime(environment.runtime),
        fs(environment.fs),
        lane("intake-" + source),
        own_hand(std::make_unique<Hand>(Hand{{"solve-" + source, Priority::bulk}})),
        options(std::move(settings)),
        shelf(std::move(spans)),
        tell(std::move(listener)) {}

  Status start() {
    if (solver) return ok();
    WEIR_TRY(shelf->recover());
    auto started = std::make_unique<WindowSolver>(fs, *shelf, options.folder, options.bytes_max);
    WEIR_TRY(started->recover());
    solver = std::move(started);
    return ok();
  }

  News news() {
    const SolverStats stats = solver ? solver->stats() : SolverStats{};
    return {{stats, taken_bytes, missing_bytes(stats), nearer(filling, filled)},
            std::exchange(lacking, std::nullopt)};
  }

  void hand_out_jobs() {
    while (solver) {
      const bool is_own = own_hand != nullptr;
      if (!is_own && (!options.crew || helpers == kHelpersMax)) return;
      std::unique_ptr<Hand> hand = is_own ? std::move(own_hand) : options.crew->borrow();
      if (!hand) return;
      std::optional<WindowSolver::Job> job = solver->next_job(kJobBytes);
      if (!job) return take_back(std::move(hand), is_own);
      helpers += is_own ? 0 : 1;
      const Lane its_lane = hand->lane;
      runtime.on_lane(its_lane, [self = shared_from_this(), hand = std::move(hand), is_own,
                                 job = *std::move(job)]() mutable {
        job.run(hand->memory);
        // Another chain need not wait for this one's lane.
        if (!is_own) self->options.crew->give_back(std::move(hand));
        self->runtime.on_lane(
            self->lane, [self, own = std::move(hand), finish = std::move(job.finish)]() mutable {
              own ? void(self->own_hand = std::move(own)) : void(--self->helpers);
              finish();
              self->hand_out_jobs();
              self->runtime.post(
                  [self, news = self->news()]() mutable { self->tell(std::move(news)); });
            });
      });
    }
  }

  void save_more() {
    std::optional<WindowSolver::Job> job = solver->next_saving_job();
    if (!job) return;
    runtime.on_lane({lane.name + "-sync", Priority::bulk}, [self = shared_from_this(),
                                                            job = *std::move(job)]() mutable {
      SolverMemory none;
      job.run(none);
      self->runtime.on_lane(self->lane, [self, finish = std::move(job.finish)]() mutable {
        finish();
        self->save_more();
      });
    });
  }

  void take_back(std::unique_ptr<Hand> hand, bool is_own) {
    is_own ? void(own_hand = std::move(hand)) : options.crew->give_back(std::move(hand));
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

  Status add(const PacketLabel& label, std::string_view bytes, const Demand& demand) {
    taken_bytes += bytes.size();
    for (const SpanId& span : spans_in(label)) {
      older.name(span);
      if (demand.lacks(span) && !shelf->has(span)) filling = nearer(filling, span.range.after);
    }
    return solver->add(label, bytes);
  }

  Status take(const Upload& upload, const Demand& demand, Unpacked& faults) {
    const auto needed = [&](const SpanId& span) { return demand.needs(span); };
    for (const SpanProof& proof : upload.head.proofs) {
      if (proof.span.kind == SpanKind::sealed) solver->expect({proof.span, proof.digest});
    }
    note_gaps(demand);
    solver->set_in_a_hurry(!upload.patient() && runtime.now() - upload.offered_at > kHurryAfter);
    Status kept;
    faults = upload.unpack(
        [&](const PacketLabel& label) {
          return label.kind() == SpanKind::sealed && solver->wants(label, needed);
        },
        [&](const PacketLabel& label, std::string_view bytes) {
          kept.Update(add(label, bytes, demand));
        });
    // An import's answer waits for the spans that are on the shelf by then.
    if (upload.is_export()) solver->finish_complete_spans();
    return kept;
  }

  void tidy(const Demand& demand) {
    solver->tidy([&](const SpanId& span) { return demand.needs(span); }, demand.window_after);
    filled = std::exchange(filling, std::nullopt);
    lacking = solver->lacking();
    if (!solver->has_work()) exhausted_through = demand.window_after;
    if (own_hand && !solver->has_work()) own_hand->memory = {};
    if (solver->stats().unsolved_bytes == 0) return;
    for (const SpanId& span : *lacking) {
      if (demand.lacks(span) && span.range.last > exhausted_through)
        filled = nearer(filled, span.range.after);
    }
  }

  Runtime& runtime;
  FileSystem& fs;
  const Lane lane;
  std::unique_ptr<Hand> own_hand;  // null while it has a job
  size_t helpers = 0;              // that have a job of this chain
  const Options options;
  const std::shared_ptr<FolderShelf> shelf;
  const std::function<void(News)> tell;  // on the loop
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
      shelf_(shelf),
      worker_(std::make_shared<Worker>(environment, source, std::move(options), std::move(shelf),
                                       [this](News news) { hear(std::move(news)); })),
      changed_(std::move(changed)) {}

void ChainSolver::hear(News news) {
  news.stats.lacking = news.lacking ? *std::move(news.lacking) : std::move(stats_.lacking);
  stats_ = std::move(news.stats);
  std::erase_if(stats_.lacking, [&](const SpanId& span) { return shelf_->has(span); });
  changed_();
}

void ChainSolver::run(absl::AnyInvocable<Status(Worker&)> work, Callback<Status> done) {
  runtime_.on_lane(worker_->lane, [this, worker = worker_, work = std::move(work),
                                   done = std::move(done)]() mutable {
    Status outcome = worker->start();
    if (outcome.ok()) outcome = work(*worker);
    // The diode gets its answer first.
    worker->runtime.dispatch(
        [this, outcome, news = worker->news(), done = std::move(done)]() mutable {
          hear(std::move(news));
          done(outcome);
        });
    worker->hand_out_jobs();
  });
}

void ChainSolver::take(const UploadPtr& upload, DemandPtr demand, Callback<Status> done) {
  if (!upload->patient()) return take_now(upload, std::move(demand), std::move(done));
  pile_.emplace_back([this, upload, demand = std::move(demand), done = std::move(done)]() mutable {
    take_now(upload, std::move(demand), [this, done = std::move(done)](const Status& kept) mutable {
      pile_.pop_front();
      if (!pile_.empty()) pile_.front()();
      done(kept);
    });
  });
  if (pile_.size() == 1) pile_.front()();
}

void ChainSolver::take_now(const UploadPtr& upload, DemandPtr demand, Callback<Status> done) {
  const auto faults = std::make_shared<Unpacked>();
  run([upload, faults, demand = std::move(demand)](
          Worker& worker) { return worker.take(*upload, *demand, *faults); },
      [upload, faults, done = std::move(done)](const Status& kept) mutable {
        upload->note_faults(*faults);
        done(kept);
      });
}

void ChainSolver::take(std::vector<Packet> packets, Callback<Status> done) {
  run(
      [packets = std::move(packets)](Worker& worker) {
        Status kept;
        for (const Packet& one : packets) kept.Update(worker.add(one.label, *one.bytes, {}));
        return kept;
      },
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
  runtime_.offload(
      worker_->lane, [worker = worker_, span] { worker->shelf->remove(span); }, changed_);
}

void ChainSolver::tidy(DemandPtr demand, bool saves) {
  if (std::exchange(tidying_, true)) return;
  run(
      [demand = std::move(demand), saves](Worker& worker) {
        worker.note_gaps(*demand);
        worker.tidy(*demand);
        if (saves) worker.solver->begin_saving();
        worker.save_more();
        return ok();
      },
      [this](const Status&) { tidying_ = false; });
}

}  // namespace weir::gateway
