#include "store/office_store.h"

#include <algorithm>

#include "store/lineage/history.h"

namespace weir {

using namespace storage;

namespace {

constexpr size_t kHeldRunsMax = 64;

void add_to_runs(Range range, std::vector<Range>& runs) {
  if (!runs.empty() && runs.back().last == range.after) {
    runs.back().last = range.last;
  } else if (runs.size() < kHeldRunsMax) {
    runs.push_back(range);
  }
}

}  // namespace

Result<std::unique_ptr<OfficeStore>> OfficeStore::open(Environment environment,
                                                       const StoreOptions& options) {
  std::unique_ptr<OfficeStore> store(new OfficeStore);
  WEIR_TRY(store->recover(environment, options));
  return store;
}

bool OfficeStore::wants(Range range, SpanKind kind) const {
  return history().newest().era().wants(range, kind);
}

void OfficeStore::offer(SharedBytes bytes, Callback<Result<Verdict>> done) {
  history().offer(std::move(bytes), std::move(done));
}

void OfficeStore::expect_proofread_spans(bool proofread) {
  history().context().live_is_proofread = proofread;
}

bool OfficeStore::contradicts(uint64_t lineage, std::span<const Epoch> epochs,
                              const Boundary& newest) const {
  return history().newest().era().contradicts(lineage, epochs, newest);
}

std::optional<Position> OfficeStore::first_held_seal() const {
  const Era::Entries& entries = history().newest().era().entries();
  for (auto next = entries.upper_bound(applied().position); next != entries.end(); ++next) {
    if (next->second.stored.file) return next->second.stored.range().after;
  }
  return std::nullopt;
}

void OfficeStore::drop_held() {
  for (const auto& ingester : history().ingesters()) {
    ingester->drop_held([this](const Status& status) {
      if (!status.ok()) history().context().disk_failure = status;
    });
  }
}

std::optional<bool> OfficeStore::check_seal(Range range, uint64_t row_checksum) {
  const auto found = history().newest().era().entries().find(range.last);
  if (found == history().newest().era().entries().end()) return std::nullopt;
  const Stored stored = found->second.stored;
  if (!stored.file || stored.range() != range) return std::nullopt;
  if (stored.header().row_checksum == row_checksum) return true;
  mismatch_ = range;
  history().newest().condemn(stored);
  return false;
}

void OfficeStore::start_lineage(uint64_t breaks_before, LineageBreak facts, Callback<Status> done) {
  history().add_break(breaks_before, std::move(facts), std::move(done));
}

const std::vector<LineageBreak>& OfficeStore::breaks() const { return history().breaks(); }

std::vector<LineageExtent> OfficeStore::lineages() const {
  std::vector<LineageExtent> extents;
  for (const auto& ingester : history().ingesters()) {
    const Era& era = ingester->era();
    extents.push_back({era.lineage(), era.notes()->epochs, era.read_through()});
  }
  return extents;
}

Holdings OfficeStore::holdings() const {
  const size_t working = history().working_era();
  const Era& era = history().ingesters()[working]->era();
  std::vector<Range> damaged = era.damage();
  damaged.resize(std::min(damaged.size(), kHeldRunsMax));
  Holdings holdings{breaks().size(), working, era.applied().position(), {}, {}, std::move(damaged)};
  const Era::Entries& entries = era.entries();
  for (auto next = entries.upper_bound(holdings.applied); next != entries.end(); ++next) {
    const Range range = next->second.stored.range();
    add_to_runs(range, holdings.held);
    if (next->second.stored.file) add_to_runs(range, holdings.held_files);
  }
  return holdings;
}

EraPosition OfficeStore::complete_through() const {
  const size_t working = history().working_era();
  return {working, history().ingesters()[working]->era().applied().position()};
}

bool OfficeStore::lacks(const Holdings& peer) const {
  const size_t working = history().working_era();
  if (peer.breaks > breaks().size() || peer.era > working) return true;
  if (peer.era < working) return false;
  const Era& era = history().ingesters()[working]->era();
  if (peer.applied > era.reach()) return true;
  const std::vector<Gap> gaps = era.gaps({.position = era.end().value_or(Position{UINT64_MAX})});
  return std::ranges::any_of(gaps, [&](const Gap& gap) {
    return std::ranges::any_of(peer.held, [&](Range run) {
      return run.overlaps({gap.after.position, gap.last.position});
    });
  });
}

std::optional<EraPosition> OfficeStore::damage_past_an_end() const {
  for (size_t index = 0; index < history().working_era(); ++index) {
    const Era& era = history().ingesters()[index]->era();
    const std::vector<Range> damage = era.proved_damage();
    if (!damage.empty() && damage.back().last > era.read_through()) {
      return EraPosition{index, era.read_through()};
    }
  }
  return std::nullopt;
}

void OfficeStore::give_up_damage(EraPosition from, Callback<Status> done) {
  const SpanIngester& ingester = *history().ingesters().at(from.era);
  std::vector<std::string> paths;
  for (const auto& [last, entry] : ingester.era().entries()) {
    if (entry.proved && last > from.position) paths.push_back(entry.stored.file->path());
  }
  const StoreContext& context = history().context();
  context.runtime.offload(
      context.lanes.files,
      [folder = ingester.folder(), paths = std::move(paths)] { return folder->remove(paths); },
      lifetime_.guard(std::move(done)));
}

std::vector<Alarm> OfficeStore::alarms() const {
  std::vector<Alarm> alarms = Store::alarms();
  if (const std::optional<Range> range = mismatch_) {
    alarms.push_back(
        {"seal_mismatch",
         fmt::format("the rows of {} at positions {} to {} differed from the plant's", source(),
                     range->after + 1, range->last),
         "The plant's copy replaces them. Test this node's memory, and report a bug."});
  }
  return alarms;
}

}  // namespace weir
