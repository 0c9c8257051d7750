#include "link/send/describe.h"

#include "link/format/resend_code.h"

namespace weir {
namespace {

// The first epoch that a restored plant opened says just where it parted. An office has heard of an
// old one unless it has halted meanwhile, and then finds the place by the landmarks.
constexpr double kEpochBytes = 34;
constexpr size_t kEpochsListedMin = 16;
constexpr double kOldEpochsShare = 0.02;
constexpr double kRecentEpochsShare = 0.1;

// For each power of two, the ends of spans just before its last two multiples. So any position has
// one on each side that is no further from it than it is from the head, and successive manifests
// have most of them in common.
std::vector<Landmark> landmarks_of(const Store& store) {
  const uint64_t head = store.applied().position.value;
  std::vector<Landmark> landmarks;
  for (uint64_t step = 1; step < head; step *= 2) {
    const uint64_t multiple = (head - 1) / step * step;
    for (const Position target : {Position{multiple}, Position{multiple - step}}) {
      for (const SpanPtr& span : store.spans_after(target, 1)) {
        const Boundary& end = span->header().after;
        if (landmarks.empty() || end.position < landmarks.back().position) {
          landmarks.push_back(end.landmark());
        }
      }
    }
  }
  return landmarks;
}

}  // namespace

Manifest describe(const Store& store) {
  const std::vector<Epoch>& epochs = store.epochs();
  return {.lineage = store.lineage(),
          .epochs = {epochs.end() - std::min(epochs.size(), kEpochsListed), epochs.end()},
          .head = store.applied(),
          .landmarks = landmarks_of(store),
          .sending_after = store.applied().position,
          .kept_after = store.floor()};
}

Manifest describe(const Store& store, double file_bytes, Duration window) {
  Manifest manifest = describe(store);
  std::vector<Epoch>& epochs = manifest.epochs;
  const auto fitting = [&](double share) {
    return std::max(kEpochsListedMin, static_cast<size_t>(share * file_bytes / kEpochBytes));
  };
  // Age counts from the last election, so that the list changes only with another.
  const size_t recent = std::ranges::count_if(
      epochs, [&](const Epoch& one) { return epochs.back().log_time - one.log_time <= window; });
  const size_t listed = std::clamp(recent, fitting(kOldEpochsShare), fitting(kRecentEpochsShare));
  epochs.erase(epochs.begin(),
               epochs.end() - static_cast<ptrdiff_t>(std::min(listed, epochs.size())));
  return manifest;
}

Result<Range> range_asked(const Store& store, std::string_view code) {
  WEIR_ASSIGN(const Range asked, parse_resend_code(store.source(), store.lineage(), code));
  const Range kept{std::max(asked.after, store.floor().position),
                   std::min(asked.last, store.applied().position)};
  if (kept.after >= kept.last) {
    return not_found("the code asks for positions {} to {}, but this plant has only {} to {}",
                     asked.after + 1, asked.last, store.floor().position + 1,
                     store.applied().position);
  }
  // A span crosses whole.
  const SpanPtr last = store.spans_after(kept.last - 1, 1).front();
  return Range{kept.after, last->header().last.position};
}

}  // namespace weir
