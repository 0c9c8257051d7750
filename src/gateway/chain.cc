#include "gateway/chain.h"

#include <algorithm>
#include <ranges>

#include "gateway/cache/saved_record.h"

namespace weir::gateway {
namespace {

constexpr uint64_t kTicksPerSecond = 5;
constexpr uint64_t kLiveLanes = 4;
// Longer than an office takes to confirm a live span.
constexpr Duration kSaveLiveAfter = 2s;
// Beyond a gap, an office may have a live span only in memory. By then its sealed one has come.
constexpr Duration kKeepHeldLiveFor = 2min;
// An office that is restored must learn how far a history went that has since ended.
constexpr Duration kSaveHeadsAfter = 10s;
constexpr Duration kShortOfRoomFor = 10min;
constexpr Duration kSolvingLapsesAfter = 10s;
constexpr std::string_view kResentMagic = "WEIRGRES";
constexpr size_t kLiveProofsMax = 4096;
// Five minutes' worth. More gather only while sealed spans find no room, or are lost.
constexpr size_t kUnsealedSpansMax = 4096;

Cache open_cache(Environment environment, const std::string& folder, const std::string& source,
                 SealedCache::Hooks hooks) {
  const Lane lane("cache-" + source);
  return {{environment, folder, lane, std::move(hooks)},
          {environment, folder + "/live", lane},
          {environment, folder + "/heads", lane}};
}

// The file's own, or those that stand for its signed packets.
std::vector<SpanProof> proofs_in(const Upload& upload, SpanKind kind) {
  const FileHead& head = upload.head;
  std::vector<SpanProof> proofs;
  std::ranges::copy_if(head.proofs, std::back_inserter(proofs),
                       [&](const SpanProof& proof) { return proof.span.kind == kind; });
  if (upload.has_proofs()) return proofs;
  for (const PacketLabel& label : head.manifest.packets) {
    if (label.kind() != kind) continue;
    for (const SpanId& span : spans_in(label)) {
      proofs.push_back(SpanProof::by_packets(span, origin_of(head.manifest), head.key_id));
    }
  }
  return proofs;
}

}  // namespace

Chain::Chain(Environment environment, std::string source, const EngineOptions& options,
             const std::vector<Destination>& offices, std::shared_ptr<SolverCrew> crew)
    : runtime_(environment.runtime),
      fs_(environment.fs),
      source_(std::move(source)),
      options_(options),
      cache_(open_cache(environment, options.folder + "/" + source_, source_,
                        {.ready =
                             [this](const SpanId& span) {
                               if (!is_open_) return;
                               for (Courier& courier : couriers_) courier.hurry(span);
                             },
                         .unshelve = [this](const SpanId& span) { solver_.unshelve(span); }})),
      solver_(
          environment, source_,
          {options.folder + "/" + source_ + "/solver", options.spool_bytes_max, std::move(crew)},
          cache_.sealed.shelf(), [this] { cache_.sealed.look(); }),
      fetcher_(environment, source_, options.folder + "/" + source_ + "/fetched", solver_),
      started_at_(runtime_.now()),
      ticks_(checksum(source_) % kTicksPerSecond) {
  for (const Destination& office : offices)
    couriers_.emplace_back(environment, source_, office, cache_);
  if (!options_.is_in_office()) {
    runtime_.offload(
        "cache-" + source_,
        [&fs = fs_, path = resent_path()] { return load_record<Range>(fs, path, kResentMagic); },
        [this](Range range) { plant_.note_resent(saved_resent_ = range, runtime_.now()); });
  }
  cache_.heads.recover([] {});
  cache_.live.recover([] {});
  cache_.sealed.recover([this] { open(); });  // they share a lane
}

void Chain::open() {
  is_open_ = true;
  for (const Courier& courier : couriers_) tell_progress(courier);
  for (Task& task : std::exchange(once_open_, {})) task();
}

bool Chain::is_delivered(const SpanId& span) const {
  return std::ranges::all_of(couriers_, [&](const Courier& one) { return one.is_delivered(span); });
}

bool Chain::keeps_undelivered_rows() const {
  const auto is_lacked = [&](const SpanId& span) {
    return std::ranges::any_of(couriers_, [&](const Courier& one) {
      const Stock* stock = one.stock();
      return !one.is_delivered(span) &&
             (stock == nullptr || stock->by_hash || !stock->rows.covers(span.range));
    });
  };
  const auto sealed_waits = [&](const auto& one) {
    return one.second.is_whole && is_lacked(one.first);
  };
  const auto live_waits = [&](const auto& one) {
    return runtime_.now() - one.second.came_at >= kSaveLiveAfter && is_lacked(one.first);
  };
  return !is_open_ || std::ranges::any_of(cache_.sealed.spans(), sealed_waits) ||
         std::ranges::any_of(cache_.live.spans(), live_waits);
}

bool Chain::is_resent(const SpanId& span) const {
  return !options_.is_in_office() && plant_.resent(runtime_.now()).overlaps(span.range) &&
         !is_delivered(span);
}

bool Chain::awaits_resend() const {
  const Range resent = plant_.resent(runtime_.now());
  const auto lacks_some = [&](const Courier& courier) {
    return courier.stock() != nullptr && !courier.stock()->rows.covers(resent);
  };
  return !options_.is_in_office() && resent.after < resent.last &&
         std::ranges::any_of(couriers_, lacks_some);
}

uint64_t Chain::resent_bytes() const {
  uint64_t bytes = 0;
  const Position end = plant_.resent(runtime_.now()).last;
  for (const auto& [span, entry] : cache_.sealed.spans()) {
    if (span.range.after >= end) break;
    if (entry.is_whole && is_resent(span)) bytes += span.size_bytes;
  }
  return bytes;
}

std::optional<Duration> Chain::retired_for() const {
  std::optional<int64_t> ended_ns;
  for (const Courier& courier : couriers_) {
    if (courier.stock() == nullptr) continue;
    if (!courier.stock()->ended_ns) return std::nullopt;
    ended_ns = std::max(ended_ns, courier.stock()->ended_ns);
  }
  return ended_ns ? std::optional(Duration(runtime_.wall_ns() - *ended_ns)) : std::nullopt;
}

bool Chain::has_gap() const {
  const Range due = plant_.due(runtime_.now());
  return due.after < due.last && std::ranges::any_of(
                                     couriers_,
                                     [&](const Courier& courier) {
                                       return courier.stock() != nullptr &&
                                              !courier.stock()->rows.covers(due);
                                     });
}

DemandPtr Chain::demand() const {
  std::vector<Runs> sealed;
  std::vector<Runs> rows;
  for (const Courier& courier : couriers_) {
    const Stock* stock = courier.stock();
    if (stock == nullptr) continue;
    // An office that is away cannot say that the plant has gone back to positions that it has.
    const bool is_outdated = !courier.is_open() && !stock->rows.runs.empty() &&
                             plant_.furthest() < stock->rows.runs.back().last;
    sealed.push_back(stock->by_hash || is_outdated ? Runs{} : stock->sealed);
    rows.push_back(stock->rows);
  }
  Demand demand{.window_after = plant_.window_after(),
                .fills_after = plant_.window_after(),
                .wanted_through = wanted_through_};
  if (!sealed.empty()) {
    demand.stored = Runs::in_at_least(sealed.size(), sealed);
    Position after;
    for (const Range& run : Runs::in_at_least(rows.size(), rows).runs) {
      if (after < run.after) demand.gaps.push_back({after, run.after});
      after = run.last;
    }
    if (after < plant_.head()) demand.gaps.push_back({after, plant_.head()});
  }
  if (!has_gap()) {
    if (options_.is_in_office()) demand.fills_after = std::max(demand.fills_after, solves_after_);
    if (runtime_.now() < short_of_room_until_) demand.fills_after = Position{UINT64_MAX};
  }
  return std::make_shared<const Demand>(std::move(demand));
}

void Chain::note_short_of_room() { short_of_room_until_ = runtime_.now() + kShortOfRoomFor; }

bool Chain::is_idle() const {
  return !solved_at_ || runtime_.now() - *solved_at_ > kSolvingLapsesAfter;
}

Position Chain::cancels_after() const {
  if (retired_for()) return Position{UINT64_MAX};
  Position window_after = plant_.window_after();
  // Another node may be solving the chain now, and the replicas know how far the window has moved.
  if (const Stock* stock = couriers_.front().stock();
      options_.is_in_office() && is_idle() && stock != nullptr && !stock->window.runs.empty()) {
    window_after = std::max(window_after, stock->window.runs.front().after);
  }
  return std::min(window_after, solving().solver.cancels_after.value_or(window_after));
}

std::optional<Duration> Chain::silent_for() const {
  if (!heard_at_) return std::nullopt;
  return runtime_.now() - *heard_at_;
}

bool Chain::wants_live(const PacketLabel& label) const {
  if (label.kind() != SpanKind::live) return false;
  const SpanId span = id_of(label.terms.front().span);
  return !cache_.live.spans().contains(span) && !is_delivered(span);
}

PacketFilter Chain::useful_packets() const {
  return [this, wants = demand(), has_gap = has_gap()](const PacketLabel& label) {
    if (label.kind() == SpanKind::live) return wants_live(label);
    return has_gap || std::ranges::any_of(spans_in(label),
                                          [&](const SpanId& span) { return wants->lacks(span); });
  };
}

void Chain::take_live(const UploadPtr& upload, PacketFilter chosen, Task done) {
  if (!is_open_) {
    once_open_.emplace_back([=, this, done = std::move(done)]() mutable {
      take_live(upload, std::move(chosen), std::move(done));
    });
    return;
  }
  if (!upload->patient()) heard_at_ = runtime_.now();
  plant_.hear(upload->head.manifest, runtime_.now());
  for (Courier& courier : couriers_) courier.note_live_spans(upload->head.manifest);
  std::set<const PacketLabel*> wanted;
  for (const PacketLabel& label : upload->head.manifest.packets) {
    if (wants_live(label) && chosen(label)) wanted.insert(&label);
  }
  if (wanted.empty()) {
    pass_on(*upload, {});
    return done();
  }
  const auto unpack = [upload, wanted = std::move(wanted)] {
    return upload->unpack([&](const PacketLabel& label) { return wanted.contains(&label); });
  };
  auto take = [this, upload, done = std::move(done)](const Unpacked& unpacked) mutable {
    upload->note_faults(unpacked);
    pass_on(*upload, unpacked.packets);
    done();
  };
  if (upload->is_small()) return take(unpack());
  runtime_.offload(upload->patient()
                       ? Lane("live-pile", Priority::bulk)
                       : Lane(fmt::format("live-in-{}", checksum(source_) % kLiveLanes)),
                   unpack, std::move(take));
}

void Chain::pass_on(const Upload& upload, const std::vector<Packet>& packets) {
  if (!packets.empty()) {
    for (SpanProof& proof : proofs_in(upload, SpanKind::live)) {
      if (live_proofs_.size() >= kLiveProofsMax) live_proofs_.erase(live_proofs_.begin());
      const SpanId span = proof.span;
      live_proofs_[span] = std::move(proof);
    }
  }
  const std::vector<LiveCache::Entry> spans = assemble(packets);
  for (Courier& courier : couriers_) courier.hear(upload, spans);
  cache_.heads.note(upload);
}

void Chain::note_damaged(const Upload& upload) {
  for (Courier& courier : couriers_) courier.hear_of_damage(upload);
}

std::vector<LiveCache::Entry> Chain::assemble(const std::vector<Packet>& packets) {
  std::vector<LiveCache::Entry> spans;
  for (const Packet& packet : packets) {
    if (!wants_live(packet.label)) continue;
    live_bytes_ += packet.bytes->size();
    const Term& piece = packet.label.terms.front();
    const SharedBytes whole =
        packet.label.is_whole_span() ? packet.bytes : pieces_.add(piece, *packet.bytes);
    const auto proof = live_proofs_.find(id_of(piece.span));
    if (!whole || proof == live_proofs_.end()) continue;
    spans.push_back({std::move(live_proofs_.extract(proof).mapped()), whole});
    cache_.live.add(spans.back().proof, whole);
  }
  return spans;
}

void Chain::note_proof(const SpanProof& proof, const Demand& demand) {
  const SpanId& span = proof.span;
  // An office node finds out when it puts the span, which is at once or never.
  if (!options_.is_in_office() || !couriers_.front().is_open()) cache_.sealed.check_if_torn(span);
  // Only now is it sure that a copy will come in its place.
  if (cache_.sealed.is_unreadable(span)) cache_.sealed.remove(span);
  const SealedCache::Entry* entry = cache_.sealed.find(span);
  const bool renews = entry != nullptr && entry->origin != proof.origin &&
                      std::ranges::any_of(couriers_, [&](const Courier& courier) {
                        return courier.wants_newer_proof(span);
                      });
  if (demand.needs(span) || cache_.sealed.spans().contains(span)) {
    cache_.sealed.note(proof, plant_.log_time(), renews);
  }
}

void Chain::take_sealed(const UploadPtr& upload, Callback<Status> done) {
  if (is_idle()) solves_after_ = plant_.head();
  solved_at_ = runtime_.now();
  const std::vector<PacketLabel>& packets = upload->head.manifest.packets;
  if (std::ranges::count(packets, SpanKind::sealed, &PacketLabel::kind) == 0) return done(ok());
  const DemandPtr wants = demand();
  for (const SpanProof& proof : proofs_in(*upload, SpanKind::sealed)) note_proof(proof, *wants);
  solver_.take(upload, wants, [this, upload, done = std::move(done)](const Status& kept) mutable {
    // The bound is the same on every node.
    upload->found_no_room = !kept.ok() && !absl::IsOutOfRange(kept);
    if (upload->found_no_room) failing_until_ = runtime_.now() + kSolvingLapsesAfter;
    done(kept);
  });
}

void Chain::take_verified(std::vector<Packet> packets, const SpanOrigin& origin, KeyId key,
                          Callback<Status> done) {
  if (!is_open_) return done(unavailable("the cache of {} is not open yet", source_));
  for (const Packet& packet : packets) {
    for (const SpanId& span : spans_in(packet.label)) {
      const SpanProof proof = SpanProof::by_packets(span, origin, key);
      span.kind == SpanKind::live ? void(live_proofs_[span] = proof) : note_proof(proof, {});
    }
  }
  assemble(packets);
  std::erase_if(packets, [](const Packet& one) { return one.label.kind() == SpanKind::live; });
  solver_.take(std::move(packets), [this, done = std::move(done)](const Status& kept) mutable {
    kept.ok() ? cache_.live.save(std::move(done)) : done(kept);
  });
}

void Chain::take_unfinished(Unfinished unfinished, Callback<Status> done) {
  if (!is_open_) return done(unavailable("the cache of {} is not open yet", source_));
  const DemandPtr wants = demand();
  for (const SpanProof& proof : unfinished.proofs) note_proof(proof, *wants);
  std::erase_if(unfinished.packets, [](const Packet& one) {
    return !one.label.well_formed() || one.label.kind() != SpanKind::sealed ||
           one.bytes->size() != one.label.size_bytes();
  });
  solver_.take(std::move(unfinished.packets), std::move(done));
}

void Chain::send_unfinished(const Send& send, Callback<Status> done) {
  std::vector<SpanId> spans;
  for (const auto& [span, entry] : cache_.sealed.spans()) {
    if (entry.has_proof && !entry.is_whole) spans.push_back(span);
  }
  auto send_packets = [this, send, done = std::move(done)](const Status& sent) mutable {
    if (!sent.ok()) return done(sent);
    solver_.send_leftovers(
        [send](std::vector<Packet> packets, Callback<Status> taken) {
          send({{}, std::move(packets)}, std::move(taken));
        },
        std::move(done));
  };
  read_proofs(std::move(spans), {},
              [send, then = std::move(send_packets)](Unfinished proofs) mutable {
                send(std::move(proofs), std::move(then));
              });
}

void Chain::read_proofs(std::vector<SpanId> spans, Unfinished read, Callback<Unfinished> done) {
  const auto& cached = cache_.sealed.spans();
  while (!spans.empty() && !(cached.contains(spans.back()) && cached.at(spans.back()).has_proof)) {
    spans.pop_back();
  }
  if (spans.empty()) return done(std::move(read));
  const SpanId span = spans.back();
  spans.pop_back();
  cache_.sealed.read_proof(span, [this, spans = std::move(spans), read = std::move(read),
                                  done = std::move(done)](const Result<SpanProof>& proof) mutable {
    if (proof.ok()) read.proofs.push_back(*proof);
    read_proofs(std::move(spans), std::move(read), std::move(done));
  });
}

void Chain::tick() {
  if (!is_open_) return;
  const bool begins_a_second = ++ticks_ % kTicksPerSecond == 0;
  const bool is_catching_up = has_gap();
  bool is_holding = false;
  for (Courier& courier : couriers_) {
    if (begins_a_second || is_catching_up) tell_progress(courier);
    courier.tick();
    is_holding |= courier.stock() != nullptr && !courier.is_open();
  }
  if (is_catching_up && !is_solved_elsewhere_ && solving().solver.unsolved_bytes > 0)
    fetcher_.fetch(couriers_);
  drop_live_spans();
  cache_.live.save_after(is_holding && begins_a_second ? 0s : kSaveLiveAfter);
  if (!begins_a_second) return;
  tidy();
  const auto has_waiting = [](const Courier& courier) { return courier.waiting_bytes() > 0; };
  if (is_holding || std::ranges::any_of(couriers_, has_waiting)) {
    cache_.heads.save_after(1s);
  } else if (!options_.is_in_office()) {
    cache_.heads.save_after(kSaveHeadsAfter);
  }
}

std::string Chain::resent_path() const { return options_.folder + "/" + source_ + "/resent"; }

void Chain::save_resent() {
  const Range range = plant_.resent(runtime_.now());
  if (options_.is_in_office() || std::exchange(saved_resent_, range) == range) return;
  runtime_.offload(
      "cache-" + source_,
      [&fs = fs_, path = resent_path(), range] {
        return save_record(fs, path, kResentMagic, range);
      },
      [this](const Status& saved) {
        if (!saved.ok()) saved_resent_ = {};
      });
}

void Chain::tidy() {
  save_resent();
  const DemandPtr wants = demand();
  // Until a file has come, nothing says what the plant will send again.
  const bool saves =
      has_gap() && solving().solver.partial_bytes + solving().solver.unsolved_bytes > 0;
  solver_.tidy(solved_at_ ? wants : std::make_shared<Demand>(Demand{.stored = wants->stored}),
               saves);
  if (solved_at_)
    cache_.sealed.retain_proofs([&](const SpanId& span) { return wants->needs(span); });
  cache_.sealed.write_waiting_proofs();
  // In an office node, the replicas sync what they take within a moment.
  cache_.sealed.sync(
      [&](const SpanId& span) { return !options_.is_in_office() || !is_delivered(span); }, saves);
  std::erase_if(live_proofs_, [&](const auto& proof) {
    return is_delivered(proof.first) || cache_.live.spans().contains(proof.first);
  });
  pieces_.retain([&](Range range) { return !is_delivered({.range = range}); });
}

// A live span has served once its sealed span is on the disk. In an office node it is enough that
// the replicas have it. But a gateway's cache must feed a restored office, and the last minute of a
// history that ends is never sealed.
void Chain::drop_live_spans() {
  std::vector<SpanId> settled;
  std::map<SpanId, std::vector<SpanId>> by_sealed;
  const auto& sealed = cache_.sealed.spans();
  size_t unsealed = 0;
  for (const auto& [span, entry] : cache_.live.spans() | std::views::reverse) {
    const bool may_yet_be_sealed =
        !entry.is_compared && cache_.heads.is_current(entry.proof.origin);
    const bool is_kept = runtime_.now() - entry.came_at < options_.keep &&
                         (!may_yet_be_sealed || ++unsealed <= kUnsealedSpansMax);
    const auto only_holds_it = [last = span.range.last](const Courier& one) {
      return one.stock() != nullptr && !one.stock()->rows.covers({{}, last});
    };
    if (!is_kept && is_delivered(span) &&
        (runtime_.now() - entry.came_at >= kKeepHeldLiveFor ||
         std::ranges::none_of(couriers_, only_holds_it))) {
      settled.push_back(span);
      continue;
    }
    auto around = sealed.lower_bound({.range = {span.range.last, {}}});
    if (entry.is_compared || !entry.place || around == sealed.begin()) continue;
    if (--around; around->second.is_synced && around->first.range.covers(span.range)) {
      by_sealed[around->first].push_back(span);
    }
  }
  for (const SpanId& span : settled) cache_.live.remove(span);
  for (auto& [around, spans] : by_sealed) drop_live_spans_in(around, std::move(spans));
}

// A rival history has other spans at the same positions, so the hashes decide.
void Chain::drop_live_spans_in(const SpanId& sealed, std::vector<SpanId> spans) {
  for (const SpanId& span : spans) cache_.live.note_compared(span);
  cache_.sealed.read_ends(sealed, [this, spans = std::move(spans)](const std::set<Landmark>& ends) {
    for (const SpanId& span : spans) {
      if (ends.contains(span.last())) cache_.live.remove(span);
    }
  });
}

void Chain::tell_progress(const Courier& courier) const {
  // An office node that once took a file of the chain is not its gateway for ever.
  if (options_.is_in_office() && is_idle() && courier.waiting_bytes() == 0) return;
  if (courier.stock() == nullptr) return;
  std::vector<Alarm> alarms;
  if (std::optional<Alarm> stuck = options_.is_in_office() ? std::nullopt : courier.stuck_alarm())
    alarms.push_back(*std::move(stuck));
  courier.office().door.note(
      source_,
      {.gateway = options_.name,
       .diode_silent_for = silent_for(),
       .running_for = runtime_.now() - started_at_,
       .filling_after = nearer(solving().filling_after, courier.waiting_after()),
       .missing_bytes = solving().missing_bytes,
       .taken_bytes = solving().taken_bytes,
       .waiting_bytes = courier.waiting_bytes(),
       .alarms = std::move(alarms),
       .unfinished_bytes = solving().solver.partial_bytes + solving().solver.unsolved_bytes,
       .wan_bytes_per_s = courier.backlog_bytes_per_s()});
}

}  // namespace weir::gateway
