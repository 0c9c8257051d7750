#include "store/upkeep/merger.h"

#include "base/log.h"
#include "span/annex.h"
#include "store/cold/cold_store.h"
#include "store/write/merge_plan.h"

namespace weir::storage {
namespace {

constexpr Duration kCompactAfterCopying = 2s;
constexpr Duration kRestAfterFailure = 1s;
constexpr Duration kRestAfterTidyFailure = 1min;
// Looking for files to thin or compact goes through all of them, and each year adds 8,000. After a
// search that found nothing, a rest keeps that to a ten-thousandth of the loop's time.
constexpr uint64_t kManyFiles = 200;
constexpr Duration kRestPerFile = 5ms;
constexpr Duration kRestAfterSearchMax = 1min;
// Downloads may be far quicker than uploads, and the cold history far larger than the disk.
constexpr uint64_t kFreePerDownloadedByte = 16;

uint64_t size_of(const std::vector<Stored>& spans) {
  uint64_t bytes = 0;
  for (const Stored& stored : spans) bytes += stored.span->size_bytes();
  return bytes;
}

// The one in the names of all the files, or 0.
uint64_t shared_stage(const std::vector<Stored>& files) {
  const uint64_t stage = files.front().file->name().thinned;
  const auto has_it = [&](const Stored& stored) { return stored.file->name().thinned == stage; };
  return std::ranges::all_of(files, has_it) ? stage : 0;
}

// A merger is as young as its last file, so it would show what has expired in the first. That file
// also ages during the merge, which takes far less than the run's length.
bool expire_alike(const History& history, size_t era, const std::vector<Stored>& run) {
  const Retention retention(history.context().options);
  const Duration oldest = history.age_of(era, run.front().header());
  const Duration youngest = history.age_of(era, run.back().header());
  return retention.stage(youngest) == retention.stage(oldest + (oldest - youngest));
}

// A file shows that it has lost a series by having none of its rows (span/thinned.h), and a merger
// must still show that. A name tells only of the last setting that has thinned the file.
bool are_thinned_alike(const std::vector<Stored>& run,
                       const std::vector<RetentionSetting>& settings) {
  const auto lacks_rows = [](const Stored& stored) {
    return stored.header().expired_checksum != 0;
  };
  // A merger would lose the rollups that a rule has kept.
  if (std::ranges::any_of(run, [](const Stored& stored) { return has_annex(*stored.span); }))
    return false;
  std::vector<RetentionSetting> with_rules;
  for (const RetentionSetting& setting : settings) {
    if (!setting.rules.empty() && std::ranges::count(with_rules, setting) == 0) {
      with_rules.push_back(setting);
    }
  }
  return std::ranges::none_of(run, lacks_rows) ||
         (shared_stage(run) != 0 && with_rules.size() <= 1);
}

}  // namespace

std::set<uint64_t> stages_of_floors(const History& history, size_t era, const Stored& file) {
  std::set<uint64_t> stages;
  for (const auto& [rules, age] :
       history.snapshots().expired().floors_that_reach({file, era}, false)) {
    stages.insert(rules.stage(age));
  }
  return stages;
}

Merger::Merger(History& history, const DiskSpace& disk, const Expiry& expiry)
    : history_(history),
      context_(history.context()),
      disk_(disk),
      expiry_(expiry),
      sealing_(context_.options.seal_lanes) {}

void Merger::begin_urgent() {
  seal();
  bundle();
}

void Merger::begin_all() {
  begin_urgent();
  const Duration now = context_.runtime.now();
  const bool searches = is_free(tidying_);
  thin();
  compact();
  if (!searches || tidying_.busy) return;
  uint64_t files = 0;
  for (const auto& ingester : history_.ingesters()) files += ingester->era().readable().files;
  if (files < kManyFiles) return;
  tidying_.rest_until = now + std::min<Duration>(files * kRestPerFile, kRestAfterSearchMax);
}

void Merger::hold_sealing(bool held) {
  if (std::exchange(sealing_held_, held)) seal();
}

void Merger::seal() {
  const auto slot =
      std::ranges::find_if(sealing_, [this](const WorkSlot& one) { return is_free(one); });
  if (slot == sealing_.end()) return;
  const bool alone = std::ranges::none_of(sealing_, &WorkSlot::busy);
  for (const auto& ingester : history_.ingesters()) {
    if (sealing_held_ && ingester.get() == &history_.newest()) return;
    const Era& era = ingester->era();
    std::vector<Stored> spans = plan_seal(era, alone ? Position{} : sealing_through_);
    if (spans.empty()) continue;
    sealing_through_ = spans.back().range().last;
    const bool overdue = era.applied().seals > era.sealed().seals + 1;
    Lane lane = overdue ? context_.lanes.overdue_seal : context_.lanes.seal;
    if (slot != sealing_.begin()) lane.name += fmt::format("-{}", slot - sealing_.begin());
    if (approve_) {
      run_approved(*slot, lane, *ingester, {std::move(spans)});
    } else {
      run(*slot, lane, *ingester, {std::move(spans)});
    }
    return seal();
  }
}

void Merger::bundle() {
  const Duration now = context_.runtime.now();
  if (history_.take_was_read()) reads_.note(now);
  if (!reads_.expects_more(now) || !is_free(bundling_)) return;
  std::vector<Stored> spans = plan_bundle(history_.newest().era());
  if (spans.empty()) return;
  run(bundling_, context_.lanes.bundle, history_.newest(), {std::move(spans), SpanKind::live});
}

// A halted chain is catching up for ever, and a peer whose disk is full is copying for ever.
bool Merger::compaction_is_delayed() {
  const Duration now = context_.runtime.now();
  // A peer that has some of the inputs would have to fetch their rows again.
  const bool asked = context_.compaction_held || now < context_.copied_at + kCompactAfterCopying;
  const Duration since = delayed_since_.value_or(now);
  delayed_since_ = asked ? std::optional(since) : std::nullopt;
  return asked && now - since < context_.compaction_delay_max;
}

void Merger::compact() {
  if (!context_.options.compact || compaction_is_delayed() || !is_free(tidying_)) return;
  for (size_t era = 0; era < history_.ingesters().size(); ++era) {
    const auto& ingester = history_.ingesters()[era];
    // While a chain catches up, the disk has better things to do.
    if (ingester->era().held().file_bytes > 0) continue;
    // A doubted stretch would have to be resolved again, and readers would wait for that.
    std::vector<Stored> spans =
        plan_compaction(ingester->era(), context_.options, history_.doubted(era),
                        [&](const std::vector<Stored>& run) {
                          return expire_alike(history_, era, run) &&
                                 are_thinned_alike(run, context_.retention_so_far);
                        });
    if (spans.empty() || disk_.free_bytes < 3 * size_of(spans)) continue;
    const uint64_t stage = shared_stage(spans);
    MergeJob job{std::move(spans), SpanKind::sealed, stage};
    const std::pair place(era, job.range());
    if (context_.copy_compacted && std::exchange(not_to_be_copied_, std::nullopt) != place) {
      return copy_compacted(era, job.range());
    }
    awaits_peer_ = false;
    return run(tidying_, context_.lanes.tidy, *ingester, std::move(job));
  }
  awaits_peer_ = false;
}

void Merger::copy_compacted(size_t era, Range range) {
  tidying_.busy = awaits_peer_ = true;
  context_.copy_compacted(era, range, lifetime_.guard([=, this](const Status& copied) {
    tidying_.busy = false;
    if (absl::IsNotFound(copied)) return;
    if (!copied.ok()) not_to_be_copied_ = {era, range};
    compact();
  }));
}

// Oldest first, or removing a correction would bring back the value that it replaced.
void Merger::thin() {
  if (context_.options.retention_rules.empty() || !is_free(tidying_)) return;
  const Retention rules(context_.options);
  const std::optional<Duration> longest = rules.longest();
  const auto lengths = rules.lengths();
  const auto floors = history_.snapshots().expired().erasable_by_rules();
  uint64_t hot_bytes = 0;  // of the files so far, which are waiting to go back if a later is cold
  for (size_t era = 0; era <= history_.working_era(); ++era) {
    SpanIngester& ingester = *history_.ingesters()[era];
    for (const auto& [last, entry] : ingester.era().entries()) {
      // Nothing reads it, and the floors hide its expired rows if it comes back.
      if (entry.object_lost) continue;
      if (last > ingester.era().sealed().position() || entry.damaged) return;
      const auto floor = std::ranges::find_if(
          floors,
          [end = history_.shown_end(era, last)](const auto& one) { return end <= one.second; });
      if (floor == floors.end()) return;
      if (!entry.stored.cold) hot_bytes += entry.stored.span->size_bytes();
      const Duration age = floor->first;
      const uint64_t stage = rules.stage(age);
      if (longest && age >= *longest && expiry_.is_busy()) return;
      // A peer that is ahead, or this store before a restart, may have thinned it further.
      const auto has_it = [&](Duration length) {
        return rules.stage(std::max(age, length)) == entry.stored.file->name().thinned;
      };
      if (stage == entry.stored.file->name().thinned || std::ranges::any_of(lengths, has_it))
        continue;
      const auto& cold = context_.options.cold;
      if (entry.stored.cold && (!cold || !cold->outage().ok())) return;
      if (entry.stored.cold && hot_bytes > disk_.free_bytes / kFreePerDownloadedByte) return;
      const auto expired = [rules, age](const SeriesView& name) {
        return rules.expired(name, age);
      };
      const auto keeps_rollups = [rules, age](const SeriesView& name) {
        return rules.has_only_rollups(name, age);
      };
      const int64_t ahead_after_ns = ingester.era().ahead_after_ns(entry.stored.header().last);
      return run(tidying_, context_.lanes.tidy, ingester,
                 {{entry.stored},
                  SpanKind::sealed,
                  stage,
                  expired,
                  ahead_after_ns,
                  keeps_rollups,
                  {history_.snapshot(), era}});
    }
  }
}

void Merger::run(WorkSlot& slot, const Lane& lane, SpanIngester& ingester, MergeJob job) {
  slot.busy = true;
  context_.runtime.offload(
      lane,
      [job = std::move(job), folder = ingester.folder(), catalog = context_.catalog,
       ids = ingester.era().ids()] {
        Result<Stored> merged = job.perform(*folder, *catalog, *ids);
        if (merged.ok() || absl::IsResourceExhausted(merged.status())) return merged;
        for (const Stored& input : job.inputs) {
          input.blame(merged.status()).IgnoreError();
        }
        return merged;
      },
      then_install(slot, ingester));
}

void Merger::run_approved(WorkSlot& slot, const Lane& lane, SpanIngester& ingester, MergeJob job) {
  slot.busy = true;
  const Range range = job.range();
  const auto decide = [=, this, &slot, &ingester](const Draft& draft, bool approved) {
    if (approved) {
      return context_.runtime.offload(
          lane, [=, folder = ingester.folder()] { return folder->publish(draft, range); },
          then_install(slot, ingester));
    }
    context_.runtime.on_lane(lane, [=, folder = ingester.folder()] { folder->discard(draft); });
    slot.busy = false;
    slot.rest_until = context_.runtime.now() + kRestAfterFailure;
  };
  context_.runtime.offload(
      lane,
      [job = std::move(job), folder = ingester.folder(), catalog = context_.catalog,
       ids = ingester.era().ids()] { return job.make_draft(*folder, *catalog, *ids); },
      lifetime_.guard([=, this, &slot, &ingester](const Result<MergedDraft>& merged) {
        if (!merged.ok()) return then_install(slot, ingester)(merged.status());
        approve_(range.last, merged->fingerprint,
                 lifetime_.guard(std::bind_front(decide, merged->draft)));
      }));
}

Callback<const Result<Stored>&> Merger::then_install(WorkSlot& slot, SpanIngester& ingester) {
  return lifetime_.guard([this, &slot, &ingester](const Result<Stored>& merged) {
    slot.busy = false;
    if (!merged.ok()) return note_failure(slot, merged.status());
    if (merged->file) context_.disk_failure = ok();
    ingester.change(
        [&](Era& era) { merged->file ? era.replace(*merged) : era.add_bundle(*merged); });
    begin_all();
  });
}

void Merger::note_failure(WorkSlot& slot, const Status& failure) {
  log::warning("{}: cannot merge spans: {}", context_.options.source, message_of(failure));
  const bool tidying = &slot == &tidying_;
  if (absl::IsFailedPrecondition(failure)) {
    wrong_merge_ = failure;
  } else if (!tidying) {
    context_.disk_failure = failure;
  }
  slot.rest_until = context_.runtime.now() + (tidying ? kRestAfterTidyFailure : kRestAfterFailure);
}

std::optional<Alarm> Merger::alarm() const {
  if (wrong_merge_.ok()) return std::nullopt;
  return Alarm{"merge_wrong",
               fmt::format("{}: {}. It was thrown away, and no row was lost",
                           context_.options.source, message_of(wrong_merge_)),
               "Test this node's memory and disk. If several nodes say so, report a bug."};
}

}  // namespace weir::storage
