#include "office/replica/seal_wait.h"

namespace weir::office {
namespace {

// The plant spreads a new seal's shards over about 41 s. Meanwhile its live spans stay in memory.
constexpr Duration kWaitMax = 2min;
constexpr uint64_t kUnsealedBytesMax = 128 << 20;
// A gateway tells about once a second what it is solving.
constexpr Duration kSilenceMin = 2s;
constexpr Duration kSilenceMax = 15s;

}  // namespace

SealWait::SealWait(OfficeStore& store, const SealFiles& seal_files, const Inlet& inlet)
    : store_(store), seal_files_(seal_files), inlet_(inlet) {
  store_.hold_sealing(true);
}

void SealWait::tick(Duration now, const std::optional<Manifest>& newest, const Supply& supply) {
  const bool moved_on =
      std::exchange(sealed_, store_.sealed().position) != store_.sealed().position;
  if (moved_on || !seal_files_.seal_is_due()) {
    due_since_.reset();
    has_given_up_ = false;
  }
  if (seal_files_.seal_is_due()) {
    if (!due_since_) due_since_ = coming_at_ = now;
    if (supply.waiting_bytes > 0 || supply.filling_after == sealed_) coming_at_ = now;
    const Duration silence_max =
        std::clamp<Duration>(newest ? newest->budget.catch_up / 16 : 0s, kSilenceMin, kSilenceMax);
    has_given_up_ |= supply.crosses_a_wan || inlet_.mode() != Inlet::Mode::open ||
                     sealed_ < inlet_.refused_through() ||
                     now - std::max(coming_at_, inlet_.sealed_at()) > silence_max ||
                     now - *due_since_ > kWaitMax || store_.stats().live_bytes > kUnsealedBytesMax;
  }
  store_.hold_sealing(!has_given_up_);
}

}  // namespace weir::office
