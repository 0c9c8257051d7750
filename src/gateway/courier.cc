#include "gateway/courier.h"

#include <algorithm>

namespace weir::gateway {
namespace {

// A live span has left with its head. An office that has got it says so well within this time.
constexpr Duration kLivePatience = 1200ms;
// The largest seal takes an office about 2 s to merge, and its stock shows that within another.
constexpr Duration kMergePatience = 5s;
constexpr Duration kSurveyEvery = 400ms;
// A look through the cache takes about 0.2 µs a span, so this keeps it to a thousandth of a core.
constexpr Duration kSurveyPausePerSpan = 200us;
constexpr Duration kAskAgainAfter = 400ms;
constexpr Duration kRetryAfter = 1s;
// An answer by hash may have been undone by a restore.
constexpr Duration kHasStandsFor = 10s;
constexpr Duration kHasStandsPerSpan = 20ms;
// Bytes may be spoilt once on their way. A refusal that lasts must not keep the WAN busy.
constexpr Duration kRefusalStandsForMax = 10min;
constexpr Duration kNewerProofAfter = 5s;
// Of each kind. Their transfers, checks and syncs should overlap, and small ones fill a long WAN.
constexpr size_t kPutsMax = 64;
// A put ends about a second after it began, so this is also the most that moves in a second.
constexpr uint64_t kSealedPutBytesMax = 768 << 20;
constexpr uint64_t kLivePutBytesMax = 128 << 20;  // these are in memory
// A put cannot be taken back when a sealed span makes it needless. So beyond this, only as many
// bytes of live spans wait for a WAN as have crossed it in the last second.
constexpr uint64_t kLivePutBytesMin = 128 << 10;
// A WAN that keeps up with the solver has pauses well within this time.
constexpr Duration kBacklogLastsAfter = 5s;
constexpr Duration kBacklogJudgedAfter = 1500ms;
// A quiet chain's sealed spans can overlap on a WAN that another chain fills. Holding its live
// spans back for so little would only make more of them cross.
constexpr uint64_t kBacklogBytesMin = 64'000;
// Live spans that take under a 32nd of a backlog's WAN go ahead in its last seconds. The chain is
// then current with its last sealed span, and not a thousand puts later.
constexpr uint64_t kFarSmallerTimes = 32;
constexpr Duration kBacklogsEnd = 15s;
// Time to have tried each of several office nodes.
constexpr Duration kHinderedAfter = 1min;
// Longer than any timeout. A large span that fails more rarely has moved on in between.
constexpr Duration kFailuresApartMax = 35s;
// Over a minute of ticks, so that a slow second diode costs no questions.
constexpr size_t kSeenMax = 1024;

}  // namespace

bool Courier::is_open() const {
  const Stock* now = stock();
  return now != nullptr && now->refusal.empty();
}

std::optional<SpanOrigin> Courier::origin_of(const SpanId& span) const {
  if (const SealedCache::Entry* entry = cache_.sealed.find(span)) return entry->origin;
  const auto live = cache_.live.spans().find(span);
  if (live == cache_.live.spans().end()) return std::nullopt;
  return live->second.proof.origin;
}

// A position names a span only within one history, and the office must have heard of that. An
// office node's own cache has only what has just come, and its stock is never old.
bool Courier::is_in_stock(const SpanId& span) const {
  const Stock* now = stock();
  if (now == nullptr || !now->covers(span)) return false;
  if (const auto seen = seen_.find(span); seen != seen_.end() && seen->second) return false;
  if (!office_.is_remote()) return true;
  if ((!was_open_ && now->refusal.empty()) || herald_.is_introducing()) return false;
  const auto errand = errands_.find(span);
  if (errand != errands_.end() && errand->second.is_doubted) return false;
  const std::optional<SpanOrigin> origin = origin_of(span);
  return !origin || cache_.heads.is_current(*origin);
}

// A file from behind the office's position may be a late one of another history. The stock says so
// only a moment after its head is told, and an ended history's spans do not come again.
void Courier::note_live_spans(const Manifest& manifest) {
  const bool is_behind = stock() != nullptr && manifest.head.position < stock()->reach();
  for (const PacketLabel& label : manifest.packets) {
    if (label.kind() != SpanKind::live) continue;
    const SpanId span = id_of(label.terms.front().span);
    if (!seen_.try_emplace(span, is_behind).second) continue;
    seen_in_order_.push_back(span);
    if (seen_.size() <= kSeenMax) continue;
    seen_.erase(seen_in_order_.front());
    seen_in_order_.pop_front();
  }
}

// Whether sealed spans have been under way for long, or at their pace so far will be.
bool Courier::backlog_lasts() const {
  if (!backlog_since_) return false;
  const Duration took = runtime_.now() - *backlog_since_;
  return took >= kBacklogLastsAfter ||
         (took >= kBacklogJudgedAfter &&
          sealed_.bytes_under_way * (took / 1ms) > backlog_bytes_ * (kBacklogLastsAfter / 1ms));
}

bool Courier::backlog_ends_with_room() const {
  return kFarSmallerTimes * live_bytes_beside_backlog_ < backlog_bytes_ &&
         waiting_bytes_ < backlog_bytes_per_s_ * (kBacklogsEnd / 1s);
}

// The office could only hold a live span behind the backlog. Meanwhile that would take the
// backlog's room on the WAN, and later cross again as a part of its sealed span.
bool Courier::waits_for_backlog(Position last) const {
  if (!office_.is_remote() || sealed_.bytes_under_way < kBacklogBytesMin || !backlog_lasts() ||
      backlog_ends_with_room())
    return false;
  return std::ranges::any_of(sealed_.under_way, [&](const SpanId& sealed) {
    return sealed.range.last <= last && !stock()->rows.covers(sealed.range);
  });
}

void Courier::hear(const Upload& upload, const std::vector<LiveCache::Entry>& spans) {
  if (!is_open()) {
    herald_.miss(upload);
    for (const LiveCache::Entry& span : spans) {
      if (office_.is_remote() && stock() != nullptr)
        errands_.try_emplace(span.proof.span, Errand{.ask_at = runtime_.now(), .is_doubted = true});
    }
    return;
  }
  heed(*stock());
  const bool has_backlog = waits_for_backlog(upload.head.manifest.head.position);
  std::vector<LiveSpan> sent;
  // A pile comes faster than an office takes it, so its spans wait their turn too.
  for (const LiveCache::Entry& span : spans) {
    if (backlog_since_) live_bytes_beside_backlog_ += span.proof.span.size_bytes;
    if (upload.patient() || has_backlog || is_in_stock(span.proof.span)) continue;
    sent.push_back({span.proof, *span.bytes});
  }
  herald_.tell(upload, std::move(sent), has_backlog);
  if (!upload.patient()) return;
  for (const LiveCache::Entry& span : spans) hurry(span.proof.span);
}

void Courier::hear_of_damage(const Upload& upload) {
  if (was_open_ && is_open()) herald_.tell_of_damage(upload);
}

// Whether the office has all up to the span's end, but for live spans that are on their way.
bool Courier::has_been_sent_all_rows(const SpanId& span, const Stock& stock) const {
  if (stock.by_hash || !stock.refusal.empty() || stock.rows.runs.empty()) return false;
  Range sent = stock.rows.runs.front();
  const auto& live = cache_.live.spans();
  for (auto next = live.lower_bound({.range = {sent.last, {}}});
       next != live.end() && next->first.range.after == sent.last &&
       !errands_.contains(next->first);
       ++next) {
    sent.last = next->first.range.last;
  }
  return sent.covers({{}, span.range.last});
}

void Courier::hurry(const SpanId& span) {
  const Stock* now = stock();
  if (now == nullptr) return;
  const bool is_doubted = office_.is_remote() && !is_open();
  if (!is_doubted && is_in_stock(span)) return;
  if (span.kind == SpanKind::sealed && office_.is_remote() && !errands_.contains(span) &&
      cache_.heads.is_current(origin_of(span).value_or(SpanOrigin{})) &&
      has_been_sent_all_rows(span, *now)) {
    merging_until_.try_emplace(span, runtime_.now() + kMergePatience);
    return;
  }
  const auto [errand, is_new] = errands_.try_emplace(span);
  if (errand->second.step != Errand::Step::resting) return;
  if (is_new || errand->second.is_settled()) waiting_bytes_ += span.size_bytes;
  errand->second = {.step = Errand::Step::asking,
                    .is_doubted = is_doubted || errand->second.is_doubted};
  to_ask_.insert(span);
  ask();
}

void Courier::tick() {
  const Stock* now = stock();
  if (now == nullptr) return;
  heed(*now);
  if (was_open_) herald_.tick();
  if (runtime_.now() >= std::min(survey_at_, live_survey_at_)) survey_live(*now);
  if (runtime_.now() >= survey_at_) survey(*now);
  ask();
  put_more();
}

void Courier::heed(const Stock& stock) {
  const bool has_opened = !std::exchange(was_open_, stock.refusal.empty());
  if (!was_open_) return;
  has_ever_opened_ = true;
  const Position reach = stock.reach();
  const bool has_shrunk =
      reach < std::exchange(reach_, stock.by_hash ? Position{UINT64_MAX} : reach);
  if (!has_opened && generation_ == stock.generation && keys_ == stock.keys) return;
  const bool may_have_forgotten =
      std::exchange(generation_, stock.generation) != stock.generation || has_shrunk;
  keys_ = stock.keys;
  herald_.forget_told_epochs();
  for (auto& [span, errand] : errands_) {
    errand.ask_at = runtime_.now();
    errand.failing_since.reset();
    if (may_have_forgotten && errand.answer == Errand::Answer::has)
      errand.answer = Errand::Answer::none;
  }
  survey_at_ = runtime_.now();
  if (has_opened) herald_.begin_contact(may_have_forgotten && office_.is_remote());
}

void Courier::ask_if_due(const SpanId& span, Errand& errand, const Stock& stock) {
  if (errand.step != Errand::Step::resting || runtime_.now() < errand.ask_at ||
      !stock.refusal.empty() || (errand.answer == Errand::Answer::has && stock.covers(span))) {
    return;
  }
  errand.step = Errand::Step::asking;
  to_ask_.insert(span);
}

void Courier::survey_live(const Stock& stock) {
  const Duration now = runtime_.now();
  for (const auto& [span, entry] : cache_.live.spans()) {
    if (now - entry.came_at < kLivePatience || is_in_stock(span)) continue;
    ask_if_due(span, errands_.try_emplace(span, Errand{.ask_at = now}).first->second, stock);
  }
  live_survey_at_ =
      now + std::max<Duration>(kSurveyEvery, cache_.live.spans().size() * kSurveyPausePerSpan);
}

void Courier::survey(const Stock& stock) {
  const Duration now = runtime_.now();
  for (const auto& [span, errand] : errands_) {
    if (errand.answer == Errand::Answer::has && seen_.contains(span)) seen_[span] = false;
  }
  std::erase_if(errands_, [&](const auto& errand) {
    return errand.second.step == Errand::Step::resting &&
           (is_in_stock(errand.first) || !origin_of(errand.first));
  });
  std::erase_if(merging_until_, [&](const auto& merging) {
    return now >= merging.second || !has_been_sent_all_rows(merging.first, stock);
  });
  // Once the spans of other histories have their errands, the stock's runs can be passed over.
  const uint64_t epoch = cache_.heads.current_epoch();
  const bool skips_runs = std::exchange(surveyed_epoch_, epoch) == epoch;
  const auto& sealed = cache_.sealed.spans();
  for (auto next = sealed.begin(); next != sealed.end();) {
    if (skips_runs && stock.covers(next->first)) {
      // Go on with the last span that begins in this run, since that one may reach beyond it.
      const Range run =
          *std::ranges::lower_bound(stock.sealed.runs, next->first.range.last, {}, &Range::last);
      const auto last = std::prev(sealed.lower_bound({.range = {run.last, {}}}));
      next = last->first > next->first ? last : std::next(next);
      continue;
    }
    if (next->second.is_ready() && !merging_until_.contains(next->first) &&
        !is_in_stock(next->first)) {
      errands_.try_emplace(next->first, Errand{.ask_at = now});
    }
    ++next;
  }

  waiting_bytes_ = refused_spans_ = unreadable_spans_ = 0;
  for (auto& [span, errand] : errands_) {
    waiting_bytes_ += errand.is_settled() || is_in_stock(span) ? 0 : span.size_bytes;
    refused_spans_ += errand.answer == Errand::Answer::refused ? 1 : 0;
    unreadable_spans_ += errand.answer == Errand::Answer::unreadable ? 1 : 0;
    ask_if_due(span, errand, stock);
  }
  survey_at_ = now + std::max<Duration>(kSurveyEvery, errands_.size() * kSurveyPausePerSpan);
}

void Courier::ask() {
  if (is_asking_ || to_ask_.empty() || !is_open()) return;
  heed(*stock());
  if (herald_.is_introducing()) return;
  std::vector<SpanQuestion> questions;
  while (!to_ask_.empty() && questions.size() < Door::kQuestionsMax) {
    const SpanId span = to_ask_.extract(to_ask_.begin()).value();
    const std::optional<SpanOrigin> origin = origin_of(span);
    if (!origin) {
      errands_.erase(span);
      continue;
    }
    questions.push_back({span, *origin});
    errands_.at(span).is_doubted |= stock()->by_hash;
    herald_.tell_epoch(origin->epoch);
  }
  if (questions.empty()) return;
  is_asking_ = true;
  office_.door.ask(source_, questions, [this, questions](Result<std::vector<Need>> needs) {
    is_asking_ = false;
    if (needs.ok() && needs->size() != questions.size()) needs = invalid("an answer is missing");
    for (size_t index = 0; index < questions.size(); ++index) {
      const SpanId& span = questions[index].span;
      needs.ok() ? answered(span, (*needs)[index]) : answered(span, needs.status());
    }
    put_more();
    ask();
  });
}

void Courier::answered(const SpanId& span, const Result<Need>& need) {
  const Duration now = runtime_.now();
  Errand& errand = errands_.at(span);
  const auto rest = [&](Errand::Answer answer, Duration pause) {
    const bool was_settled = errand.is_settled();
    if (std::exchange(errand.answer, answer) != answer) errand.answered_at = now;
    if (errand.is_settled() && !was_settled) {
      waiting_bytes_ -= std::min(waiting_bytes_, span.size_bytes);
    }
    errand.step = Errand::Step::resting;
    errand.ask_at = now + pause;
  };
  if (!need.ok()) {
    errand.failure = need.status();
    if (!errand.failing_since || now - errand.failed_at > kFailuresApartMax)
      errand.failing_since = now;
    errand.failed_at = now;
    const bool is_refused = absl::IsPermissionDenied(need.status());
    if (errand.step != Errand::Step::putting || (!is_refused && !cache_.sealed.is_unreadable(span)))
      return rest(errand.answer, kRetryAfter);
    if (is_refused) last_refusal_ = need.status();
    const auto answer = is_refused ? Errand::Answer::refused : Errand::Answer::unreadable;
    const Duration lasted = errand.answer == answer ? now - errand.answered_at : 0s;
    rest(answer, std::clamp(2 * lasted, kRetryAfter, kRefusalStandsForMax));
  } else if (*need == Need::has) {
    errand.is_doubted = false;
    rest(Errand::Answer::has, kHasStandsFor + errands_.size() * kHasStandsPerSpan);
  } else if (*need == Need::lacks && errand.step == Errand::Step::asking) {
    if (errand.answer < Errand::Answer::refused) errand.answer = Errand::Answer::none;
    errand.step = Errand::Step::putting;
    queue_of(span).spans.insert(span);
  } else {
    rest(Errand::Answer::later, kAskAgainAfter);
  }
}

bool Courier::has_room(const Queue& queue) {
  uint64_t bytes_max = &queue == &live_ ? kLivePutBytesMax : kSealedPutBytesMax;
  if (&queue == &live_ && office_.is_remote()) {
    while (!live_puts_.empty() && live_puts_.front().first < runtime_.now() - 1s)
      live_puts_.pop_front();
    uint64_t crossed_bytes = 0;
    for (const auto& [at, bytes] : live_puts_) crossed_bytes += bytes;
    bytes_max = std::min(bytes_max, kLivePutBytesMin + crossed_bytes);
  }
  return queue.under_way.size() < kPutsMax && queue.bytes_under_way < bytes_max;
}

void Courier::put_more() {
  for (Queue* queue : {&live_, &sealed_}) {
    while (!queue->spans.empty() && has_room(*queue) && was_open_ && is_open() &&
           !herald_.is_introducing()) {
      const SpanId span = *queue->spans.begin();
      const bool is_needless = is_in_stock(span) || !origin_of(span);
      if (!is_needless && queue == &live_ && waits_for_backlog(span.range.last)) break;
      if (queue == &sealed_ && runtime_.now() < sealed_wait_until_) break;
      queue->spans.erase(span);
      if (is_needless) {
        errands_.erase(span);
      } else {
        queue->under_way.insert(span);
        queue->bytes_under_way += span.size_bytes;
        put(span);
      }
    }
  }
  if (sealed_.under_way.empty()) {
    backlog_since_.reset();
    backlog_bytes_ = live_bytes_beside_backlog_ = 0;
  } else if (!backlog_since_) {
    backlog_since_ = runtime_.now();
  }
}

void Courier::put(const SpanId& span) {
  if (span.kind == SpanKind::live) {
    return cache_.live.read(span, [this, span](Result<LiveSpan> live) {
      if (!live.ok()) return was_put(span, live.status());
      office_.door.put(source_, *std::move(live), office_.checked,
                       std::bind_front(&Courier::was_put, this, span));
    });
  }
  cache_.sealed.read_proof(span, [this, span](const Result<SpanProof>& proof) {
    const std::optional<std::string> path = cache_.sealed.shelf()->path_of(span);
    if (!proof.ok()) return was_put(span, proof.status());
    if (!path) return was_put(span, not_found("it has left the cache"));
    // The office checks the bytes, so the cache does that only if it complains.
    office_.door.put(source_, *proof, *path, office_.checked,
                     [this, proof = *proof](const Result<Need>& need) {
                       const Status& error = need.status();
                       if (absl::IsPermissionDenied(error) && proof.is_by_packets()) {
                         cache_.sealed.remove(proof.span);
                       } else if (!error.ok() && !absl::IsUnavailable(error) &&
                                  !absl::IsResourceExhausted(error)) {
                         cache_.sealed.check(proof);
                       }
                       was_put(proof.span, need);
                     });
  });
}

void Courier::was_put(const SpanId& span, const Result<Need>& need) {
  queue_of(span).under_way.erase(span);
  queue_of(span).bytes_under_way -= span.size_bytes;
  if (span.kind == SpanKind::sealed && office_.is_remote() && absl::IsUnavailable(need.status()))
    sealed_wait_until_ = runtime_.now() + kRetryAfter + 2 * kSurveyEvery;
  if (span.kind == SpanKind::live && office_.is_remote() && need.ok())
    live_puts_.emplace_back(runtime_.now(), span.size_bytes);
  errands_.at(span).was_put |= need.ok();
  if (need.ok()) errands_.at(span).failing_since.reset();
  if (need.ok() && span.kind == SpanKind::sealed && office_.is_remote() && backlog_since_) {
    backlog_bytes_ += span.size_bytes;
    const Duration took = runtime_.now() - *backlog_since_;
    if (backlog_lasts()) backlog_bytes_per_s_ = backlog_bytes_ * 1000 / (took / 1ms);
  }
  answered(span, need);
  put_more();
}

bool Courier::is_delivered(const SpanId& span) const {
  if (stock() == nullptr) return office_.door.knows_sources();
  // What has come since the office was last heard may be of a history that it does not know.
  if (office_.is_remote() && !is_open() && span.kind == SpanKind::live && !origin_of(span))
    return false;
  const auto errand = errands_.find(span);
  return is_in_stock(span) ||
         (errand != errands_.end() &&
          (errand->second.answer == Errand::Answer::has ||
           (errand->second.answer == Errand::Answer::refused && !office_.is_remote())));
}

uint64_t Courier::note_dropped(const SpanId& span) {
  if (is_delivered(span)) return 0;
  const std::optional<SpanOrigin> origin = origin_of(span);
  // Only of the history that was heard last can the stock's positions tell anything.
  if (!office_.is_remote() || (has_ever_opened_ && doubtful_bytes_ == 0) || !origin ||
      !cache_.heads.is_current(*origin))
    return span.size_bytes;
  if (doubtful_bytes_ == 0) doubtful_ = span.range;
  doubtful_ = {std::min(doubtful_.after, span.range.after),
               std::max(doubtful_.last, span.range.last)};
  doubtful_bytes_ += span.size_bytes;
  return 0;
}

uint64_t Courier::settle_doubt() {
  if (!was_open_ || !is_open() || herald_.is_introducing()) return 0;
  const uint64_t bytes = std::exchange(doubtful_bytes_, 0);
  return !stock()->by_hash && stock()->rows.covers(doubtful_) ? 0 : bytes;
}

bool Courier::wants_newer_proof(const SpanId& span) const {
  const auto errand = errands_.find(span);
  return errand != errands_.end() && errand->second.answer != Errand::Answer::none &&
         errand->second.answer < Errand::Answer::refused &&
         runtime_.now() - errand->second.answered_at >= kNewerProofAfter && is_open() &&
         !stock()->sealed.covers(span.range);
}

std::optional<Status> Courier::outcome_of(const SpanId& span, Duration since) const {
  const auto found = errands_.find(span);
  if (found == errands_.end()) return is_delivered(span) ? std::optional(ok()) : std::nullopt;
  const Errand& errand = found->second;
  if (errand.was_put || errand.answer == Errand::Answer::has) return ok();
  if (errand.answer == Errand::Answer::refused) return errand.failure;
  if (errand.answer == Errand::Answer::later) return ok();
  if (!errand.failure.ok() && errand.failed_at >= since) return errand.failure;
  return std::nullopt;
}

std::optional<Position> Courier::waiting_after() const {
  if (waiting_bytes_ == 0) return std::nullopt;
  for (const auto& [span, errand] : errands_) {
    if (!errand.is_settled() && !is_in_stock(span)) return span.range.after;
  }
  return std::nullopt;
}

std::optional<Alarm> Courier::stuck_alarm() const {
  const Status why = hindrance();
  if (why.ok()) return std::nullopt;
  return Alarm{"spans_stuck",
               fmt::format("the oldest span of {} that the office {} lacks does not get there: {}",
                           source_, office_.name, message_of(why)),
               "Look at that office's alarms and disks, and check that the WAN passes large "
               "packets. The cache keeps the span."};
}

Status Courier::hindrance() const {
  if (waiting_bytes_ == 0 || !is_open()) return ok();
  for (const auto& [span, errand] : errands_) {
    if (errand.is_settled() || is_in_stock(span)) continue;
    const bool lasts =
        errand.failing_since && errand.failed_at - *errand.failing_since >= kHinderedAfter;
    return lasts && runtime_.now() - errand.failed_at <= kFailuresApartMax ? errand.failure : ok();
  }
  return ok();
}

}  // namespace weir::gateway
