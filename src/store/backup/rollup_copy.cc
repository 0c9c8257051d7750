#include "store/backup/rollup_copy.h"

#include "store/rollup/rollup_folder.h"

namespace weir::storage {

Status copy_rollups(std::span<const RollupPtr> rollups, FileSystem& fs, const std::string& backup,
                    bool forgets, BackupReport& report) {
  RollupFolder folder(fs, backup, "", nullptr);
  WEIR_ASSIGN(const std::vector<RollupFile> present, folder.load());
  const auto name_in = [](const RollupFile& file) { return file.rollup->name(); };
  for (const RollupPtr& rollup : rollups) {
    if (std::ranges::count(present, rollup->name(), name_in) > 0) continue;
    const Result<RollupFile> copy = folder.copy_in(*rollup);
    if (copy.ok()) {
      report.bytes_copied += copy->local_bytes;
    } else if (const Status checked = rollup->check(); !checked.ok()) {
      rollup->blame(checked).IgnoreError();
    } else {
      return copy.status();
    }
  }
  // The store may be one that has yet to get its rollups, so its lack of one proves nothing.
  for (const RollupFile& file : present) {
    const RollupName& name = file.rollup->name();
    const auto is_same = [&](const RollupPtr& own) { return own->name() == name; };
    const auto replaces = [&](const RollupPtr& own) {
      return own->name().range.covers(name.range);
    };
    if (std::ranges::none_of(rollups, is_same) &&
        (forgets || std::ranges::any_of(rollups, replaces)))
      WEIR_TRY(fs.remove(file.path));
  }
  return ok();
}

}  // namespace weir::storage
