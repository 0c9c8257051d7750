#include "office/lineage/parting_search.h"

#include <algorithm>

#include "office/lineage/succession.h"

namespace weir::office {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr std::string_view kLane = "office-partings";

}  // namespace

bool PartingSearch::continues(const Manifest& manifest) const {
  if (!finding_ || !finding_->parting.apart) return false;
  std::vector<Landmark> known = landmarks_in(finding_->manifest);
  known.push_back(*finding_->parting.apart);
  return std::ranges::any_of(landmarks_in(manifest), [&](const Landmark& landmark) {
    return landmark.position >= finding_->parting.apart->position &&
           std::ranges::count(known, landmark) > 0;
  });
}

// A plant's landmarks thin out as it moves on, so the closest two are kept from look to look.
void PartingSearch::look(const Manifest& manifest, Task found) {
  if (runtime_.now() < next_look_at_) return;
  next_look_at_ = Duration::max();
  std::vector<Landmark> landmarks = landmarks_in(manifest);
  if (continues(manifest)) {
    landmarks.push_back(finding_->parting.shared);
    landmarks.push_back(*finding_->parting.apart);
  }
  auto held_seal =
      store_.held_seal_shared_with(among_ == Among::applied ? std::vector<Landmark>() : landmarks);
  runtime_.offload(
      kLane,
      [snapshot = store_.snapshot(), manifest = manifest, landmarks = std::move(landmarks),
       held_seal = std::move(held_seal)]() mutable -> Result<Finding> {
        WEIR_ASSIGN(const Parting parting, snapshot->parting_from(manifest.lineage, landmarks));
        return Finding{std::move(manifest), parting, held_seal()};
      },
      lifetime_.guard([this, found = std::move(found)](Result<Finding> finding) mutable {
        next_look_at_ = runtime_.now() + kLookEvery;
        if (!finding.ok()) return;  // the store mends the file
        finding_ = *std::move(finding);
        if (found) found();
      }));
}

void PartingSearch::take_over(PartingSearch& other) {
  forget();
  finding_ = std::exchange(other.finding_, std::nullopt);
}

void PartingSearch::forget() {
  finding_.reset();
  next_look_at_ = Duration::min();
  lifetime_.renew();
}

}  // namespace weir::office
