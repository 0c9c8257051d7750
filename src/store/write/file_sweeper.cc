#include "store/write/file_sweeper.h"

#include "base/damage.h"
#include "store/pool/pool_folder.h"

namespace weir::storage {

bool FileSweeper::may_evict(const Era& era, Range range) const {
  // The positions of an era that has ended are not the plant's.
  return !era.end() && context_.resendable.covers(range);
}

void FileSweeper::sweep(const Era& era) {
  std::vector<std::string> paths;
  std::erase_if(retired_, [&](const Retired& retired) {
    if (retired.file.expired()) paths.push_back(retired.path);
    return retired.file.expired();
  });
  std::erase_if(lost_, [&](const LostFile& lost) {
    const bool replaced = lost.range.last <= era.sealed().position() ||
                          (era.complete() && lost.range.last > era.read_through());
    if (replaced) paths.push_back(lost.path);
    return replaced;
  });
  std::erase_if(paths, [&](const std::string& path) {
    const auto evicted = evicted_.extract(path);
    if (!evicted || !context_.pool || may_evict(era, evicted.mapped())) return false;
    context_.runtime.on_lane(context_.lanes.files, [folder = folder_, pool = context_.pool, path] {
      const Status kept = pool->keep_file(path);
      if (kept.ok() || is_damage(kept)) folder->remove({path}).IgnoreError();
    });
    return true;
  });
  if (paths.empty()) return;
  context_.runtime.on_lane(context_.lanes.files, [folder = folder_, paths = std::move(paths)] {
    folder->remove(paths).IgnoreError();  // what stays behind goes at the next start
  });
}

}  // namespace weir::storage
