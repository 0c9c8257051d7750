#include "store/backup/store_copy.h"

#include "store/lineage/history.h"
#include "store/upkeep/merger.h"
#include "store/write/merge_plan.h"

namespace weir::storage {

std::vector<EraCopy> copy_eras(OfficeStore& store) {
  std::vector<EraCopy> eras;
  const History& history = store.history();
  const Position expired = history.snapshots().expired().all_expired_through();
  for (const auto& ingester : history.ingesters()) {
    const Era& era = ingester->era();
    const size_t index = eras.size();
    EraCopy& copy = eras.emplace_back(EraCopy{
        .folder_name = era_folder_name(index, index == 0 ? nullptr : &store.breaks()[index - 1]),
        .lineage = era.lineage(),
        .floor = era.floor(),
        .applied = era.applied(),
        .read = {era.origin(), era.read_through()},
        .complete = era.complete(),
        .make_ledger = ingester->ledger_maker(era.applied())});
    copy.expired_through = era.floor().position();
    for (const auto& [last, entry] : era.entries()) {
      const bool applied = last <= era.applied().position();
      const Position after = entry.stored.range().after;
      // A floor may lie inside a file, if a peer has smaller ones.
      if (applied && history.shown(index, after) < expired) copy.expired_through = last;
      if (applied) copy.stages[last] = {after, stages_of_floors(history, index, entry.stored)};
      // No read has shown what one replica applied beyond the end of its era.
      if (applied && era.complete() && entry.stored.range().after >= era.read_through()) continue;
      if (entry.stored.file || applied) copy.spans.push_back(entry.stored);
    }
  }
  return eras;
}

std::vector<std::pair<size_t, Stored>> next_to_thin(const Store& store) {
  const History& history = store.history();
  const StoreOptions& options = history.context().options;
  std::vector<std::pair<size_t, Stored>> files;
  if (options.retention_rules.empty() || options.retention_awaited) return files;
  const Retention retention(options);
  for (size_t era = 0; era <= history.working_era(); ++era) {
    for (const auto& [last, entry] : history.ingesters()[era]->era().entries()) {
      const Stored& stored = entry.stored;
      if (retention.stage(history.age_of(era, stored.header())) == 0) return files;
      const bool thinned = stored.file && stored.file->name().thinned != 0;
      if (thinned || stored.header().expired_checksum != 0) continue;
      files.emplace_back(era, stored);
      if (!entry.object_lost) return files;
    }
  }
  return files;
}

}  // namespace weir::storage
