// Which history a span is of. It may have waited at a gateway for weeks, so the head that it was
// sent with need not be known here. Its sender's epoch then tells, if only one history has that.
#include <algorithm>

#include "office/cluster/requests.h"
#include "office/lineage/fork_watch.h"
#include "store/lineage/history.h"

namespace weir::office {
namespace {

// Time for the sender's next few files, or for a peer's word of a fork.
constexpr Duration kManifestPatience = 2s;
constexpr size_t kUnheardEpochsMax = 256;
constexpr size_t kSendersMax = 100'000;

// How much of the head's history has expired in an earlier era, as that era's break proves.
Position expired_of(const Head& head, const OfficeStore& store) {
  Position end;
  for (size_t index = 0; index < store.breaks().size(); ++index) {
    const LineageBreak& facts = store.breaks()[index];
    if (!head.landmarks.contains(facts.old_end())) continue;
    const storage::Era& era = store.history().ingesters()[index]->era();
    if (index < store.history().first_kept_era()) end = std::max(end, facts.old_last);
    if (era.floor().position() > era.origin())
      end = std::max(end, std::min(facts.old_last, era.floor().position()));
  }
  return end;
}

Position shared_by(const Head& head, const OfficeStore& store) {
  return std::max(head.parting.value_or(Parting{}).shared.position, expired_of(head, store));
}

}  // namespace

std::optional<ForkWatch::Claim> ForkWatch::judge(const SpanOrigin& origin) {
  const Head* head = heads_.with(origin.head);
  if (head != nullptr && !head->may_be_ended) return claim_of(*head);
  if (head == nullptr && is_retired(origin.epoch, origin.head.position)) return Claim::retired;
  bool is_shared = is_in_an_ended_era(origin.epoch);
  bool is_own =
      origin.epoch == 0 || std::ranges::count(store_.epochs(), origin.epoch, &Epoch::id) > 0;
  bool is_anothers = false;
  bool is_passed = false;  // a later manifest of its sender has come
  for (const Head& one : heads_.all()) {
    if (std::ranges::count(one.manifest.epochs, origin.epoch, &Epoch::id) == 0) continue;
    const bool follows = claim_of(one) == Claim::own;
    is_shared |= !follows && one.epoch() == origin.epoch;
    (follows ? is_own : is_anothers) = true;
    is_passed |= !one.may_be_ended && one.tip().position >= origin.head.position;
  }
  if (head == nullptr && is_own && !is_shared) return Claim::own;
  // A span may overtake its manifest.
  if (head != nullptr || !is_passed) {
    if (unheard_epochs_.size() >= kUnheardEpochsMax) unheard_epochs_.clear();
    const Duration since = unheard_epochs_.try_emplace(origin.epoch, runtime_.now()).first->second;
    if (runtime_.now() - since < kManifestPatience) return std::nullopt;
  }
  const bool has_had_a_rival = fork_ || has_set_any_aside();
  return is_shared || is_anothers || has_had_a_rival ? Claim::retired : Claim::own;
}

void ForkWatch::note_sent(const SpanId& span, const SpanOrigin& origin) {
  if (Head* head = heads_.with(origin.head)) {
    head->landmarks.insert(span.last());
  } else if (span.range.last > store_.applied().position && senders_.size() < kSendersMax) {
    senders_.emplace(span.last(), origin);
  }
}

// All who are in one epoch have one history, unless a plant was resumed with its memory.
Position ForkWatch::stored_through(const SpanOrigin& origin) const {
  if (const Head* head = heads_.with(origin.head)) return shared_by(*head, store_);
  std::vector<LineageExtent> eras = store_.lineages();
  for (const Head& one : heads_.all())
    eras.push_back({one.manifest.lineage, one.manifest.epochs, expired_of(one, store_)});
  Position through;
  for (const LineageExtent& era : eras) {
    const auto epoch = std::ranges::find(era.epochs, origin.epoch, &Epoch::id);
    if (epoch == era.epochs.end()) continue;
    const bool is_last = std::next(epoch) == era.epochs.end();
    through = std::max(through,
                       is_last ? era.last : std::min(era.last, std::next(epoch)->follows.position));
  }
  if (is_in_an_ended_era(origin.epoch) && origin.epoch == newest_epoch(record_.path.head)) {
    through = std::min(through, record_.breaks.back().facts.shared_through);
  }
  for (const Head& one : heads_.all()) {
    if (one.epoch() != origin.epoch || claim_of(one) == Claim::own) continue;
    through = std::min(through, shared_by(one, store_));
  }
  return through;
}

bool ForkWatch::store_has(const SpanId& span, const SpanOrigin& origin) const {
  if (span.range.last <= stored_through(origin)) return true;
  return std::ranges::any_of(store_.history().ingesters(), [&](const auto& ingester) {
    const storage::Era& era = ingester->era();
    const auto found = era.entries().find(span.range.last);
    return found != era.entries().end() && span.range.last <= era.read_through() &&
           found->second.stored.header().last.hash == span.last_hash;
  });
}

}  // namespace weir::office
