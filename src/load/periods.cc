#include "load/periods.h"

#include <algorithm>
#include <utility>

#include "load/cell.h"

namespace weir::load {
namespace {

constexpr int kHourS = 3600;

bool is_western_offset(int west_s) {
  // Newfoundland in summer and winter, Venezuela until 2016, and the Marquesas.
  constexpr std::array kHalfHours = {5, 7, 9, 19};
  if (west_s % kHourS == 0) return west_s > 0 && west_s <= 12 * kHourS;
  return std::ranges::any_of(kHalfHours, [&](int halves) { return west_s == halves * kHourS / 2; });
}

}  // namespace

void PeriodFinder::observe(const DateText& date, int64_t local_s,
                           const std::optional<absl::TimeZone>& zone, std::string_view text,
                           uint64_t line, Doubts& doubts) {
  const Span now{local_s, date.second_of_day, -date.offset_s.value_or(0)};
  if (now.end_s <= 0 && !date.could_be_period) return;
  if (const std::optional<Span> last = std::exchange(last_, now)) {
    if (now.start_s < now.end_s && now.end_s - now.start_s == last->end_s - last->start_s &&
        (now.start_s == last->end_s || now.end_s == last->start_s)) {
      doubts.raise(Doubt::time_format,
                   "line {}: {} is a period. Keep only its start or its end, or pass over one with "
                   "%* in a layout's time_format.",
                   line, shown(text));
    }
    const bool clocks_went_back = now.local_s == last->local_s && now.end_s == last->end_s + kHourS;
    behaves_like_offset_ |=
        clocks_went_back || (now.end_s == last->end_s && now.start_s != last->start_s);
  }
  const bool is_real = is_western_offset(now.end_s);
  if (!date.could_be_period && now.end_s <= 12 * kHourS && now.end_s % (kHourS / 4) == 0) return;
  if (is_real && zone) {
    const int zone_s = zone->At(absl::FromUnixSeconds(local_s + now.end_s)).offset;
    if (zone_s == -now.end_s) return;
    contradicts_zone_ |= *zone != absl::UTCTimeZone();
  }
  end_min_s_ = std::min(end_min_s_, now.end_s);
  end_max_s_ = std::max(end_max_s_, now.end_s);
  std::string& first = is_real ? unconfirmed_ : no_offset_;
  if (first.empty()) first = fmt::format("line {}: {}", line, shown(text));
}

void PeriodFinder::finish(Doubts& doubts) const {
  if (doubts.has(Doubt::time_format)) return;
  if (!no_offset_.empty()) {
    doubts.raise(Doubt::time_format,
                 "{} is a period. Keep only its start or its end, or pass over one with %* in a "
                 "layout's time_format.",
                 no_offset_);
  } else if (!unconfirmed_.empty() &&
             (contradicts_zone_ || !behaves_like_offset_ || end_max_s_ - end_min_s_ > kHourS)) {
    doubts.raise(
        Doubt::time_format,
        "{} could be a period, or a time west of UTC. Of a period, keep only the start or "
        "the end. Else give --zone a zone that has this offset, or a layout's time_format with %z.",
        unconfirmed_);
  }
}

}  // namespace weir::load
