#include "gateway/plant_view.h"

#include <algorithm>
#include <ranges>

namespace weir::gateway {
namespace {

// A fresh file may come some seconds before the first of a pile of old ones.
constexpr size_t kSecondsRemembered = 10;
// By then a span's echoes have come, and an office has confirmed it.
constexpr Duration kDueAfter = 3s;
constexpr Duration kResendRememberedFor = 24h;

}  // namespace

void PlantView::hear(const Manifest& manifest, Duration now) {
  if (manifest.standing != Standing::leading) return;
  head_ = manifest.head.position;
  log_time_ = manifest.log_time;
  has_tail_ = manifest.tail_after.has_value();
  sealed_ = {manifest.sending_after, {}};
  for (const SealSum& seal : manifest.seals)
    sealed_.last = std::max(sealed_.last, seal.range.after);
  for (const Range& range : manifest.resending) note_resent(range, now);

  if (heard_.empty() || now - heard_.back().at >= 1s) heard_.push_back({now, sealed_.after, head_});
  heard_.back().sending_after = std::min(heard_.back().sending_after, manifest.sending_after);
  heard_.back().head = std::max(heard_.back().head, head_);
  window_after_ = std::min(window_after_, manifest.sending_after);
  furthest_ = std::max(furthest_, head_);
  if (heard_.size() <= kSecondsRemembered) return;
  heard_.pop_front();
  furthest_ = std::ranges::max(heard_, {}, &Heard::head).head;
  window_after_ = std::ranges::min(heard_, {}, &Heard::sending_after).sending_after;
}

void PlantView::note_resent(Range range, Duration now) {
  if (resent(now).last == Position{}) resent_ = range;
  resent_ = {std::min(resent_.after, range.after), std::max(resent_.last, range.last)};
  resent_at_ = now;
}

Range PlantView::resent(Duration now) const {
  return now - resent_at_ < kResendRememberedFor ? resent_ : Range{};
}

// The start of the newest seal shows an outage with the very first file after it.
Range PlantView::due(Duration now) const {
  for (const Heard& heard : heard_ | std::views::reverse) {
    if (now - heard.at >= kDueAfter) return {sealed_.after, std::max(sealed_.last, heard.head)};
  }
  return sealed_;
}

}  // namespace weir::gateway
