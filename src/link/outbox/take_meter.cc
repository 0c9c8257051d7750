#include "link/outbox/take_meter.h"

#include <algorithm>
#include <utility>

namespace weir {
namespace {

// A take is seen up to a tick late, so a round is right to about 2%.
constexpr int kRoundTicks = 32;
constexpr int kQuickRoundTicks = 6;
// Files that leave all at once may only have met a second stall.
constexpr size_t kQuickRoundTakes = 3;

}  // namespace

void TakeMeter::wrote(bool is_late) {
  if (!round_.began) return;
  ++round_.written;
  round_.late += is_late ? 1 : 0;
}

std::optional<Takes> TakeMeter::took(size_t files, uint64_t bytes, Duration now,
                                     double expected_bytes_per_s) {
  const Duration gap = now - std::exchange(took_at_, now);
  const Duration stall = 3 * long_gap_ + 2 * tick_;
  long_gap_ = std::max(std::min(gap, 3 * stall), long_gap_ * 7 / 8);
  // If files leave in bursts, a round must begin and end at the same point of one.
  const bool is_edge = 2 * gap + tick_ >= long_gap_;
  if (!round_.began || gap > stall) {
    restart(round_.files_to_skip - std::min(files, round_.files_to_skip));
    if (round_.files_to_skip == 0 && is_edge) round_.began = now;
    return std::nullopt;
  }
  ++round_.takes;
  round_.files += files;
  round_.bytes += bytes;
  // The sizes of an earlier sender's files are not known.
  if (!is_edge || round_.bytes == 0 || round_.files < 2) return std::nullopt;

  const Duration length = now - *round_.began;
  const auto all_bytes = static_cast<double>(round_.bytes);
  const Duration held_for = length - tick_ * round_.files;
  const Takes takes{.file_bytes = all_bytes / round_.files,
                    .bytes_per_s = all_bytes / to_seconds(length),
                    .any_late = round_.late > 0,
                    .is_held = 4 * round_.late >= 3 * round_.written && held_for > tick_ / 2};
  const bool is_clear = length >= kQuickRoundTicks * tick_ && round_.takes >= kQuickRoundTakes &&
                        takes.is_held && differ_clearly(takes.bytes_per_s, expected_bytes_per_s);
  if (length < kRoundTicks * tick_ && !is_clear) return std::nullopt;
  round_ = {.began = now};
  return takes;
}

}  // namespace weir
