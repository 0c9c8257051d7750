#include "store/upkeep/upkeep.h"

namespace weir::storage {
namespace {

constexpr Duration kTick = 1s;
// Long enough that a day's load of old files moves no chain to another node.
constexpr Duration kRateWindow = 168h;
constexpr Duration kRateWindowMin = 5min;

}  // namespace

Upkeep::Upkeep(History& history)
    : history_(history),
      context_(history.context()),
      expiry_(history),
      merger_(history, disk_, expiry_),
      scrub_(history, cold_) {}

void Upkeep::start() {
  history_.on_change([this] { merger_.begin_urgent(); });
  context_.runtime.post(lifetime_.guard([this] { tick(); }));
}

void Upkeep::tick() {
  for (const auto& ingester : history_.ingesters()) ingester->sweep();
  measure_disk();
  if (context_.options.journal) measure_rate();
  expiry_.keep_reserve(disk_);
  expiry_.expire();
  scrub_.advance(kTick);
  merger_.begin_all();
  cold_.advance();
  manifests_.advance();
  rollups_.advance();
  resolve_stretches();
  context_.runtime.after(kTick, lifetime_.guard([this] { tick(); }));
}

void Upkeep::resolve_stretches() {
  std::function<void()> work = resolving_ ? nullptr : history_.snapshots().stretch_work();
  if (!work) return;
  resolving_ = true;
  context_.runtime.offload(Lane("resolve", Priority::bulk), std::move(work),
                           lifetime_.guard([this] { resolving_ = false; }));
}

void Upkeep::measure_rate() {
  const Era& era = history_.newest().era();
  const Boundary& sealed = era.sealed().boundary;
  if (std::exchange(rate_measured_at_, sealed.position) == sealed.position) return;
  uint64_t rows = 0;
  Duration length{};
  for (auto next = std::reverse_iterator(era.entries().upper_bound(sealed.position));
       next != era.entries().rend() && length < kRateWindow; ++next) {
    const SpanHeader& header = next->second.stored.header();
    rows += header.row_count;
    length = sealed.log_time - header.after.log_time;
  }
  if (length >= kRateWindowMin) rows_per_second_ = static_cast<double>(rows) / to_seconds(length);
}

void Upkeep::measure_disk() {
  if (std::exchange(measuring_, true)) return;
  context_.runtime.offload(
      context_.lanes.files,
      [&fs = context_.fs, folder = context_.options.folder] { return fs.space(folder); },
      lifetime_.guard([this](const Result<DiskSpace>& space) {
        measuring_ = false;
        if (!space.ok()) return;
        disk_ = *space;
        context_.disk_is_low = is_low(disk_);
        trend_.note(context_.runtime.now(), disk_.free_bytes);
      }));
}

}  // namespace weir::storage
