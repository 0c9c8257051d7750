#include "plant/held_files.h"

#include "link/plan/forecast.h"
#include "plant/write_request.h"

namespace weir {

void HeldFiles::note(const ClosedTick& tick) {
  const Boundary& last = tick.contents.header.last;
  const auto live_rows = std::ranges::count_if(
      tick.rows.time_ns, [&](int64_t time_ns) { return is_live(time_ns, last.wall_ns); });
  ticks_.push_back({last, static_cast<uint64_t>(live_rows)});
}

void HeldFiles::update(const Store& store, Duration log_time, Position carried) {
  const Position sealed = store.sealed().position;
  const bool has_new = counted_through_ < sealed;
  for (const SpanPtr& span :
       has_new ? store.spans_after(counted_through_) : std::vector<SpanPtr>()) {
    if (span->header().last.position > sealed) break;
    const File& file =
        files_.emplace_back(File{span->header().last, span->size_bytes(), live_part(*span)});
    bytes_ += file.bytes;
    live_ = {live_.rows + file.live.rows, live_.bytes + file.live.bytes};
  }
  counted_through_ = sealed;
  while (!ticks_.empty() && ticks_.front().last.position <= sealed &&
         log_time - ticks_.front().last.log_time >= plan_.budget.seal_interval()) {
    ticks_.pop_front();
  }

  const Position floor = store.floor().position;
  for (; !files_.empty(); files_.pop_front()) {
    const File& file = files_.front();
    const bool is_held = is_young(file.last.log_time, log_time) || file.last.position > carried;
    if (is_held && file.last.position > floor) break;
    bytes_ -= file.bytes;
    live_ = {live_.rows - file.live.rows, live_.bytes - file.live.bytes};
  }

  const double rate = live_bytes_per_s(log_time);
  if (has_new) window_ = window(rate);
  const auto of_a_window = static_cast<uint64_t>(rate * to_seconds(window_));
  coming_bytes_ = of_a_window - std::min(of_a_window, live_.bytes);
}

// A back-fill often packs better than live data, so a live row in a mixed file is taken to cost no
// less than those before it. If that is too much, it holds the back-fill, and the next files tell.
HeldFiles::Live HeldFiles::live_part(const Span& file) const {
  const SpanHeader& header = file.header();
  if (header.row_count == 0) return {};
  if (is_live(header.min_time_ns, header.last.wall_ns) &&
      is_live(header.max_time_ns, header.last.wall_ns)) {
    return {header.row_count, file.size_bytes()};
  }
  uint64_t rows = 0;
  for (const CountedTick& tick : ticks_) {
    const Position position = tick.last.position;
    if (header.after.position < position && position <= header.last.position)
      rows += tick.live_rows;
  }
  const auto size = static_cast<double>(file.size_bytes());
  const double each = std::max(size / static_cast<double>(header.row_count), bytes_per_live_row());
  return {rows, static_cast<uint64_t>(std::min(size, static_cast<double>(rows) * each))};
}

double HeldFiles::bytes_per_live_row() const {
  return static_cast<double>(live_.bytes) / static_cast<double>(std::max<uint64_t>(live_.rows, 1));
}

// That of the last seal interval, or of all the time that files are held, which outlasts a pause.
double HeldFiles::live_bytes_per_s(Duration log_time) const {
  const Duration interval = plan_.budget.seal_interval();
  uint64_t rows = 0;
  for (const CountedTick& tick : ticks_) {
    if (log_time - tick.last.log_time < interval) rows += tick.live_rows;
  }
  const Duration held = files_.empty() ? 0s : log_time - files_.front().last.log_time + interval;
  return std::max(static_cast<double>(rows) * bytes_per_live_row() / to_seconds(interval),
                  static_cast<double>(live_.bytes) / to_seconds(std::max(kept_for_, held)));
}

// A back-fill counts toward the link's load too, and so may lengthen its window.
Duration HeldFiles::window(double live_bytes_per_s) const {
  const double bytes_per_s =
      live_bytes_per_s + static_cast<double>(bytes_ - live_.bytes) / to_seconds(kept_for_);
  const Workload load{.samples_per_s = std::max(bytes_per_s, 1.0), .bytes_per_sample = 1};
  return std::max(kept_for_, forecast(plan_, load).window);
}

}  // namespace weir
