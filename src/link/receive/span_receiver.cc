#include "link/receive/span_receiver.h"

#include <algorithm>

namespace weir {
namespace {

constexpr uint64_t kLiveOfferedBytesMax = 128 << 20;
// Their syncs should overlap.
constexpr uint64_t kFileOffersMax = 4;
// One shard may set off gigabytes of solving. Finished spans and new packets get a turn after this.
constexpr uint64_t kSolveStepBytes = 4 << 20;
constexpr Duration kFillingFor = 2s;
constexpr Duration kLastingGap = 1s;
constexpr Duration kTidyEvery = 1s;
constexpr Duration kOfferAgainAfter = 2s;
// The plant spreads a new seal's shards over about 41 s. Meanwhile its live spans stay in memory.
constexpr Duration kSealWaitMax = 2min;
constexpr Duration kSealSilenceMin = 1s;
constexpr Duration kSealSilenceMax = 15s;
constexpr uint64_t kUnsealedBytesMax = 128 << 20;
constexpr int kCompactionHeldCatchUpsMax = 3;

}  // namespace

bool may_pass(const Status& error) {
  return !absl::IsDataLoss(error) && !absl::IsInvalidArgument(error) &&
         !absl::IsFailedPrecondition(error) && !absl::IsNotFound(error);
}

PacketRun PacketRun::of(const std::vector<Packet>& packets) {
  PacketRun run;
  std::string bytes;
  for (const Packet& packet : packets) {
    run.labels.push_back(packet.label);
    bytes += *packet.bytes;
  }
  run.buffer = share(std::move(bytes));
  run.bytes = *run.buffer;
  return run;
}

void PacketRun::for_each(
    absl::FunctionRef<void(const PacketLabel&, std::string_view)> visit) const {
  ByteReader in(bytes);
  for (const PacketLabel& label : labels) {
    const std::string_view own = in.raw(label.size_bytes());
    if (!in.ok() || !label.well_formed()) return;
    visit(label, own);
  }
}

Callback<Status> JointOutcome::part_of(const std::shared_ptr<JointOutcome>& outcome) {
  ++outcome->parts_;
  return [outcome](const Status& kept) { outcome->settle(kept); };
}

void JointOutcome::settle(const Status& kept) {
  if (!kept.ok()) kept_ = no_space("{}", message_of(kept));
  if (--parts_ == 0) done_(kept_);
}

// Used on the lane alone.
struct SpanReceiver::Worker {
  struct News {
    SolverStats stats;
    bool has_work = false;
    std::vector<SolvedShard> learnt;
    std::optional<KeptFiles::Files> kept;  // if they have changed
  };

  Status start() {
    WEIR_TRY(fs.make_folder(options.folder));
    const std::string own = std::to_string(options.generation);
    WEIR_ASSIGN(const std::vector<std::string> names, fs.list(options.folder));
    for (const std::string& name : names) {
      if (name != own) WEIR_TRY(fs.remove(options.folder + "/" + name));
    }
    auto started =
        std::make_unique<Solver>(fs, options.folder + "/" + own, options.spool_bytes_max);
    WEIR_TRY(started->recover());
    solver = std::move(started);
    return ok();
  }

  // A disk that fails here fails the store too, which raises the alarm.
  News run(absl::AnyInvocable<void(Solver&)>& work) {
    if (!solver && !start().ok()) return {};
    if (work) work(*solver);
    solver->solve(kSolveStepBytes);
    News news{solver->stats(), solver->has_work(), solver->take_learnt()};
    if (std::exchange(told_version, solver->kept().version()) != solver->kept().version()) {
      news.kept = solver->kept().files();
    }
    return news;
  }

  FileSystem& fs;
  Options options;
  std::unique_ptr<Solver> solver;
  uint64_t told_version = 0;
};

SpanReceiver::SpanReceiver(Environment environment, OfficeStore& store, Options options,
                           Listener listener)
    : environment_(environment),
      store_(store),
      options_(std::move(options)),
      listener_(std::move(listener)),
      lane_("solve-" + store.source(), Priority::bulk),
      seal_files_(store, [this](SpanPtr span, const std::string& path) {
        run([span = std::move(span), path](Solver& solver) {
          solver.adopt(
              {range_of(span->header()), span->fingerprint(), false, path, span->size_bytes()});
        });
      }) {
  store_.hold_sealing(true);
  start_solver();
}

void SpanReceiver::start_solver() {
  worker_ = std::make_shared<Worker>(Worker{environment_.fs, options_});
  kept_.clear();
  wants_.kept = {};
  missing_shards_ = {};
  own_seals_through_ = {};
  window_after_ = next_window_after_ = {};
  run({});
}

void SpanReceiver::set_generation(uint64_t generation) {
  if (std::exchange(options_.generation, generation) != generation) start_solver();
}

void SpanReceiver::run(absl::AnyInvocable<void(Solver&)> work, Task done) {
  environment_.runtime.offload(
      lane_, [worker = worker_, work = std::move(work)]() mutable { return worker->run(work); },
      lifetime_.guard([this, generation = options_.generation,
                       done = std::move(done)](const Worker::News& news) mutable {
        if (done) done();
        if (generation != options_.generation) return;
        stats_ = news.stats;
        solved_.insert(solved_.end(), news.learnt.begin(), news.learnt.end());
        if (news.kept) note_kept(*news.kept);
        if (news.has_work && !std::exchange(solving_more_, true)) {
          run({}, [this] { solving_more_ = false; });
        }
      }));
}

void SpanReceiver::take(PacketRun packets, Callback<Status> done) {
  if (paused_) return done(ok());
  const auto outcome = std::make_shared<JointOutcome>(std::move(done));
  std::vector<SealedPacket> sealed;
  packets.for_each([&](const PacketLabel& label, std::string_view bytes) {
    if (label.kind() == SpanKind::live) {
      return offer_live(label.terms.front(), bytes, nullptr, JointOutcome::part_of(outcome));
    }
    bool wanted = wants_.wants(label);
    for (const Term& term : label.terms) {
      if (!seal_files_.wants(term.span.range)) continue;
      wanted = true;
      filled_at_[term.span.range] = environment_.runtime.now();
    }
    if (!wanted) return;
    taken_bytes_ += bytes.size();
    missing_shards_.note(label, [&](Range range) { return store_.wants(range, SpanKind::sealed); });
    sealed.emplace_back(label, bytes);
  });
  if (!sealed.empty()) {
    solve(std::move(sealed), std::move(packets.buffer), packets.tags,
          JointOutcome::part_of(outcome));
  }
  outcome->settle(ok());
}

void SpanReceiver::solve(std::vector<SealedPacket> packets, SharedBytes buffer, uint64_t tags,
                         Callback<Status> done) {
  struct Outcome {
    Status kept = io_error("its spool folder cannot be opened");  // unless the work runs
    std::vector<Term> met_a_full_disk;
  };
  const auto outcome = std::make_shared<Outcome>();
  run(
      [outcome, tags, packets = std::move(packets), buffer = std::move(buffer)](Solver& solver) {
        outcome->kept = ok();
        for (const auto& [label, bytes] : packets) {
          const Status added = solver.add(label, bytes, tags);
          outcome->kept.Update(added);
          if (!absl::IsResourceExhausted(added)) continue;
          std::ranges::copy(label.terms, std::back_inserter(outcome->met_a_full_disk));
        }
      },
      [this, outcome, done = std::move(done)]() mutable {
        // There is room again, so no finished span need give way.
        if (outcome->kept.ok()) short_of_disk_.clear();
        for (const Term& term : outcome->met_a_full_disk) {
          if (!store_.wants(term.span.range, SpanKind::sealed)) continue;
          short_of_disk_[term.span.range] = term.span.size_bytes;
        }
        done(outcome->kept);
      });
}

void SpanReceiver::read_solved(std::vector<PacketLabel> packets,
                               absl::AnyInvocable<void(PacketRun)> use) {
  environment_.runtime.on_lane(
      lane_, [worker = worker_, packets = std::move(packets), use = std::move(use)]() mutable {
        std::string bytes;
        if (!packets.empty()) bytes.reserve(packets.size() * packets.front().size_bytes());
        std::erase_if(packets, [&](const PacketLabel& packet) {
          return !worker->solver || !worker->solver->append_shard(packet.terms.front(), bytes);
        });
        const SharedBytes buffer = share(std::move(bytes));
        use({std::move(packets), buffer, *buffer});
      });
}

void SpanReceiver::take_live(const std::vector<Packet>& packets) {
  for (const auto& [label, bytes, digests] : packets) {
    if (paused_ || !label.well_formed() || bytes->size() != label.size_bytes() ||
        label.kind() != SpanKind::live || live_offered_bytes_ > kLiveOfferedBytesMax) {
      continue;
    }
    offer_live(label.terms.front(), *bytes, label.is_whole_span() ? bytes : nullptr, nullptr);
  }
}

// `whole` saves a copy, if the piece is all of its span. `done` may be null.
void SpanReceiver::offer_live(const Term& piece, std::string_view bytes, SharedBytes whole,
                              Callback<Status> done) {
  const SpanLabel& span = piece.span;
  const bool is_wanted = sink_ != nullptr ? span.range.last > store_.applied().position
                                          : store_.wants(span.range, SpanKind::live);
  if (is_wanted && !whole) whole = live_.add(piece, bytes);
  if (is_wanted && whole && sink_ != nullptr)
    return sink_->keep_live(std::move(whole), std::move(done));
  if (!done) done = [](const Status& /*kept*/) {};
  if (!is_wanted || !whole) return done(ok());
  ++offers_;
  live_offered_bytes_ += span.size_bytes;
  store_.offer(
      std::move(whole),
      lifetime_.guard([this, span, done = std::move(done)](const Result<Verdict>& verdict) mutable {
        --offers_;
        live_offered_bytes_ -= span.size_bytes;
        if (verdict.ok() && (*verdict == Verdict::apply || *verdict == Verdict::hold)) {
          installed_bytes_ += span.size_bytes;
        }
        listener_(span.range, verdict);
        done(may_pass(verdict.status()) ? verdict.status() : ok());
      }));
}

void SpanReceiver::note_kept(const KeptFiles::Files& files) {
  std::erase_if(kept_, [&](const auto& entry) {
    const auto file = files.find(entry.first);
    return file == files.end() || file->second.path != entry.second.file.path;
  });
  wants_.kept = {};
  for (const auto& [last, file] : files) {
    wants_.kept.append(file.range);
    kept_.try_emplace(
        last, Kept{file, file.from_plant ? Kept::State::fresh : Kept::State::done, file.recovered});
  }
  offer_kept();
}

void SpanReceiver::offer_kept() {
  const auto is_done = [](const auto& kept) { return kept.second.state == Kept::State::done; };
  may_have_fresh_files_ = !std::ranges::all_of(kept_, is_done);
  for (auto& [last, kept] : kept_) {
    if (paused_ || file_offers_ >= kFileOffersMax) return;
    if (kept.state == Kept::State::diverted && sink_ == nullptr) kept.state = Kept::State::fresh;
    const bool waits =
        kept.state != Kept::State::fresh || environment_.runtime.now() < kept.retry_at;
    // Those further on would find none either, and each offer reads the whole file.
    if (waits && kept.found_no_room && sink_ == nullptr) return;
    if (waits) continue;
    kept.found_no_room &= store_.wants(kept.file.range, SpanKind::sealed);
    if (!seal_files_.wants(kept.file.range)) {
      kept.state = Kept::State::done;
      continue;
    }
    if (sink_ != nullptr) {
      divert_kept(kept);
      continue;
    }
    kept.state = Kept::State::offering;
    ++offers_;
    ++file_offers_;
    const bool adopts = !store_.wants(kept.file.range, SpanKind::sealed);
    seal_files_.offer(kept.file.path, kept.file.range,
                      kept.may_have_failed_a_sync ? SealFiles::By::copy : SealFiles::By::link,
                      [this, adopts, file = kept.file](const Result<Verdict>& verdict) {
                        adopted_seals_ +=
                            adopts && verdict.ok() && *verdict == Verdict::apply ? 1 : 0;
                        offered(file, verdict);
                      });
  }
}

void SpanReceiver::divert_kept(Kept& kept) {
  kept.state = Kept::State::diverted;
  ++offers_;
  sink_->keep_file(
      kept.file.path, lifetime_.guard([this, last = kept.file.range.last](const Status& status) {
        --offers_;
        const auto found = kept_.find(last);
        if (status.ok() || found == kept_.end() || found->second.state != Kept::State::diverted)
          return;
        found->second.state = Kept::State::fresh;
        found->second.retry_at = environment_.runtime.now() + kOfferAgainAfter;
      }));
}

void SpanReceiver::offered(const KeptFile& file, const Result<Verdict>& verdict) {
  --offers_;
  --file_offers_;
  const Status& error = verdict.status();
  const bool settled = verdict.ok() ? *verdict != Verdict::discard : !may_pass(error);
  if (const auto kept = kept_.find(file.range.last); kept != kept_.end()) {
    kept->second.state = settled ? Kept::State::done : Kept::State::fresh;
    kept->second.may_have_failed_a_sync |= !error.ok();
    kept->second.found_no_room =
        verdict.ok() && !settled && store_.wants(file.range, SpanKind::sealed);
    kept->second.retry_at = environment_.runtime.now() + kOfferAgainAfter;
    if (settled && verdict.ok() && *verdict != Verdict::fork) installed_bytes_ += file.size_bytes;
  }
  if (!error.ok()) own_seals_through_ = std::max(own_seals_through_, file.range.last);
  listener_(file.range, verdict);
  offer_kept();
}

void SpanReceiver::tick(const Manifest* newest) {
  if (newest != nullptr) {
    seal_files_.limit_compaction_delay(kCompactionHeldCatchUpsMax * newest->budget.catch_up);
  }
  follow_window(newest);
  update_wants(newest);
  decide_sealing(newest);
  if (may_have_fresh_files_) offer_kept();
  const Duration now = environment_.runtime.now();
  if (now - tidied_at_ >= kTidyEvery && !tidying_) tidy(newest);
}

void SpanReceiver::update_wants(const Manifest* newest) {
  wants_ = {.kept = std::move(wants_.kept)};
  const Holdings holdings = store_.holdings();
  // While an earlier lineage is incomplete, the holdings count in that one's positions.
  if (holdings.era != holdings.breaks) return;
  const Position sealed = store_.sealed().position;
  Position sound_after;
  std::vector<Range> damage = store_.shared_damage();
  std::ranges::copy(holdings.damaged, std::back_inserter(damage));
  std::ranges::sort(damage);
  for (const Range& damaged : damage) {
    wants_.stored.append({sound_after, std::min(damaged.after, sealed)});
    sound_after = std::max(sound_after, damaged.last);
    wants_.solving |= damaged.last > window_after_;
  }
  wants_.stored.append({sound_after, sealed});
  for (const Range& run : holdings.held_files) wants_.stored.append(run);
  wants_.solving |= newest == nullptr || has_lasting_gap(*newest);
}

// A span on its way into the store, or one that its echo will bring, is no reason to solve.
bool SpanReceiver::has_lasting_gap(const Manifest& newest) const {
  const std::vector<Gap> gaps = store_.gaps(newest.head);
  if (gaps.empty() || gaps.back().last.position <= window_after_) return false;
  return newest.log_time - store_.applied().log_time >= kLastingGap;
}

// The store merges a seal by itself once the plant's file has stopped coming, or has failed.
void SpanReceiver::decide_sealing(const Manifest* newest) {
  const Duration now = environment_.runtime.now();
  const bool moved_on =
      std::exchange(sealed_, store_.sealed().position) != store_.sealed().position;
  if (moved_on || !seal_files_.seal_is_due()) seal_due_since_.reset();
  if (seal_files_.seal_is_due() && !seal_due_since_) seal_due_since_ = now;
  bool gives_up = sealed_ < own_seals_through_ && seal_due_since_;
  if (seal_due_since_) {
    const Duration silence_max = std::clamp<Duration>(
        newest != nullptr ? newest->budget.catch_up / 16 : 0s, kSealSilenceMin, kSealSilenceMax);
    const auto filled = filled_at_.lower_bound({sealed_, sealed_});
    const Duration heard_at = std::max(
        *seal_due_since_,
        filled != filled_at_.end() && filled->first.after == sealed_ ? filled->second : Duration{});
    gives_up |= now - heard_at > silence_max || now - *seal_due_since_ > kSealWaitMax ||
                store_.stats().live_bytes > kUnsealedBytesMax;
    if (gives_up) own_seals_through_ = std::max(own_seals_through_, sealed_ + 1);
  }
  store_.hold_sealing(!gives_up);
  std::erase_if(filled_at_, [&](const auto& span) { return now - span.second > kSealSilenceMax; });
}

std::optional<Position> SpanReceiver::filling_after() const {
  std::optional<Position> nearest = stats_.unsolved_after;
  const auto is_nearer = [&](Range range) { return !nearest || range.after < *nearest; };
  const Position applied = store_.applied().position;
  const Duration now = environment_.runtime.now();
  for (const auto& [range, at] : filled_at_) {
    if (!is_nearer(range)) break;
    if (range.last > applied && now - at < kFillingFor) nearest = range.after;
  }
  for (auto next = kept_.upper_bound(applied); next != kept_.end(); ++next) {
    const Kept& kept = next->second;
    if (!is_nearer(kept.file.range)) break;
    if (kept.state == Kept::State::offering) nearest = kept.file.range.after;
  }
  return nearest;
}

}  // namespace weir
