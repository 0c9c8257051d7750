#include "store/store.h"

#include <algorithm>

#include "store/upkeep/retention_control.h"
#include "store/upkeep/upkeep.h"

namespace weir {

using namespace storage;

namespace {

constexpr size_t kHeldRunsMax = 64;
constexpr double kDiskDaysMin = 7;
constexpr uint64_t kDiskFreeBytesMin = uint64_t{1} << 30;

std::vector<Range> held_runs(const Era& era, bool files_only) {
  std::vector<Range> runs;
  const Era::Entries& entries = era.entries();
  for (auto next = entries.upper_bound(era.applied().position()); next != entries.end(); ++next) {
    if (files_only && !next->second.stored.file) continue;
    const Range range = next->second.stored.range();
    if (!runs.empty() && runs.back().last == range.after) {
      runs.back().last = range.last;
    } else if (runs.size() < kHeldRunsMax) {
      runs.push_back(range);
    }
  }
  return runs;
}

std::optional<Alarm> disk_alarm(const StoreStats& stats) {
  const uint64_t low_bytes = std::min(kDiskFreeBytesMin, stats.disk.total_bytes / 20);
  const bool filling = stats.disk_days_left && *stats.disk_days_left < kDiskDaysMin;
  if (!filling && stats.disk.free_bytes >= low_bytes) return std::nullopt;
  std::string message =
      fmt::format("the data disk has {} MB free", stats.disk.free_bytes / 1000000);
  if (stats.disk_days_left) message += fmt::format(", for {:.1f} days", *stats.disk_days_left);
  return Alarm{"disk_filling", message, "Add disk space, or shorten retention."};
}

}  // namespace

struct Store::State {
  State(std::unique_ptr<History> opened, std::optional<RetentionRecord> record, NodeName node)
      : history(std::move(opened)),
        upkeep(*history),
        retention(*history, std::move(record), std::move(node)) {}

  const Era& era() const { return history->newest().era(); }

  std::unique_ptr<History> history;
  Upkeep upkeep;
  RetentionControl retention;
  std::optional<Range> mismatch;  // the latest seal that differed from the plant's
  Lifetime lifetime;
};

Result<std::unique_ptr<Store>> Store::open(Environment environment, const StoreOptions& options) {
  WEIR_ASSIGN(auto history, History::open(environment, options));
  WEIR_ASSIGN(auto record, RetentionControl::load(environment.fs, options.folder));
  return std::unique_ptr<Store>(new Store(std::make_unique<State>(
      std::move(history), std::move(record), environment.transport.self())));
}

Store::Store(std::unique_ptr<State> state) : state_(std::move(state)) {}
Store::~Store() = default;

void Store::start() { state_->upkeep.start(); }
History& Store::history() { return *state_->history; }
const std::string& Store::source() const { return state_->history->context().options.source; }

void Store::on_change(std::function<void()> listener) {
  state_->history->on_change(std::move(listener));
}

const Boundary& Store::applied() const { return state_->era().applied().boundary; }
const Boundary& Store::sealed() const { return state_->era().sealed().boundary; }
const Boundary& Store::floor() const { return state_->era().floor().boundary; }
uint64_t Store::seal_count() const { return state_->era().applied().seals; }
SeriesId Store::series_count() const { return state_->era().applied().series; }
uint64_t Store::lineage() const { return state_->era().lineage(); }
const std::vector<Epoch>& Store::epochs() const { return state_->era().notes()->epochs; }
const std::vector<LineageBreak>& Store::breaks() const { return state_->history->breaks(); }
Position Store::position() const { return state_->history->position(); }
SnapshotPtr Store::snapshot() const { return state_->history->snapshot(); }

Position Store::shown(Position plant_position) const {
  return state_->history->shown(breaks().size(), plant_position);
}

std::vector<SpanPtr> Store::spans_after(Position position, size_t count_max) const {
  std::vector<SpanPtr> spans;
  const Era::Entries& entries = state_->era().entries();
  for (auto next = entries.upper_bound(position);
       next != entries.end() && next->first <= applied().position && spans.size() < count_max;
       ++next) {
    spans.push_back(next->second.stored.span);
  }
  return spans;
}

RetentionControl& Store::retention_control() const { return state_->retention; }

RetentionSetting Store::retention() const {
  const StoreOptions& options = state_->history->context().options;
  if (options.retention_awaited) return {};
  return {options.retention, options.retention_rules};
}

Catalog& Store::catalog() { return *state_->history->context().catalog; }
void Store::append(const SpanPtr& span) { state_->history->newest().append(span); }
void Store::hold_sealing(bool held) { state_->upkeep.merger().hold_sealing(held); }
void Store::approve_seals_with(SealApprover approve) {
  state_->upkeep.merger().approve_seals_with(std::move(approve));
}

void Store::discard_file(Position last) {
  const auto found = state_->era().entries().find(last);
  if (found == state_->era().entries().end() || !found->second.stored.file) return;
  const Stored stored = found->second.stored;
  state_->history->newest().condemn(stored);
}

void Store::pin_after(Position position) { state_->upkeep.expiry().pin_after(position); }
void Store::evict_oldest() { state_->upkeep.expiry().evict_oldest(); }

bool Store::wants(Range range, SpanKind kind) const { return state_->era().wants(range, kind); }

void Store::offer(SharedBytes bytes, Callback<Result<Verdict>> done) {
  state_->history->offer(std::move(bytes), std::move(done));
}

bool Store::contradicts(uint64_t lineage, std::span<const Epoch> epochs,
                        const Boundary& newest) const {
  return state_->era().contradicts(lineage, epochs, newest);
}

std::vector<Gap> Store::gaps(const Boundary& newest) const { return state_->era().gaps(newest); }

std::optional<Position> Store::first_held_seal() const {
  const Era::Entries& entries = state_->era().entries();
  for (auto next = entries.upper_bound(applied().position); next != entries.end(); ++next) {
    if (next->second.stored.file) return next->second.stored.range().after;
  }
  return std::nullopt;
}

void Store::drop_held() {
  for (const auto& ingester : state_->history->ingesters()) {
    ingester->drop_held([this](const Status& status) {
      if (!status.ok()) state_->history->context().disk_failure = status;
    });
  }
}

std::optional<bool> Store::check_seal(Range range, uint64_t row_checksum) {
  const auto found = state_->era().entries().find(range.last);
  if (found == state_->era().entries().end()) return std::nullopt;
  const Stored stored = found->second.stored;
  if (!stored.file || stored.range() != range) return std::nullopt;
  if (stored.header().row_checksum == row_checksum) return true;
  state_->mismatch = range;
  state_->history->newest().condemn(stored);
  return false;
}

std::vector<LineageExtent> Store::lineages() const {
  std::vector<LineageExtent> extents;
  for (const auto& ingester : state_->history->ingesters()) {
    const Era& era = ingester->era();
    extents.push_back({era.lineage(), era.notes()->epochs, era.read_through()});
  }
  return extents;
}

void Store::start_lineage(uint64_t breaks_before, LineageBreak facts, Callback<Status> done) {
  state_->history->add_break(breaks_before, std::move(facts), std::move(done));
}

Holdings Store::holdings() const {
  const size_t working = state_->history->working_era();
  const Era& era = state_->history->ingesters()[working]->era();
  std::vector<Range> damaged = era.damage();
  damaged.resize(std::min(damaged.size(), kHeldRunsMax));
  return {breaks().size(),      working,           era.applied().position(), held_runs(era, false),
          held_runs(era, true), std::move(damaged)};
}

bool Store::lacks(const Holdings& peer) const {
  const size_t working = state_->history->working_era();
  if (peer.breaks > breaks().size() || peer.era > working) return true;
  if (peer.era < working) return false;
  const Era& era = state_->history->ingesters()[working]->era();
  if (peer.applied > era.reach()) return true;
  const std::vector<Gap> gaps = era.gaps({.position = era.end().value_or(Position{UINT64_MAX})});
  return std::ranges::any_of(gaps, [&](const Gap& gap) {
    return std::ranges::any_of(peer.held, [&](Range run) {
      return run.overlaps({gap.after.position, gap.last.position});
    });
  });
}

void Store::suspect(Range range) {
  const Era::Entries& entries = state_->era().entries();
  const auto found = entries.lower_bound(range.last);
  if (found != entries.end() && found->second.stored.file) found->second.stored.file->suspect();
}

std::vector<Range> Store::proved_damage() const {
  return state_->history->ingesters()[state_->history->working_era()]->era().proved_damage();
}

std::optional<EraPosition> Store::damage_past_an_end() const {
  for (size_t index = 0; index < state_->history->working_era(); ++index) {
    const Era& era = state_->history->ingesters()[index]->era();
    const std::vector<Range> damage = era.proved_damage();
    if (!damage.empty() && damage.back().last > era.read_through()) {
      return EraPosition{index, era.read_through()};
    }
  }
  return std::nullopt;
}

void Store::give_up_damage(EraPosition from, Callback<Status> done) {
  const SpanIngester& ingester = *state_->history->ingesters().at(from.era);
  std::vector<std::string> paths;
  for (const auto& [last, entry] : ingester.era().entries()) {
    if (entry.proved && last > from.position) paths.push_back(entry.stored.file->path());
  }
  const StoreContext& context = state_->history->context();
  context.runtime.offload(
      context.lanes.files,
      [folder = ingester.folder(), paths = std::move(paths)] { return folder->remove(paths); },
      state_->lifetime.guard(std::move(done)));
}

StoreStats Store::stats() const {
  StoreStats stats{.evicted_held_spans = state_->history->context().evicted_held_spans,
                   .disk_days_left = state_->upkeep.disk_days_left(),
                   .disk = state_->upkeep.disk()};
  for (const auto& ingester : state_->history->ingesters()) {
    const Era& era = ingester->era();
    stats.damaged_spans += ingester->lost().size() + era.damaged_count();
    stats.held_bytes += era.held().file_bytes + era.held().memory_bytes;
    stats.file_bytes += era.readable().file_bytes;
    stats.live_bytes += era.readable().memory_bytes;
    stats.file_count += era.readable().files;
    stats.row_count += era.readable().rows;
  }
  return stats;
}

std::vector<Alarm> Store::alarms() const {
  std::vector<Alarm> alarms;
  const StoreStats now = stats();
  if (const Status& failure = state_->history->context().disk_failure; !failure.ok()) {
    alarms.push_back({"store_write_failed",
                      fmt::format("{} cannot be stored: {}", source(), message_of(failure)),
                      "Free space on the data disk, or replace it. The node retries by itself."});
  }
  if (now.damaged_spans > 0) {
    alarms.push_back(
        {"span_damaged",
         fmt::format("{} files of {} are damaged or unreadable", now.damaged_spans, source()),
         "The node fetches them from a peer. Check that one is up, and check the disk."});
  }
  if (const std::optional<Range> range = state_->mismatch) {
    alarms.push_back(
        {"seal_mismatch",
         fmt::format("the rows of {} at positions {} to {} differed from the plant's", source(),
                     range->after + 1, range->last),
         "The plant's copy replaces them. Test this node's memory, and report a bug."});
  }
  if (auto alarm = state_->upkeep.merger().alarm()) alarms.push_back(*std::move(alarm));
  std::ranges::copy(state_->retention.alarms(), std::back_inserter(alarms));
  if (std::optional<Alarm> alarm = disk_alarm(now)) alarms.push_back(*std::move(alarm));
  return alarms;
}

void Store::report(Metrics& metrics) const {
  const StoreStats now = stats();
  const Metrics::Labels labels{{"source", source()}};
  const auto gauge = [&](const char* name, const char* help, double value) {
    metrics.gauge(fmt::format("weir_store_{}", name), help, value, labels);
  };
  gauge("files", "Applied span files.", now.file_count);
  gauge("file_bytes", "Size of the applied span files.", now.file_bytes);
  gauge("live_bytes", "Size of the applied spans that are not sealed yet.", now.live_bytes);
  gauge("held_bytes", "Size of the spans that wait behind a gap.", now.held_bytes);
  gauge("rows", "Applied rows, counting rewrites.", now.row_count);
  gauge("series", "Series in the catalog.", state_->history->context().catalog->size());
  gauge("damaged_spans", "Files that wait for repair.", now.damaged_spans);
  gauge("disk_free_bytes", "Free space on the data disk.", now.disk.free_bytes);
  if (now.disk_days_left) gauge("disk_days_left", "Until the disk is full.", *now.disk_days_left);
  metrics.counter("weir_store_evicted_held_spans_total", "Held spans dropped to make room.",
                  now.evicted_held_spans, labels);
  metrics.counter("weir_store_scrubbed_bytes_total", "Bytes read back and checked.",
                  state_->upkeep.scrub().scrubbed_bytes(), labels);
}

}  // namespace weir
