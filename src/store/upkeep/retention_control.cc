#include "store/upkeep/retention_control.h"

#include "store/lineage/history.h"
#include "store/write/merge_plan.h"

namespace weir {

using namespace storage;

namespace {

constexpr Duration kSaveAgainAfter = 5s;
constexpr Duration kFrozenAfter = 2s;
// A report counts as fresh for 3 s from its arrival.
constexpr Duration kDeafFor = 3500ms;
// A peer's thinned file may overtake the report of its edge. An office counts every tick, and
// partners report at least every fourth.
constexpr int kCountsPerReport = 5;

RetentionSetting setting_of(const StoreOptions& options) {
  return {options.retention, options.retention_rules};
}

// Spans that are held behind a gap count: their names are not in the catalog yet.
bool has_rows(const History& history) {
  return history.context().catalog->size() > 0 ||
         std::ranges::any_of(history.ingesters(), [](const auto& ingester) {
           return std::ranges::any_of(ingester->era().entries(), [](const auto& entry) {
             return entry.second.stored.header().series_after > 0;
           });
         });
}

Duration oldest_age(const History& history) {
  for (size_t era = 0; era <= history.working_era(); ++era) {
    const Era::Entries& entries = history.ingesters()[era]->era().entries();
    if (!entries.empty()) return history.age_of(era, entries.begin()->second.stored.header());
  }
  return {};
}

// Those hid nothing without rules, and did not wait for a seal to close.
std::vector<HiddenRows> hidden_by_earlier_release(const History& history,
                                                  const RetentionSetting& setting) {
  if (setting.rules.empty()) return {};
  std::vector<HiddenRows> hidden =
      history.snapshots().expired_by(setting, ExpiredRows::Reach::open_seal_too);
  history.snapshots().forget();
  return hidden;
}

// Nothing in the files can tell the old setting from a typo that is close to it.
std::optional<RetentionRecord> first_record(const History& history,
                                            const retention_file::Loaded& loaded) {
  const std::optional<RetentionRecord>& saved = loaded.contents.record;
  const bool is_backups = saved && saved->unproven == RetentionSetting{};
  if (!saved && !has_rows(history)) return std::nullopt;
  RetentionRecord record = saved.value_or(RetentionRecord{});
  if (is_backups || !saved) record.unproven = setting_of(history.context().options);
  if (record.unproven && (loaded.is_first_version || !saved)) {
    record.hidden = hidden_by_earlier_release(history, *record.unproven);
  }
  return record;
}

}  // namespace

RetentionControl::RetentionControl(History& history, const retention_file::Loaded& loaded,
                                   std::string node)
    : history_(history),
      node_(std::move(node)),
      vote_(setting_of(history.context().options), first_record(history, loaded)),
      saved_(loaded.contents) {
  const std::optional<RetentionRecord>& record = loaded.contents.record;
  if (loaded.is_first_version) {
    // Release 0.2.0 did not note whether it was following the setting. What it erased is certain.
    if (!record->unproven) {
      hidden_if_followed_ = hidden_by_earlier_release(history, record->setting);
      const std::vector<HiddenRows> erased =
          history.snapshots().expired_by(record->setting, ExpiredRows::Reach::erased);
      note(erased);
      had_erased_all_ = erased == history.snapshots().expired_by(record->setting);
    }
    saved_.record.reset();
  } else if (record && saved_.following == true) {
    note(history.snapshots().expired_by(record->setting));
  }
  if (saved_.following != false) {
    const StoreContext& context = history.context();
    saved_ = retention_file::save(context.fs, context.options.folder, saved_, to_save());
  }
  tried_ = {.record = saved_.record};
  tell_snapshots();
  history.snapshots().forget();
}

RetentionReport RetentionControl::report() const {
  return {vote_.own(), vote_.in_force(), has_rows(history_), vote_.hiding(), edges(), is_full()};
}

// Whatever expiry frees may go to the spool, and then none of the store's own writes fails.
bool RetentionControl::is_full() const {
  const StoreContext& context = history_.context();
  return context.disk_is_low || absl::IsResourceExhausted(context.disk_failure);
}

ExpiryEdges RetentionControl::edges() const {
  return history_.snapshots().edges_of(vote_.followed().value_or(RetentionSetting{}));
}

// The edges that positions alone do not give every replica, and that must so be in the record.
std::vector<HiddenRows> RetentionControl::expired_unevenly() const {
  std::vector<HiddenRows> found;
  const auto add = [&](const ExpiryEdges& one, const ExpiryEdges& other) {
    for (const HiddenRows& rows : one.expired) {
      const Position position = rows.through.position;
      for (const auto& [age, era, range] : other.uneven) {
        if (age == rows.age && era == rows.through.era && range.after < position &&
            position < range.last) {
          found.push_back(rows);
        }
      }
    }
  };
  const ExpiryEdges own = edges();
  for (const ExpiryEdges& theirs : heard_edges_) {
    add(own, theirs);
    add(theirs, own);
  }
  return found;
}

void RetentionControl::tick(const std::vector<RetentionReport>& heard, size_t replica_count) {
  Runtime& runtime = history_.context().runtime;
  const std::pair now(runtime.now(), runtime.wall_ns());
  const auto [then, then_wall_ns] = std::exchange(ticked_at_, now).value_or(now);
  // The monotonic clock of a suspended machine stands still.
  if (now.first - then > kFrozenAfter || Duration(now.second - then_wall_ns) > kFrozenAfter) {
    deaf_until_ = now.first + kDeafFor;
  }
  if (now.first < deaf_until_ && replica_count > 1) return heed({}, replica_count);
  heed(heard, replica_count);
}

void RetentionControl::wake(size_t replica_count) {
  if (replica_count == 1) return;
  deaf_until_ = history_.context().runtime.now() + kDeafFor;
  heed({}, replica_count);
}

void RetentionControl::heed(const std::vector<RetentionReport>& heard, size_t replica_count) {
  vote_.count(heard, replica_count);
  some_are_full_ = std::ranges::any_of(heard, &RetentionReport::is_full);
  const bool has_copied = std::exchange(history_.context().has_copied_thinned, false);
  counts_to_wait_ = has_copied ? kCountsPerReport : std::max(counts_to_wait_ - 1, 0);
  // On a new disk, it may have yet to come as far as the reads in which it took part.
  for (const ExpiryEdges& edges : heard_edges_) {
    for (const HiddenRows& rows : edges.expired) {
      if (rows.setting != vote_.followed()) vote_.note_expired(rows);
    }
  }
  if (vote_.is_in_touch()) {
    for (const HiddenRows& rows : std::exchange(hidden_if_followed_, {})) {
      if (vote_.followed() == rows.setting || (vote_.followed() && had_erased_all_))
        vote_.note_expired(rows);
    }
    heard_hiding_.emplace();
    heard_edges_.clear();
    for (const RetentionReport& report : heard) {
      if (report.hiding) heard_hiding_->push_back(*report.hiding);
      heard_edges_.push_back(report.edges);
    }
    note(expired_unevenly());
  }
  follow();
}

bool RetentionControl::may_answer() const {
  if (!heard_hiding_ || history_.context().has_copied_thinned || counts_to_wait_ > 0) return false;
  storage::RetentionVote noted = vote_;
  for (const HiddenRows& rows : expired_unevenly()) noted.note_expired(rows);
  const std::optional<uint64_t> own = noted.hiding();
  if (own && following_ == vote_.followed() && tried_ && tried_->record == noted.in_force() &&
      std::ranges::all_of(*heard_hiding_, [&](uint64_t theirs) { return theirs == own; })) {
    return true;
  }
  // A replica that hides more than this one, which hides nothing, waits for it.
  const std::optional<RetentionRecord>& record = noted.in_force();
  return !record ||
         (record->hidden.empty() && history_.snapshots().expired_by(record->setting).empty());
}

void RetentionControl::note(const std::vector<HiddenRows>& expired) {
  for (const HiddenRows& rows : expired) vote_.note_expired(rows);
}

void RetentionControl::hear_plant_at(Duration log_time) {
  const size_t era = history_.working_era();
  // After a fork, age may stand still for a while.
  SpanHeader just_before{.last = history_.newest().era().applied().boundary};
  const Duration ahead = log_time - just_before.last.log_time;
  just_before.last.log_time -= 1ns;
  const bool is_ageing = era == history_.breaks().size() && history_.age_of(era, just_before) > 0ns;
  plant_ahead_ = is_ageing ? std::max(ahead, 0ns) : 0ns;
  if (!is_full() || !following_ || plant_ahead_ == 0ns) return;
  const std::optional<Duration> keep = Retention(*following_).longest();
  if (!keep) return;
  // Only whole files free room without taking any.
  const RetentionSetting sooner{std::max(*keep - ahead, 1ns)};
  for (HiddenRows rows : history_.snapshots().expired_by(sooner)) {
    rows.setting = *following_;
    rows.age = *keep;
    vote_.note_expired(rows);
  }
  follow();
}

Status RetentionControl::confirm(const RetentionSetting& setting) {
  if (!vote_.confirm(setting)) return refused("the settings have just changed; look again");
  follow();
  return ok();
}

std::vector<Alarm> RetentionControl::alarms() const {
  return vote_.alarms(history_.context().options.source, node_, oldest_age(history_));
}

void RetentionControl::follow() {
  const std::optional<RetentionRecord>& in_force = vote_.in_force();
  if (!in_force) return;
  const std::optional<RetentionSetting> wanted = vote_.followed();
  if (following_ && following_ != wanted) {
    note(history_.snapshots().expired_by(*following_));
    following_.reset();
  }
  // An attempt is enough, since on a full disk expiry must come first.
  if (wanted == RetentionSetting{} ||
      (tried_ && tried_->following == true && tried_->record->setting == wanted)) {
    following_ = wanted;
  }
  save();
  StoreOptions& options = history_.context().options;
  const bool awaited = !following_;
  // Readers of a doubted stretch must know the rules that have probably thinned its files.
  const RetentionSetting setting = in_force->unproven.value_or(in_force->setting);
  if (awaited == options.retention_awaited && setting == setting_of(options) && told_ == in_force) {
    return;
  }
  options.retention = setting.keep;
  options.retention_rules = setting.rules;
  options.retention_awaited = awaited;
  tell_snapshots();
  history_.context().changed();
}

std::vector<RetentionSetting> RetentionControl::settings_so_far() const {
  const RetentionRecord record = vote_.in_force().value_or(RetentionRecord{});
  std::vector<RetentionSetting> settings = record.earlier;
  settings.push_back(record.setting);
  return settings;
}

// Before the first record, files may have been thinned by this node's own settings.
void RetentionControl::tell_snapshots() {
  std::vector<RetentionSetting> settings = history_.context().retention_so_far = settings_so_far();
  settings.push_back(vote_.own());
  told_ = vote_.in_force();
  const RetentionRecord record = told_.value_or(RetentionRecord{});
  history_.snapshots().set_retention(
      {.so_far = std::move(settings),
       .unconfirmed = record.unproven ? std::optional(vote_.own()) : std::nullopt,
       .restored = record.restored,
       .hidden = record.hidden});
}

retention_file::Contents RetentionControl::to_save() const {
  return {vote_.in_force(), vote_.followed().value_or(RetentionSetting{}) != RetentionSetting{}};
}

void RetentionControl::save() {
  StoreContext& context = history_.context();
  const retention_file::Contents wanted = to_save();
  if (!tried_) return;
  if (wanted == tried_ && (wanted == saved_ || context.runtime.now() < try_again_at_)) return;
  tried_.reset();
  context.runtime.offload(
      context.lanes.files,
      [&fs = context.fs, folder = context.options.folder, found = saved_, wanted] {
        return retention_file::save(fs, folder, found, wanted);
      },
      lifetime_.guard([this, &context, wanted](const retention_file::Contents& saved) {
        saved_ = saved;
        tried_ = wanted;
        try_again_at_ = context.runtime.now() + kSaveAgainAfter;
        follow();
      }));
}

}  // namespace weir
