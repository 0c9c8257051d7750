#include "office/fork_watch.h"

#include <algorithm>

#include "office/requests.h"
#include "office/succession.h"

namespace weir::office {
namespace {

// Two histories that were both heard within this are both being sent.
constexpr Duration kContestedWithin = 2s;
constexpr Duration kRetiredHeardFor = 10s;
constexpr size_t kRivalEpochsMax = 256;

}  // namespace

// If only the history that was set aside goes on, at the pace of a living plant, then the ruling
// was a mistake. Replays come faster, or out of order.
bool ForkWatch::is_still_sent(const Manifest& retired) {
  const Duration now = runtime_.now();
  if (retired.standing != Standing::leading) return false;
  if (!retired_since_ || retired_since_->session != retired.session ||
      abs((retired.log_time - retired_since_->log_time) - (now - retired_since_->at)) >
          kRetiredHeardFor / 4) {
    retired_since_ = Heard{retired.session, retired.log_time, now};
  }
  const std::optional<Duration> own_heard_at = hearing_.heard_at();
  return now - retired_since_->at >= kRetiredHeardFor &&
         (!own_heard_at || now - *own_heard_at >= kRetiredHeardFor);
}

ForkWatch::Claim ForkWatch::judge(const Manifest& manifest) {
  if (record_.retired_epochs.contains(newest_epoch(manifest))) {
    if (!is_still_sent(manifest)) return Claim::retired;
    declare("the history that was set aside is the only one being sent");
  } else if (manifest.lineage == 0 ||
             !store_.contradicts(manifest.lineage, manifest.epochs, manifest.head)) {
    return Claim::own;
  } else if (manifest.lineage != store_.lineage()) {
    declare("its plant has begun again from nothing");
  } else {
    declare(fmt::format("it is at position {}, by another way", manifest.head.position));
  }
  if (manifest.standing == Standing::leading) note_rival(manifest);
  return Claim::rival;
}

void ForkWatch::note_rival(const Manifest& manifest) {
  if (rival_ && manifest.session == rival_->session && manifest.counter <= rival_->counter) return;
  rival_ = manifest;
  rival_heard_at_ = runtime_.now();
  if (!fork_ || fork_->rival_epochs.size() >= kRivalEpochsMax) return;
  for (const uint64_t epoch : foreign_epochs(store_, manifest)) {
    if (std::ranges::count(fork_->rival_epochs, epoch) == 0) fork_->rival_epochs.push_back(epoch);
  }
}

void ForkWatch::declare(std::string evidence) {
  if (!fork_) fork_ = Fork{record_.rulings, runtime_.wall_ns(), std::move(evidence)};
}

void ForkWatch::adopt(const std::optional<Fork>& peers_fork) {
  if (!fork_ && peers_fork && peers_fork->rulings >= record_.rulings) fork_ = peers_fork;
}

void ForkWatch::heed_rulings() {
  if (!fork_ || fork_->rulings >= record_.rulings) return;
  fork_.reset();
  rival_.reset();
  retired_since_.reset();
}

void ForkWatch::heed_store() {
  if (!fork_) return;
  std::erase_if(fork_->rival_epochs, [this](uint64_t id) {
    return std::ranges::count(store_.epochs(), id, &Epoch::id) > 0;
  });
}

std::optional<Successor> ForkWatch::successor() const {
  const std::optional<Manifest>& own = hearing_.newest();
  if (!fork_ || (!rival_ && !own)) return std::nullopt;
  // A rival whose epochs are all beyond a gap passes for the chain's own, until a span shows it.
  if (!rival_) return successor_of_fork(store_, *own, {});
  Successor successor = successor_of_fork(store_, *rival_, own);
  const std::optional<Duration> own_heard_at = hearing_.heard_at();
  successor.contested = own_heard_at && *own_heard_at > rival_heard_at_ - kContestedWithin;
  return successor;
}

}  // namespace weir::office
