#include "plant/replica/seal_copier.h"

#include <algorithm>

#include "base/log.h"

namespace weir {
namespace {

constexpr Duration kPollInterval = 50ms;
// A peer's report takes up to 0.5 s. The largest seal takes 3 s, and 14 s on a crowded machine.
constexpr Duration kPatienceMin = 1s;
constexpr Duration kPatienceMax = 30s;

}  // namespace

SealCopier::SealCopier(Runtime& runtime, Store& store, SpanExchange& exchange,
                       const PeerReports& reports, Duration seal_interval,
                       std::function<void(const Status&)> disagreed)
    : runtime_(runtime),
      store_(store),
      exchange_(exchange),
      reports_(reports),
      patience_(std::clamp(seal_interval / 2, kPatienceMin, kPatienceMax)),
      disagreed_(std::move(disagreed)) {}

void SealCopier::set_following(bool following) {
  following_ = following;
  poll();
}

void SealCopier::seal_closed(Position last) {
  closed_at_.emplace(last, runtime_.now());
  poll();
}

bool SealCopier::holds() const { return following_ && store_.sealed().position >= own_through_; }

void SealCopier::poll() {
  polling_.renew();
  const Position sealed = store_.sealed().position;
  closed_at_.erase(closed_at_.begin(), closed_at_.upper_bound(sealed));
  if (!closed_at_.empty() && holds() && runtime_.now() - closed_at_.begin()->second > patience_) {
    give_up();
  }
  store_.hold_sealing(holds());
  if (closed_at_.empty()) return;
  runtime_.after(kPollInterval, polling_.guard([this] { poll(); }));
  if (!holds() || copying_) return;
  const Position oldest = closed_at_.begin()->first;
  if (const NodeName* holder = reports_.holder_of_seal(oldest)) copy_from(*holder, oldest);
}

void SealCopier::copy_from(const NodeName& peer, Position through) {
  copying_ = true;
  exchange_.copy_seals(store_.source(), peer, through,
                       lifetime_.guard([this](const Status& copied) {
                         copying_ = false;
                         if (copied.ok()) {
                           ++copied_seals_;
                         } else {
                           log::info("sealing without a peer's help: {}", message_of(copied));
                           if (absl::IsFailedPrecondition(copied)) disagreed_(copied);
                           give_up();
                         }
                         poll();
                       }));
}

void SealCopier::give_up() {
  if (!closed_at_.empty()) own_through_ = closed_at_.rbegin()->first;
}

}  // namespace weir
