#include "store/upkeep/cold_sweep.h"

#include "base/log.h"
#include "store/cold/cold_file.h"

namespace weir::storage {

ColdSweep::ColdSweep(const History& history, std::string office)
    : objects_(history.context().options.cold->objects()),
      source_(history.context().options.source),
      office_(std::move(office)) {
  const Position erasable = history.snapshots().expired().all_erasable_through();
  for (const auto& ingester : history.ingesters()) {
    const Era& era = ingester->era();
    const bool has_expired = history.shown_end(eras_.size(), era.floor().position()) <= erasable;
    const Position floor = has_expired ? era.floor().position() : era.origin();
    eras_.push_back(
        {era.lineage(), {era.origin(), floor}, {floor, era.end().value_or(Position{UINT64_MAX})}});
    for (const auto& [last, entry] : era.entries()) {
      if (entry.stored.cold) eras_.back().cold.emplace_back(last, entry.stored.cold->object().key);
    }
  }
}

Status ColdSweep::claim_inherited(bool is_level) const {
  Claim claim{source_, office_, "an office that was restored or cloned"};
  const std::string own = ObjectName::prefix_of(office_, source_);
  for (const EraFiles& era : eras_) {
    for (const auto& [last, key] : era.cold) {
      if (!key.starts_with(own)) claim.keys.insert(key);
    }
  }
  if (!is_level && claim.keys.empty()) return ok();
  if (!is_level) WEIR_TRY(claim.add_written(*objects_));
  return claim.write(*objects_);
}

// After a fork, two eras may have the same lineage and positions. Each must do without it.
bool ColdSweep::is_needless(const ObjectName& name) const {
  bool has_gone = false;
  for (const EraFiles& era : eras_) {
    if (era.lineage != name.lineage) continue;
    has_gone = has_gone || era.expired.covers(name.range);
    if (era.kept.after >= era.kept.last || !era.kept.overlaps(name.range)) continue;
    const auto file = std::ranges::lower_bound(era.cold, std::pair(name.range.last, std::string()));
    const auto own = file == era.cold.end() ? std::nullopt : ObjectName::parse(file->second);
    if (!own || own->range != name.range || own->hash != name.hash ||
        own->row_count >= name.row_count) {
      return false;
    }
    has_gone = true;
  }
  return has_gone;
}

Result<std::vector<ObjectName>> ColdSweep::find_needless() const {
  std::set<std::string> offices{office_};
  WEIR_ASSIGN(const std::vector<ObjectInfo> notes, objects_->list(kOfficesPrefix));
  for (const ObjectInfo& note : notes) {
    const auto [office, word] = parse_office_note(note.key);
    if (word == kReleasedWord) offices.insert(office);
  }
  std::vector<ObjectName> needless;
  for (const std::string& office : offices) {
    WEIR_ASSIGN(const auto found, objects_->list(ObjectName::prefix_of(office, source_)));
    for (const ObjectInfo& object : found) {
      const std::optional<ObjectName> name = ObjectName::parse(object.key);
      if (name && is_needless(*name)) needless.push_back(*name);
    }
  }
  return needless;
}

Status ColdSweep::remove(const std::vector<ObjectName>& needless) const {
  WEIR_ASSIGN(const Claimed claimed, Claimed::read(*objects_, source_));
  size_t count = 0;
  for (const ObjectName& name : needless) {
    if (claimed.covers(name)) continue;
    WEIR_TRY(objects_->remove(name.key()));
    ++count;
  }
  if (count > 0) log::info("{}: deleted {} expired files from the cold store", source_, count);
  return ok();
}

}  // namespace weir::storage
