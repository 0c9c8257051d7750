#include "office/lineage/replay_sieve.h"

#include <algorithm>

#include "office/cluster/requests.h"

namespace weir::office {
namespace {

constexpr size_t kWaitingMax = 64;

}  // namespace

bool ReplaySieve::is_in_an_earlier_lineage(uint64_t epoch) const {
  if (record_.breaks.empty() || record_.retired_epochs.contains(epoch)) return false;
  std::vector<LineageExtent> earlier = store_.lineages();
  earlier.pop_back();
  return std::ranges::any_of(earlier, [&](const LineageExtent& one) {
    return std::ranges::count(one.epochs, epoch, &Epoch::id) > 0;
  });
}

bool ReplaySieve::may_be_replay(uint64_t epoch, const Landmark& head) const {
  if (!is_in_an_earlier_lineage(epoch)) return false;
  // An idle plant may stand where an earlier lineage has been.
  const std::optional<Descent>& followed = record_.breaks.back().followed;
  if (followed && followed->head.landmark() == head) return false;
  return std::ranges::any_of(
      store_.breaks(), [&](const LineageBreak& facts) { return head.position <= facts.old_last; });
}

std::optional<Landmark> ReplaySieve::telling_landmark(const Manifest& manifest) const {
  if (!is_in_an_earlier_lineage(newest_epoch(manifest)) || !record_.breaks.back().followed) {
    return std::nullopt;
  }
  const LineageBreak& facts = record_.breaks.back().facts;
  const auto found = std::ranges::find_if(manifest.landmarks, [&](const Landmark& landmark) {
    return facts.doubted_through < landmark.position && landmark.position <= facts.old_last;
  });
  if (found == manifest.landmarks.end() || *found == cleared_) return std::nullopt;
  return *found;
}

void ReplaySieve::check(uint64_t epoch, const Landmark& head, std::optional<Landmark> telling,
                        Callback<Result<Kind>> done) {
  const bool checks_head = may_be_replay(epoch, head);
  // Packets wait behind their manifest.
  if (!checks_head && !telling && waiting_ == 0) return done(Kind::other);
  ++waiting_;
  runtime_.offload(
      lane_,
      [snapshot = store_.snapshot(), lineage = store_.lineage(), head, checks_head, telling,
       newest_era = store_.breaks().size()]() -> Result<Kind> {
        const auto is_earlier = [&](const Landmark& landmark) -> Result<bool> {
          WEIR_ASSIGN(const Parting parting, snapshot->parting_from(lineage, {landmark}));
          return parting.shared == landmark && parting.era < newest_era;
        };
        WEIR_ASSIGN(const bool is_replay, checks_head ? is_earlier(head) : false);
        if (is_replay) return Kind::replay;
        // If this cannot be read, a late file stops the chain, which is safe.
        return telling && is_earlier(*telling).value_or(false) ? Kind::late : Kind::other;
      },
      lifetime_.guard([this, telling, done = std::move(done)](const Result<Kind>& kind) mutable {
        --waiting_;
        // Damage may never be mended. A refused file's packets would wait in a queue until then,
        // with all later ones behind them, and the chain would not count as halted.
        if (absl::IsDataLoss(kind.status())) return done(Kind::replay);
        if (!kind.ok() || *kind == Kind::replay) return done(kind);
        const bool had_all_eras = store_.complete_through().era == store_.breaks().size();
        if (*kind == Kind::other && telling && had_all_eras) cleared_ = telling;
        done(kind);
      }));
}

bool ReplaySieve::is_behind() const { return waiting_ >= kWaitingMax; }

}  // namespace weir::office
