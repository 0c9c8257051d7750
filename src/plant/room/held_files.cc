#include "plant/room/held_files.h"

#include "link/plan/forecast.h"
#include "plant/api/write_request.h"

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
    const SpanHeader& header = span->header();
    if (header.last.position > sealed) break;
    const Sum size{span->size_bytes(), live_rows_in(header)};
    const bool is_live = size.live_rows > header.row_count / 10 * 9;
    files_.push_back({header.last, size, is_live});
    all_ += size;
    if (is_live) live_files_ += size;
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
    all_ -= file.size;
    if (file.is_live) live_files_ -= file.size;
  }

  const double price = bytes_per_live_row();
  const auto held = static_cast<double>(all_.bytes);
  const double live = std::min(held, price * static_cast<double>(all_.live_rows));
  const double live_per_s = price * live_rows_per_s(log_time);
  // A back-fill counts toward the link's load too, and so may lengthen its window.
  if (has_new) window_ = window(live_per_s + (held - live) / to_seconds(kept_for_));
  coming_bytes_ = static_cast<uint64_t>(std::max(0.0, live_per_s * to_seconds(window_) - live));
}

// A file from before a restart has no ticks here.
uint64_t HeldFiles::live_rows_in(const SpanHeader& file) const {
  if (is_live(file.min_time_ns, file.last.wall_ns) && is_live(file.max_time_ns, file.last.wall_ns))
    return file.row_count;
  uint64_t rows = 0;
  for (const CountedTick& tick : ticks_) {
    const Position position = tick.last.position;
    if (file.after.position < position && position <= file.last.position) rows += tick.live_rows;
  }
  return rows;
}

// A back-fill may pack far better than live data, so a mixed file gives only an upper bound. If
// that holds the back-fill, the next file gives the price.
double HeldFiles::bytes_per_live_row() const {
  const auto has_live = [](const File& file) { return file.size.live_rows > 0; };
  const auto newest = std::find_if(files_.rbegin(), files_.rend(), has_live);
  if (newest == files_.rend()) return 0;
  const Sum& sum = live_files_.live_rows > 0 ? live_files_ : newest->size;
  return static_cast<double>(sum.bytes) / static_cast<double>(sum.live_rows);
}

// That of the last seal interval, or the most that the held files kept up for a quarter of their
// time. So a pause changes nothing, and a short trial little.
double HeldFiles::live_rows_per_s(Duration log_time) const {
  const Duration interval = plan_.budget.seal_interval();
  uint64_t rows = 0;
  for (const CountedTick& tick : ticks_) {
    if (log_time - tick.last.log_time < interval) rows += tick.live_rows;
  }
  const Duration quarter = kept_for_ / 4;
  uint64_t most = 0;
  uint64_t sum = 0;
  for (auto oldest = files_.begin(); const File& file : files_) {
    sum += file.size.live_rows;
    for (; file.last.log_time - oldest->last.log_time >= quarter; ++oldest) {
      sum -= oldest->size.live_rows;
    }
    most = std::max(most, sum);
  }
  return std::max(static_cast<double>(rows) / to_seconds(interval),
                  static_cast<double>(most) / to_seconds(quarter));
}

Duration HeldFiles::window(double bytes_per_s) const {
  const Workload load{.samples_per_s = std::max(bytes_per_s, 1.0), .bytes_per_sample = 1};
  return std::max(kept_for_, forecast(plan_, load).window);
}

}  // namespace weir
