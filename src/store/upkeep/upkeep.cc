#include "store/upkeep/upkeep.h"

#include "base/log.h"
#include "span/merge.h"

namespace weir::storage {
namespace {

constexpr Duration kTick = 1s;
// Bundles cost a second encoding of every row, so they are made only while someone reads.
constexpr Duration kBundleAfterRead = 5min;
constexpr Duration kRestAfterTidyFailure = 1min;
constexpr Duration kRecheckAfter = 5s;

uint64_t size_of(const std::vector<Stored>& spans) {
  uint64_t bytes = 0;
  for (const Stored& stored : spans) bytes += stored.span->size_bytes();
  return bytes;
}

}  // namespace

struct Upkeep::Merge {
  std::vector<Stored> inputs;
  SpanKind kind = SpanKind::sealed;  // a live merger is a bundle, and stays in memory
  uint64_t thinned = 0;
  std::function<bool(const SeriesView&)> expired;

  Result<Stored> perform(SegmentFolder& shelf, const Catalog& catalog, const IdMap& ids) const {
    MergeOptions options{.kind = kind, .cancelled = &shelf.abandoned};
    options.name_of = [&](SeriesId id) -> Result<SeriesName> {
      const std::optional<SeriesId> known = ids.to_store(id);
      if (!known) return corrupt("series {} has no name", id);
      return catalog.name(*known).copy();
    };
    if (expired) {
      options.expired = [&](SeriesId id) {
        const std::optional<SeriesId> known = ids.to_store(id);
        return known && expired(catalog.name(*known));
      };
    }
    std::vector<SpanPtr> spans;
    spans.reserve(inputs.size());
    for (const Stored& input : inputs) spans.push_back(input.span);
    if (kind == SpanKind::live) {
      WEIR_ASSIGN(SpanPtr merged, merge_spans(spans, options));
      return Stored{.span = std::move(merged)};
    }
    return shelf.make_file({inputs.front().range().after, inputs.back().range().last}, thinned,
                           [&](File& file) { return merge_spans(spans, options, file).status(); });
  }
};

Upkeep::Upkeep(History& history)
    : history_(history), context_(history.context()), sealing_(context_.options.seal_lanes) {}

void Upkeep::start() {
  history_.on_change([this] {
    seal();
    bundle();
  });
  context_.runtime.post(lifetime_.guard([this] { tick(); }));
}

void Upkeep::tick() {
  for (const auto& ingester : history_.ingesters()) ingester->sweep();
  measure_disk();
  keep_reserve();
  expire();
  scrub();
  take_up_work();
  context_.runtime.after(kTick, lifetime_.guard([this] { tick(); }));
}

void Upkeep::take_up_work() {
  seal();
  bundle();
  thin();
  compact();
}

bool Upkeep::is_free(const Slot& slot) const {
  return !slot.busy && context_.runtime.now() >= slot.rest_until;
}

void Upkeep::hold_sealing(bool held) {
  if (std::exchange(sealing_held_, held)) seal();
}

void Upkeep::seal() {
  if (sealing_held_) return;
  const auto slot =
      std::ranges::find_if(sealing_, [this](const Slot& one) { return is_free(one); });
  if (slot == sealing_.end()) return;
  const bool alone = std::ranges::none_of(sealing_, &Slot::busy);
  for (const auto& ingester : history_.ingesters()) {
    const Era& era = ingester->era();
    std::vector<Stored> spans = plan_seal(era, alone ? Position{} : sealing_through_);
    if (spans.empty()) continue;
    sealing_through_ = spans.back().range().last;
    const bool overdue = era.applied().seals > era.sealed().seals + 1;
    Lane lane = overdue ? context_.lanes.overdue_seal : context_.lanes.seal;
    if (slot != sealing_.begin()) lane.name += fmt::format("-{}", slot - sealing_.begin());
    run(*slot, lane, *ingester, {std::move(spans)});
    return seal();
  }
}

void Upkeep::bundle() {
  const Duration now = context_.runtime.now();
  if (history_.take_was_read()) bundle_until_ = now + kBundleAfterRead;
  if (now >= bundle_until_ || !is_free(bundling_)) return;
  std::vector<Stored> spans = plan_bundle(history_.newest().era());
  if (spans.empty()) return;
  run(bundling_, context_.lanes.bundle, history_.newest(), {std::move(spans), SpanKind::live});
}

void Upkeep::compact() {
  if (!context_.options.compact || !is_free(tidying_)) return;
  for (const auto& ingester : history_.ingesters()) {
    // While a chain catches up, the disk has better things to do.
    if (ingester->era().held().file_bytes > 0) continue;
    std::vector<Stored> spans = plan_compaction(ingester->era(), context_.options);
    if (spans.empty() || disk_.free_bytes < 3 * size_of(spans)) continue;
    return run(tidying_, context_.lanes.tidy, *ingester, {std::move(spans)});
  }
}

// Oldest first, or removing a correction would bring back the value that it replaced.
void Upkeep::thin() {
  if (context_.options.retention_rules.empty() || context_.options.retention_awaited ||
      !is_free(tidying_))
    return;
  const Retention rules = retention();
  const std::optional<Duration> longest = rules.longest();
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    SpanIngester& ingester = *history_.ingesters()[era];
    for (const auto& [last, entry] : ingester.era().entries()) {
      if (last > ingester.era().sealed().position() || entry.damaged) return;
      const Duration age = history_.age_of(era, entry.stored.header());
      const uint64_t stage = rules.stage(age);
      if (stage == 0 || (longest && age >= *longest && expiring_.busy)) return;
      if (stage == entry.stored.file->name().thinned) continue;
      const auto expired = [rules, age](const SeriesView& name) {
        return rules.expired(name, age);
      };
      return run(tidying_, context_.lanes.tidy, ingester,
                 {{entry.stored}, SpanKind::sealed, stage, expired});
    }
  }
}

void Upkeep::run(Slot& slot, const Lane& lane, SpanIngester& ingester, Merge merge) {
  slot.busy = true;
  context_.runtime.offload(
      lane,
      [merge = std::move(merge), shelf = ingester.shelf(), catalog = context_.catalog,
       ids = ingester.era().ids()] {
        Result<Stored> merged = merge.perform(*shelf, *catalog, *ids);
        if (merged.ok() || absl::IsResourceExhausted(merged.status())) return merged;
        for (const Stored& input : merge.inputs) {
          if (input.file) input.file->suspect();
        }
        return merged;
      },
      lifetime_.guard([this, &slot, &ingester](const Result<Stored>& merged) {
        slot.busy = false;
        if (!merged.ok()) {
          log::warning("{}: cannot merge spans: {}", context_.options.source,
                       message_of(merged.status()));
          if (&slot != &tidying_) context_.disk_failure = merged.status();
          slot.rest_until =
              context_.runtime.now() + (&slot != &tidying_ ? kTick : kRestAfterTidyFailure);
          return;
        }
        if (merged->file) context_.disk_failure = ok();
        ingester.change(
            [&](Era& era) { merged->file ? era.replace(*merged) : era.add_bundle(*merged); });
        take_up_work();
      }));
}

void Upkeep::expire() {
  const std::optional<Duration> keep = retention().longest();
  if (context_.options.retention_awaited) return;
  if (!keep || !is_free(expiring_) || (!context_.options.journal && !pinned_after_)) return;
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    SpanIngester& ingester = *history_.ingesters()[era];
    const bool damaged = !ingester.era().damage().empty();
    std::optional<Mark> floor;
    for (const auto& [last, entry] : ingester.era().entries()) {
      // Each expiry rewrites the ledger with all names, so the first file waits for company,
      // unless there is damage: peers that have expired a file can no longer repair it.
      Duration age_min = floor || damaged ? *keep : *keep + *keep / 64;
      if (era < history_.first_kept_era()) age_min = 0ns;
      if (last > ingester.era().sealed().position() || last > pinned_after_.value_or(last) ||
          history_.age_of(era, entry.stored.header()) < age_min) {
        break;
      }
      floor = end_of(entry.stored.header());
    }
    if (floor) {
      expiring_.busy = true;
      return ingester.expire(*floor, [this](const Status& /*retried*/) { expiring_.busy = false; });
    }
    if (!ingester.era().entries().empty()) return;
  }
}

void Upkeep::evict_oldest() {
  SpanIngester& ingester = history_.newest();
  const Era& era = ingester.era();
  if (expiring_.busy || era.sealed().position() == era.floor().position()) return;
  expiring_.busy = true;
  ingester.expire(end_of(era.entries().begin()->second.stored.header()),
                  [this](const Status& /*asked_again*/) { expiring_.busy = false; });
}

void Upkeep::keep_reserve() {
  if (!retention().longest() && context_.options.journal) return;
  // Generous for a name, its id and their lengths.
  const uint64_t bytes = 4096 + uint64_t{256} * std::bit_ceil(context_.catalog->size());
  if (!context_.disk_failure.ok()) reserved_bytes_ = 0;
  if (bytes <= reserved_bytes_ || disk_.free_bytes < 4 * bytes) return;
  reserved_bytes_ = bytes;
  context_.runtime.on_lane(context_.lanes.files, [shelf = history_.newest().shelf(), bytes] {
    if (!shelf->abandoned) shelf->reserve(bytes).IgnoreError();
  });
}

void Upkeep::scrub() {
  std::vector<std::pair<size_t, const Era::Entry*>> files;
  double total_bytes = 0;
  const bool recheck = checks_running_ == 0 && context_.runtime.now() >= recheck_at_;
  for (size_t era = 0; era < history_.ingesters().size(); ++era) {
    for (const auto& [last, entry] : history_.ingesters()[era]->era().entries()) {
      if (!entry.stored.file || entry.proved) continue;
      if (entry.damaged ? recheck : entry.stored.file->take_suspicion()) {
        check(*history_.ingesters()[era], entry.stored, verify);
      }
      if (entry.damaged) continue;
      files.emplace_back(era, &entry);
      total_bytes += static_cast<double>(entry.stored.span->size_bytes());
    }
  }
  const Duration period = context_.options.scrub_period;
  if (files.empty() || period == 0ns || checks_running_ > 0) return;
  scrub_credit_bytes_ += total_bytes * std::min(1.0, to_seconds(kTick) / to_seconds(period));

  const auto place_of = [](const auto& file) {
    return std::pair(file.first, file.second->stored.range().last);
  };
  // A random start, so that a node that restarts often still comes to every file.
  if (!scrubbed_) scrubbed_ = place_of(files[context_.runtime.random() % files.size()]);
  size_t index = std::ranges::upper_bound(files, *scrubbed_, {}, place_of) - files.begin();
  for (;; ++index) {
    const auto& file = files[index % files.size()];
    const auto bytes = static_cast<double>(file.second->stored.span->size_bytes());
    if (bytes > scrub_credit_bytes_) return;
    scrub_credit_bytes_ -= bytes;
    scrubbed_ = place_of(file);
    check(*history_.ingesters()[file.first], file.second->stored, verify_bytes);
  }
}

void Upkeep::check(SpanIngester& ingester, const Stored& stored, Status (*verifier)(const Span&)) {
  ++checks_running_;
  context_.runtime.offload(
      context_.lanes.tidy, [stored, verifier] { return verifier(*stored.span); },
      lifetime_.guard([this, &ingester, stored](const Status& status) {
        --checks_running_;
        scrubbed_bytes_ += stored.span->size_bytes();
        if (status.ok()) return ingester.change([&](Era& era) { era.mark_readable(stored); });
        if (absl::IsDataLoss(status)) {
          log::error("{} is damaged: {}", stored.file->path(), message_of(status));
          return ingester.change([&](Era& era) { era.mark_damaged(stored); });
        }
        // A bad sector needs a peer's copy, and a lack of descriptors only time. Both are tried.
        log::error("{} cannot be read: {}", stored.file->path(), message_of(status));
        recheck_at_ = context_.runtime.now() + kRecheckAfter;
        ingester.change([&](Era& era) { era.mark_unreadable(stored); });
      }));
}

void Upkeep::measure_disk() {
  if (std::exchange(measuring_.busy, true)) return;
  context_.runtime.offload(
      context_.lanes.files,
      [&fs = context_.fs, folder = context_.options.folder] { return fs.space(folder); },
      lifetime_.guard([this](const Result<DiskSpace>& space) {
        measuring_.busy = false;
        if (!space.ok()) return;
        disk_ = *space;
        trend_.note(context_.runtime.now(), disk_.free_bytes);
      }));
}

}  // namespace weir::storage
