#include "office/replica/inlet.h"

#include <boost/locale/encoding_utf.hpp>

#include "office/lineage/given_up.h"

namespace weir::office {
namespace {

constexpr uint64_t kOfferedLiveBytesMax = 128 << 20;
constexpr size_t kRememberedMax = 100'000;
constexpr Duration kRetryAfter = 2s;
constexpr Duration kRetrySoonAfter = 200ms;
constexpr Duration kShownFor = 1min;

const char* remedy_for(const Status& refusal) {
  if (absl::IsUnimplemented(refusal)) return "Upgrade this office node.";
  if (absl::IsPermissionDenied(refusal))
    return "Restore a backup that has those positions, or accept the risk.";
  if (absl::IsUnavailable(refusal)) return "Give this node more processors, or add a node.";
  if (absl::IsInvalidArgument(refusal) || absl::IsDataLoss(refusal)) {
    return "Check this node's disk. If other replicas say the same, the plant, or whoever has its "
           "key, "
           "sends faulty spans.";
  }
  if (absl::IsResourceExhausted(refusal)) {
    return "Check this node's disk, and free some of it if it is full. If the chain has a gap, "
           "fill "
           "it, or raise office.held_max.";
  }
  return "Check this node's disk, and free some of it if it is full.";
}

bool is_lacking(Holding holding) { return holding < Holding::waits; }

}  // namespace

Inlet::Inlet(Parts parts, const std::string& folder, std::function<void()> forked)
    : runtime_(parts.environment.runtime),
      store_(parts.store),
      seal_files_(parts.seal_files),
      histories_(parts.histories),
      forked_(std::move(forked)),
      incoming_(
          parts.environment, parts.port, parts.peers, folder + "/incoming",
          {std::bind_front(&Inlet::holding, this), std::bind_front(&Inlet::note_some_came, this),
           std::bind_front(&Inlet::take_file, this, SealFiles::By::link),
           std::bind_front(&Inlet::note_no_room, this)}) {}

void Inlet::tell_store_what_comes() {
  const bool expects_some = mode_ == Mode::open && !incoming_.is_empty();
  if (std::exchange(expects_some_, expects_some) || expects_some)
    seal_files_.expect(expects_some ? incoming_.ranges() : std::set<Range>());
}

void Inlet::tick() {
  incoming_.tick();
  tell_store_what_comes();
  live_room_.measure(store_, now());
  while (!asked_.empty() && asked_.begin()->last <= store_.applied().position)
    asked_.erase(asked_.begin());
  if (mode_ != Mode::open) asked_.clear();
  std::erase_if(failed_at_, [this](const auto& failed) { return !store_wants(failed.first); });
  if (!full_ || now() - full_->first < kRetryAfter) return;
  const bool gap_needs_room =
      store_.applied().position < full_->second && filled_at_ > now() - 2 * kRetryAfter;
  if (!gap_needs_room) full_.reset();
}

bool Inlet::store_wants(const SpanId& span) const {
  return span.kind == SpanKind::live ? store_.wants(span.range, span.kind)
                                     : seal_files_.wants(span.range);
}

Holding Inlet::holding_in_store(const SpanId& span) const {
  if (offered_.contains(span)) return Holding::waits;
  if (!store_wants(span)) return Holding::has;
  if (span.kind == SpanKind::live && !live_room_.has_room_for(span, store_)) return Holding::waits;
  const auto failed = failed_at_.find(span);
  const Duration pause = span.kind == SpanKind::live || full_ ? kRetrySoonAfter : kRetryAfter;
  if ((failed != failed_at_.end() && now() - failed->second < pause) ||
      (full_ && span.kind == SpanKind::sealed && span.range.after >= full_->second &&
       span.range.after > store_.applied().position)) {
    return Holding::waits;
  }
  return store_.wants(span.range, span.kind) ? Holding::lacks_rows : Holding::lacks;
}

Inlet::Route Inlet::route(const SpanQuestion& question) {
  const auto& [span, origin] = question;
  ForkWatch& forks = histories_.forks();
  const std::optional<ForkWatch::Claim> claim = forks.judge(origin);
  if (mode_ == Mode::closed || !claim) return {Holding::waits};
  const bool is_own = claim == ForkWatch::Claim::own && !histories_.is_stray(span);
  const bool is_given_up =
      !(is_own && store_wants(span)) && !given_up_in(store_, span.range, is_own).empty();
  if (is_own && mode_ == Mode::open && !is_given_up) return {holding_in_store(span)};
  // A ruling may yet send a held span to the pool, but not one that is only in memory.
  const bool is_stored =
      is_own ? !store_wants(span) &&
                   (span.kind == SpanKind::sealed || span.range.last <= store_.applied().position)
             : forks.store_has(span, origin);
  if ((is_stored && !is_given_up) || pooled_.contains(span) || histories_.pool().has_synced(span))
    return {Holding::has};
  return {is_own || histories_.admits_others() ? Holding::lacks : Holding::waits, true};
}

Holding Inlet::holding(const SpanQuestion& question) {
  const Holding found = route(question).holding;
  if (found == Holding::lacks_rows && asked_.size() < kRememberedMax)
    asked_.insert(question.span.range);
  return found;
}

Holding Inlet::answer(const SpanQuestion& question) {
  const Holding found = holding(question);
  const SpanId& span = question.span;
  return found == Holding::has && store_.wants(span.range, span.kind) ? Holding::has_aside : found;
}

bool Inlet::is_gap_offered() const {
  // What waits at a gateway may then all be another history's.
  if (histories_.pool().is_full_for_others() && filled_at_ < now() - kRetryAfter) return false;
  return !asked_.empty() && asked_.begin()->after <= store_.applied().position;
}

void Inlet::take(const NodeName& door, const SpanOffer& offer, Done done) {
  const SpanId& span = offer.of.span;
  if (span.kind != SpanKind::sealed) return done(invalid("a live span was offered as a file"));
  const Holding now_holding = holding(offer.of);
  // A repeat waits for the same answer as the first.
  const bool is_repeat = offer.path.empty() && incoming_.is_whole(span);
  if (!is_lacking(now_holding) && !is_repeat) return done(now_holding);
  note_some_came(span, now_holding);
  if (!offer.path.empty()) {
    const bool may_have_failed_a_sync = offer.may_be_old || failed_at_.contains(span);
    return take_file(may_have_failed_a_sync ? SealFiles::By::copy : SealFiles::By::link, offer.of,
                     offer.path, std::move(done));
  }
  incoming_.offer(door, offer.of, std::move(done));
  tell_store_what_comes();
}

void Inlet::note_some_came(const SpanId& span, Holding holding) {
  // Later seals must not prolong the wait for one that this replica has missed (seal_wait.h).
  if (span.range.after <= store_.sealed().position) sealed_at_ = now();
  if (holding == Holding::lacks_rows) filled_at_ = now();
}

Status Inlet::note_no_room(const SpanId& span, const Status& error) {
  return holding_in_store(span) == Holding::waits ? error : note_failure(span, error);
}

std::shared_ptr<const File> Inlet::file_of(const SpanId& span) const {
  const auto [stored, file] = seal_files_.file_of(span.range);
  return stored && id_of(*stored) == span ? file : nullptr;
}

void Inlet::take(LivePut put, Done done) {
  if (put.of.span.kind != SpanKind::live) return done(invalid("a sealed span came as a live one"));
  take_live(put.of, share(std::move(put.bytes)), std::move(done));
}

void Inlet::take_live(const SpanQuestion& of, SharedBytes bytes) {
  take_live(of, std::move(bytes), nullptr);
}

// Without `done`, the pool may gather live spans before it writes them.
void Inlet::take_live(const SpanQuestion& of, SharedBytes bytes, Done done) {
  Route way = route(of);
  if (is_lacking(way.holding) && offered_live_bytes_ > kOfferedLiveBytesMax) way = {Holding::waits};
  if (!is_lacking(way.holding)) return done ? done(way.holding) : void();
  histories_.forks().note_sent(of.span, of.origin);
  Pool& pool = histories_.pool();
  if (way.to_pool) {
    return pool.keep_live(std::move(bytes), done ? then_pooled(of.span, std::move(done)) : nullptr);
  }
  auto stored = [this, &pool, span = of.span, bytes,
                 done = std::move(done)](const Result<Holding>& outcome) mutable {
    if (!done) return;
    if (!outcome.ok() || span.range.last <= store_.applied().position) return done(outcome);
    // Behind a gap, the store has it only in memory.
    pool.keep_live(bytes, [done = std::move(done)](const Status& kept) mutable {
      kept.ok() ? done(Holding::has) : done(kept);
    });
  };
  store_.offer(bytes, then_stored(of, std::move(stored)));
}

void Inlet::take_file(SealFiles::By by, const SpanQuestion& of, const std::string& path,
                      Done done) {
  const SpanId& span = of.span;
  const Route way = route(of);
  if (!is_lacking(way.holding)) return done(way.holding);
  histories_.forks().note_sent(span, of.origin);
  if (way.to_pool) return histories_.pool().keep_file(path, then_pooled(span, std::move(done)));
  seal_files_.offer(path, span.range, by, then_stored(of, std::move(done)));
}

Callback<Status> Inlet::then_pooled(const SpanId& span, Done done) {
  return lifetime_.guard([this, span, done = std::move(done)](const Status& kept) mutable {
    if (!kept.ok()) return done(kept);
    if (pooled_.size() >= kRememberedMax) pooled_.clear();
    pooled_.insert(span);
    done(Holding::has);
  });
}

Callback<Result<Verdict>> Inlet::then_stored(const SpanQuestion& of, Done done) {
  const SpanId& span = of.span;
  const uint64_t live_bytes = span.kind == SpanKind::live ? span.size_bytes : 0;
  const bool replaces_live = !store_.wants(span.range, span.kind);
  offered_live_bytes_ += live_bytes;
  return lifetime_.guard([=, this, offer = offered_.insert(span),
                          done = std::move(done)](const Result<Verdict>& verdict) mutable {
    offered_.erase(offer);
    offered_live_bytes_ -= live_bytes;
    if (replaces_live && verdict.ok() && *verdict == Verdict::apply) ++adopted_seals_;
    done(note_verdict(of, verdict));
  });
}

Result<Holding> Inlet::note_verdict(const SpanQuestion& of, const Result<Verdict>& verdict) {
  const SpanId& span = of.span;
  // The door has given the file back to its gateway, since two other replicas have the span.
  if (absl::IsNotFound(verdict.status())) return unavailable("{}", message_of(verdict.status()));
  if (!verdict.ok()) return note_failure(span, verdict.status());
  if (*verdict == Verdict::fork) {
    histories_.note_refused_span(span, of.origin);
    forked_();
    return Holding::waits;  // for the pool, if that has room
  }
  if (*verdict != Verdict::discard)
    (span.kind == SpanKind::live ? live_bytes_ : sealed_bytes_) += span.size_bytes;
  // An earlier era may have taken a part, and the newest then needs it too.
  if (!store_wants(span))
    return given_up_in(store_, span.range, true).empty() ? Holding::has : Holding::waits;
  if (*verdict != Verdict::discard) return Holding::waits;
  Status refusal = no_space("{} has no room for more spans behind its gap", store_.source());
  if (span.kind == SpanKind::sealed) {
    full_ = {now(), span.range.after};
    if (span.range.after > store_.applied().position) last_refusal_ = {now(), refusal};
  }
  asked_.clear();  // the gateway may have lost the gap's spans, and wait only with those beyond
  failed_at_[span] = now();
  return refusal;
}

Status Inlet::note_failure(const SpanId& span, const Status& error) {
  ++refused_spans_;
  last_refusal_ = {now(), error};
  failed_at_[span] = now();
  if (span.kind == SpanKind::sealed) refused_through_ = std::max(refused_through_, span.range.last);
  // The store takes no more live spans until it has sealed some.
  if (absl::IsUnavailable(error)) refused_through_ = std::max(refused_through_, span.range.after);
  // What has made room for the gap must not take it back.
  if (const std::vector<Gap> gaps = store_.gaps();
      !gaps.empty() && absl::IsResourceExhausted(error)) {
    full_ = {now(), std::max(gaps.front().last.position, span.range.last)};
  }
  // The gateway's copy may have been damaged since it was checked.
  if (absl::IsDataLoss(error)) return forbidden("{}", message_of(error));
  return absl::IsResourceExhausted(error) ? error : unavailable("{}", message_of(error));
}

Runs Inlet::sealed(const Holdings& holdings) const {
  const Position sealed = store_.sealed().position;
  std::vector<Range> damage = store_.shared_damage();
  std::ranges::copy(holdings.damaged, std::back_inserter(damage));
  // Or no door would solve such a span, should it be sent after all.
  std::ranges::copy(given_up_in(store_, {{}, sealed}, true), std::back_inserter(damage));
  std::ranges::sort(damage);
  Runs runs;
  Position sound_after;
  for (const Range& damaged : damage) {
    runs.append({sound_after, std::min(damaged.after, sealed)});
    sound_after = std::max(sound_after, damaged.last);
  }
  runs.append({sound_after, sealed});
  for (const Range& run : holdings.held_files) runs.append(run);
  return runs;
}

std::vector<Alarm> Inlet::alarms() const {
  if (!last_refusal_ || now() - last_refusal_->first >= kShownFor) return {};
  const Status& error = last_refusal_->second;
  // The cause may quote the span, and goes on as JSON.
  const std::string cause = boost::locale::conv::utf_to_utf<char>(message_of(error));
  return {{"span_refused",
           fmt::format("a signed span of {} was not stored: {}", store_.source(), cause),
           remedy_for(error)}};
}

void Inlet::report(Metrics& metrics) const {
  const auto count = [&](const char* name, const char* help, uint64_t value) {
    metrics.counter(name, help, static_cast<double>(value), {{"source", store_.source()}});
  };
  count("weir_office_installed_bytes_total", "Span bytes stored from the diode.",
        live_bytes_ + sealed_bytes_);
  count("weir_office_fed_bytes_total", "Bytes of sealed spans fetched when doors offered them.",
        incoming_.fetched_bytes());
  count("weir_office_copied_bytes_total", "Bytes of the files that were copied from peers.",
        seal_files_.copied_bytes());
  count("weir_office_refused_spans_total", "Spans that could not be stored.", refused_spans_);
  count("weir_office_adopted_seals_total", "The plant's files that took the place of live spans.",
        adopted_seals_);
}

}  // namespace weir::office
