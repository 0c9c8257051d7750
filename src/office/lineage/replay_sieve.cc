#include "office/lineage/replay_sieve.h"

#include <algorithm>

namespace weir::office {
namespace {

constexpr size_t kWaitingMax = 64;

}  // namespace

bool ReplaySieve::may_be_replay(uint64_t epoch, const Landmark& head) const {
  if (record_.breaks.empty() || record_.retired_epochs.contains(epoch)) return false;
  // An idle plant may stand where an earlier lineage has been.
  const std::optional<Descent>& followed = record_.breaks.back().followed;
  if (followed && followed->head.landmark() == head) return false;
  std::vector<LineageExtent> earlier = store_.lineages();
  earlier.pop_back();
  const auto reaches_head = [&](const LineageExtent& one) { return head.position <= one.last; };
  const auto has_epoch = [&](const LineageExtent& one) {
    return std::ranges::count(one.epochs, epoch, &Epoch::id) > 0;
  };
  return std::ranges::any_of(earlier, reaches_head) && std::ranges::any_of(earlier, has_epoch);
}

void ReplaySieve::check(uint64_t epoch, const Landmark& head, Callback<Result<bool>> done) {
  if (!may_be_replay(epoch, head)) return done(false);
  ++waiting_;
  runtime_.offload(
      lane_,
      [snapshot = store_.snapshot(), lineage = store_.lineage(), head,
       newest_era = store_.breaks().size()]() -> Result<bool> {
        WEIR_ASSIGN(const Parting parting, snapshot->parting_from(lineage, {head}));
        return parting.shared == head && parting.era < newest_era;
      },
      lifetime_.guard([this, done = std::move(done)](const Result<bool>& replay) mutable {
        --waiting_;
        // Damage may never be mended. A refused file's packets would wait in a queue until then,
        // with all later ones behind them, and the chain would not count as halted.
        done(absl::IsDataLoss(replay.status()) ? true : replay);
      }));
}

bool ReplaySieve::is_behind() const { return waiting_ >= kWaitingMax; }

}  // namespace weir::office
