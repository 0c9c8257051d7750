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
constexpr uint64_t kPutBytesMax = 128 << 20;
// An office would count a short break as files that the diode has lost.
constexpr size_t kMissedHeadsMax = 64;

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

void Courier::hear(const Upload& upload, const std::vector<LiveCache::Entry>& spans) {
  Arrival arrival{source_, upload.start.substr(0, upload.head.signed_bytes), upload.size,
                  upload.patient()};
  if (!is_open()) {
    if (!missed_after_) missed_after_ = cache_.heads.serial();
    arrival.waited = true;
    if (!upload.offer.is_handed_over && missed_.size() < kMissedHeadsMax)
      missed_.push_back(std::move(arrival));
    return;
  }
  heed(*stock());
  // A pile comes faster than an office takes it, so its spans wait their turn.
  for (const LiveCache::Entry& span : spans) {
    if (upload.patient() || stock()->covers(span.proof.span)) continue;
    arrival.spans.push_back({span.proof, *span.bytes});
  }
  if (upload.offer.is_handed_over && arrival.spans.empty()) return;
  office_.door.hear(std::move(arrival),
                    office_.checked == Checked::by_this_process ? &upload.head : nullptr);
  if (!upload.patient()) return;
  for (const LiveCache::Entry& span : spans) hurry(span.proof.span);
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
  if (now == nullptr || now->covers(span)) return;
  if (span.kind == SpanKind::sealed && office_.checked == Checked::no && !errands_.contains(span) &&
      has_been_sent_all_rows(span, *now)) {
    merging_until_.try_emplace(span, runtime_.now() + kMergePatience);
    return;
  }
  const auto [errand, is_new] = errands_.try_emplace(span);
  if (errand->second.step != Errand::Step::resting) return;
  if (is_new || errand->second.is_settled()) waiting_bytes_ += span.size_bytes;
  errand->second = {.step = Errand::Step::asking};
  to_ask_.spans.insert(span);
  ask();
}

void Courier::tick() {
  const Stock* now = stock();
  if (now == nullptr) return;
  if (runtime_.now() >= survey_at_) survey(*now);
  heed(*now);
  ask();
  put_more();
}

void Courier::heed(const Stock& stock) {
  const bool has_opened = !std::exchange(was_open_, stock.refusal.empty());
  if (!was_open_ || (!has_opened && generation_ == stock.generation && keys_ == stock.keys)) return;
  generation_ = stock.generation;
  keys_ = stock.keys;
  told_epochs_.clear();
  for (auto& [span, errand] : errands_) errand.ask_at = runtime_.now();
  survey_at_ = runtime_.now();
  if (const std::optional<uint64_t> after = std::exchange(missed_after_, std::nullopt)) {
    tell_heads([&](const KeptHead& head) { return head.serial > *after; });
    if (missed_.size() == kMissedHeadsMax) missed_.clear();
    for (Arrival& arrival : std::exchange(missed_, {}))
      office_.door.hear(std::move(arrival), nullptr);
  }
}

void Courier::tell_heads(absl::FunctionRef<bool(const KeptHead&)> chosen) {
  for (const KeptHead& head : cache_.heads.all()) {
    if (chosen(head)) office_.door.hear({source_, head.bytes, head.file_bytes, true}, nullptr);
  }
}

void Courier::survey(const Stock& stock) {
  const Duration now = runtime_.now();
  std::erase_if(errands_, [&](const auto& errand) {
    return errand.second.step == Errand::Step::resting &&
           (stock.covers(errand.first) || !origin_of(errand.first));
  });
  for (const auto& [span, entry] : cache_.live.spans()) {
    if (now - entry.came_at < kLivePatience || stock.covers(span)) continue;
    errands_.try_emplace(span, Errand{.ask_at = now});
  }
  std::erase_if(merging_until_, [&](const auto& merging) {
    return now >= merging.second || !has_been_sent_all_rows(merging.first, stock);
  });
  const auto& sealed = cache_.sealed.spans();
  for (auto next = sealed.begin(); next != sealed.end();) {
    if (stock.covers(next->first)) {
      // Go on with the last span that begins in this run, since that one may reach beyond it.
      const Range run =
          *std::ranges::lower_bound(stock.sealed.runs, next->first.range.last, {}, &Range::last);
      const auto last = std::prev(sealed.lower_bound({.range = {run.last, {}}}));
      next = last->first > next->first ? last : std::next(next);
      continue;
    }
    if (next->second.is_ready() && !merging_until_.contains(next->first)) {
      errands_.try_emplace(next->first, Errand{.ask_at = now});
    }
    ++next;
  }

  waiting_bytes_ = refused_spans_ = 0;
  for (auto& [span, errand] : errands_) {
    waiting_bytes_ += errand.is_settled() || stock.covers(span) ? 0 : span.size_bytes;
    refused_spans_ += errand.answer == Errand::Answer::refused ? 1 : 0;
    if (errand.step != Errand::Step::resting || now < errand.ask_at || !stock.refusal.empty()) {
      continue;
    }
    errand.step = Errand::Step::asking;
    to_ask_.spans.insert(span);
  }
  survey_at_ = now + std::max<Duration>(kSurveyEvery, errands_.size() * kSurveyPausePerSpan);
}

void Courier::ask() {
  if (to_ask_.under_way > 0 || to_ask_.spans.empty() || !is_open()) return;
  std::vector<SpanQuestion> questions;
  while (!to_ask_.spans.empty() && questions.size() < Door::kQuestionsMax) {
    const SpanId span = to_ask_.spans.extract(to_ask_.spans.begin()).value();
    const std::optional<SpanOrigin> origin = origin_of(span);
    if (!origin) {
      errands_.erase(span);
      continue;
    }
    questions.push_back({span, *origin});
    if (!told_epochs_.insert(origin->epoch).second) continue;
    tell_heads([&](const KeptHead& head) { return head.origin.epoch == origin->epoch; });
  }
  if (questions.empty()) return;
  ++to_ask_.under_way;
  office_.door.ask(source_, questions, [this, questions](Result<std::vector<Need>> needs) {
    --to_ask_.under_way;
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
    errand.failed_at = now;
    const bool is_refused =
        errand.step == Errand::Step::putting && absl::IsPermissionDenied(need.status());
    if (!is_refused) return rest(errand.answer, kRetryAfter);
    last_refusal_ = need.status();
    const Duration lasted =
        errand.answer == Errand::Answer::refused ? now - errand.answered_at : 0s;
    rest(Errand::Answer::refused, std::clamp(2 * lasted, kRetryAfter, kRefusalStandsForMax));
  } else if (*need == Need::has) {
    rest(Errand::Answer::has, kHasStandsFor + errands_.size() * kHasStandsPerSpan);
  } else if (*need == Need::lacks && errand.step == Errand::Step::asking) {
    if (errand.answer != Errand::Answer::refused) errand.answer = Errand::Answer::none;
    errand.step = Errand::Step::putting;
    queue_of(span).spans.insert(span);
  } else {
    rest(Errand::Answer::later, kAskAgainAfter);
  }
}

void Courier::put_more() {
  for (Queue* queue : {&live_, &sealed_}) {
    while (queue->under_way < kPutsMax && queue->bytes_under_way < kPutBytesMax &&
           !queue->spans.empty() && is_open()) {
      const SpanId span = queue->spans.extract(queue->spans.begin()).value();
      if (stock()->covers(span) || !origin_of(span)) {
        errands_.erase(span);
      } else {
        ++queue->under_way;
        queue->bytes_under_way += span.size_bytes;
        put(span);
      }
    }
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
  --queue_of(span).under_way;
  queue_of(span).bytes_under_way -= span.size_bytes;
  errands_.at(span).was_put |= need.ok();
  answered(span, need);
  put_more();
}

bool Courier::is_settled(const SpanId& span) const {
  const Stock* now = stock();
  if (now == nullptr || now->covers(span)) return true;
  const auto errand = errands_.find(span);
  return errand != errands_.end() && errand->second.is_settled();
}

bool Courier::wants_newer_proof(const SpanId& span) const {
  const auto errand = errands_.find(span);
  return errand != errands_.end() && errand->second.answer != Errand::Answer::none &&
         errand->second.answer != Errand::Answer::refused &&
         runtime_.now() - errand->second.answered_at >= kNewerProofAfter && is_open() &&
         !stock()->sealed.covers(span.range);
}

std::optional<Status> Courier::outcome_of(const SpanId& span, Duration since) const {
  const auto found = errands_.find(span);
  if (found == errands_.end()) return is_settled(span) ? std::optional(ok()) : std::nullopt;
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
    if (!is_settled(span)) return span.range.after;
  }
  return std::nullopt;
}

}  // namespace weir::gateway
