#include "link/receive/kept_files.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace weir {

std::string KeptFiles::path_for(const KeptFile& file) const {
  return fmt::format("{}/{:012}-{:012}-{}-{}", folder_, file.range.after, file.range.last,
                     file.fingerprint, file.from_plant ? "plant" : "store");
}

Status KeptFiles::recover() {
  WEIR_TRY(fs_.make_folder(folder_));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_.list(folder_));
  for (const std::string& name : names) {
    std::vector<std::string> parts = absl::StrSplit(name, '-');
    parts.resize(4);
    KeptFile file{
        .from_plant = parts[3] == "plant", .path = folder_ + "/" + name, .recovered = true};
    const bool named = absl::SimpleAtoi(parts[0], &file.range.after.value) &&
                       absl::SimpleAtoi(parts[1], &file.range.last.value) &&
                       absl::SimpleAtoi(parts[2], &file.fingerprint) && path_for(file) == file.path;
    if (named && overlapping(file.range) == nullptr) {
      files_.emplace(file.range.last, file);
    } else {
      fs_.remove(file.path).IgnoreError();
    }
  }
  ++version_;
  return ok();
}

const KeptFile* KeptFiles::overlapping(Range range) const {
  const auto next = files_.upper_bound(range.after);
  return next != files_.end() && next->second.range.overlaps(range) ? &next->second : nullptr;
}

Status KeptFiles::keep(KeptFile file) {
  while (const KeptFile* other = overlapping(file.range)) remove(other->range.last);
  const std::string from = std::exchange(file.path, path_for(file));
  WEIR_TRY(file.from_plant ? fs_.rename(from, file.path) : fs_.link(from, file.path));
  files_.emplace(file.range.last, file);
  ++version_;
  return ok();
}

void KeptFiles::remove(Position last) {
  const auto file = files_.extract(last);
  if (!file) return;
  fs_.remove(file.mapped().path).IgnoreError();  // the next start finds it
  ++version_;
}

}  // namespace weir
