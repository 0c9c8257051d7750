#include "plant/held_files.h"

#include <cmath>

#include "base/wall.h"
#include "link/plan/forecast.h"
#include "plant/write_request.h"

namespace weir {

void HeldFiles::update(const Store& store, Duration log_time, Position carried) {
  const Position sealed = store.sealed().position;
  const bool has_new = counted_through_ < sealed;
  for (const SpanPtr& span :
       has_new ? store.spans_after(counted_through_) : std::vector<SpanPtr>()) {
    const SpanHeader& header = span->header();
    if (header.last.position > sealed) break;
    const int64_t live_from_ns = add_saturating(header.last.wall_ns, -kBackFillAge.count());
    const File& file =
        files_.emplace_back(File{header.last,
                                 {span->size_bytes(), header.last.log_time - header.after.log_time},
                                 header.min_time_ns >= live_from_ns,
                                 header.max_time_ns >= live_from_ns});
    all_ += file.size;
    if (!file.is_live) continue;
    live_ += file.size;
    live_bytes_per_s_ = std::min(live_.bytes_per_s(), file.size.bytes_per_s());
  }
  counted_through_ = sealed;

  const Position floor = store.floor().position;
  for (; !files_.empty(); files_.pop_front()) {
    const File& file = files_.front();
    const bool is_held = is_young(file.last.log_time, log_time) || file.last.position > carried;
    if (is_held && file.last.position > floor) break;
    all_ -= file.size;
    if (file.is_live) live_ -= file.size;
  }
  if (has_new) foresee();
  if (log_time - store.applied().log_time > plan_.budget.seal_interval()) {
    live_bytes_per_s_ = 0;
    coming_bytes_ = 0;
  }
}

// A back-fill counts toward the link's load too, and so may lengthen its window.
void HeldFiles::foresee() {
  // A meter whose clock is unset puts an old sample in every file. The lightest then tells most.
  if (live_.length == 0s) {
    double least = std::numeric_limits<double>::infinity();
    for (const File& file : files_) {
      if (file.has_live) least = std::min(least, file.size.bytes_per_s());
    }
    live_bytes_per_s_ = std::isfinite(least) ? least : 0;
  }
  const auto live_until = [&](Duration window) {
    return live_bytes_per_s_ * to_seconds(std::max<Duration>(window - all_.length, 0s));
  };
  const double bytes_per_s = (static_cast<double>(all_.bytes) + live_until(kept_for_)) /
                             to_seconds(std::max(kept_for_, all_.length));
  const Workload load{.samples_per_s = std::max(bytes_per_s, 1.0), .bytes_per_sample = 1};
  coming_bytes_ =
      static_cast<uint64_t>(live_until(std::max(kept_for_, forecast(plan_, load).window)));
}

}  // namespace weir
