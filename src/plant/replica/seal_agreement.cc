#include "plant/replica/seal_agreement.h"

#include <charconv>

#include "base/log.h"
#include "base/wire.h"

namespace weir {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kPatience = 10s;

}  // namespace

SealAgreement::SealAgreement(Runtime& runtime, PlantStore& store, SpanExchange& exchange,
                             const PeerReports& reports, Submit submit)
    : runtime_(runtime),
      store_(store),
      exchange_(exchange),
      reports_(reports),
      submit_(std::move(submit)) {}

void SealAgreement::approve(Position last, uint64_t fingerprint, Callback<bool> verdict) {
  if (candidates_.contains(last)) return verdict(false);
  candidates_.emplace(last, Candidate{fingerprint, std::move(verdict), runtime_.now()});
  poll();
}

void SealAgreement::applied(const Sealed& sealed) {
  first_.emplace(sealed.last, sealed.fingerprint);
  first_.erase(first_.begin(), first_.upper_bound(store_.sealed().position));
}

void SealAgreement::overruled(std::string_view name, std::string_view value) {
  Position last;
  std::from_chars(name.begin() + kSealPrefix.size(), name.end(), last.value);
  if (const Result<uint64_t> fingerprint = wire::decode<uint64_t>(value); fingerprint.ok()) {
    overruled_[last] = *fingerprint;
  }
}

std::optional<uint64_t> SealAgreement::agreed(Position last) const {
  for (const auto* decisions : {&overruled_, &first_}) {
    if (const auto found = decisions->find(last); found != decisions->end()) return found->second;
  }
  return std::nullopt;
}

void SealAgreement::poll() {
  polling_.renew();
  for (auto next = candidates_.begin(); next != candidates_.end();) {
    auto& [last, candidate] = *next;
    const bool needless = last <= store_.sealed().position || file_ending_at(last);
    // With the peers' files gone there is nothing to agree with. Nor could the log say: a node
    // that is so far behind applies no entry until it has this file.
    if (needless || agreed(last) == candidate.fingerprint || reports_.has_dropped_seal(last)) {
      candidate.verdict(!needless);
      next = candidates_.erase(next);
    } else {
      if (!candidate.busy) pursue(last, candidate);
      ++next;
    }
  }
  if (!candidates_.empty()) runtime_.after(kPollInterval, polling_.guard([this] { poll(); }));
}

// A peer's file comes first even if the log names no winner: release 0.1.0 logged none.
void SealAgreement::pursue(Position last, Candidate& candidate) {
  const bool patient = runtime_.now() - candidate.since < kPatience;
  if (const NodeName* holder = reports_.holder_of_seal(last); holder != nullptr && patient) {
    candidate.busy = true;
    return exchange_.copy_seals(store_.source(), *holder, last,
                                lifetime_.guard([this, last](const Status& /*seen_at_next_poll*/) {
                                  if (candidates_.contains(last)) candidates_[last].busy = false;
                                }));
  }
  if (!agreed(last)) {
    if (reports_.has_listened()) propose(last, encode_entry(Sealed{last, candidate.fingerprint}));
  } else if (!patient) {
    log::warning("no peer serves the agreed file of the seal at {}; this node's replaces it", last);
    candidate.since = runtime_.now();
    propose(last, encode_entry(Note{fmt::format("{}{}", kSealPrefix, last),
                                    wire::encode(candidate.fingerprint)}));
  }
}

void SealAgreement::propose(Position last, SharedBytes entry) {
  candidates_.at(last).busy = true;
  ++proposals_;
  submit_(std::move(entry), lifetime_.guard([this, last](const Status& saved) {
    --proposals_;
    if (!candidates_.contains(last)) return;
    candidates_[last].busy = false;
    // Patience is with the peers, and is not used up by the want of a quorum.
    if (!saved.ok()) candidates_[last].since = runtime_.now();
    if (saved.ok()) poll();
  }));
}

SpanPtr SealAgreement::file_ending_at(Position last) const {
  const std::vector<SpanPtr> spans = store_.spans_after(last - 1, 1);
  const bool found = !spans.empty() && spans[0]->header().kind == SpanKind::sealed &&
                     spans[0]->header().last.position == last;
  return found ? spans[0] : nullptr;
}

std::map<Position, uint64_t> SealAgreement::overruled_files() const {
  std::map<Position, uint64_t> held = overruled_;
  std::erase_if(held, [this](const auto& seal) {
    const SpanPtr file = file_ending_at(seal.first);
    return !file || file->fingerprint() != seal.second;
  });
  return held;
}

// Only once a peer has the right file, or this might be the last copy of its rows.
void SealAgreement::replace_overruled_files() {
  if (store_.stats().damaged_spans > 0) return;
  for (const auto& [last, fingerprint] : overruled_) {
    const SpanPtr file = file_ending_at(last);
    if (!file || file->fingerprint() == fingerprint) continue;
    for (const NodeName& peer : reports_.peers()) {
      const NodeReport* report = reports_.fresh(peer);
      if (report == nullptr || !report->overruled_files.contains(last)) continue;
      if (report->overruled_files.at(last) == fingerprint) return store_.discard_file(last);
    }
  }
}

}  // namespace weir
