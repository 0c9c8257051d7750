#include "gateway/reception/too_old_files.h"

#include <fmt/ranges.h>

namespace weir::gateway {
namespace {

constexpr Duration kShownFor = 1min;

}  // namespace

void refuse_if_too_old(FileHead& head) {
  if (head.rejection || head.version >= kDiodeFileVersion) return;
  head.rejection = Rejection::too_old;
  head.detail =
      head.manifest.standing == Standing::exported
          ? "a gateway cannot pass on an export of release 0.3 or earlier; import it at "
            "an office node"
          : fmt::format("the plant {} runs release 0.3 or earlier; upgrade it", head.source);
}

TooOldFiles::TooOldFiles(Environment environment, std::string folder, uint64_t bytes_max)
    : environment_(environment), options_{.folder = std::move(folder), .bytes_max = bytes_max} {}

void TooOldFiles::keep(const Upload& upload) {
  heard_at_[upload.head.source] = environment_.runtime.now();
  if (!files_) files_.emplace(environment_, options_, nullptr);
  files_->keep_whole(upload.offer.file);
}

std::vector<Alarm> TooOldFiles::alarms() const {
  std::vector<std::string> sources;
  for (const auto& [source, heard_at] : heard_at_) {
    if (environment_.runtime.now() - heard_at < kShownFor) sources.push_back(source);
  }
  if (sources.empty()) return {};
  return {{"plant_too_old",
           fmt::format("the files of {} are of release 0.3 or earlier, and are refused. {} are "
                       "kept in {}, and {} did not fit",
                       fmt::join(sources, ", "), files_->files(), files_->folder(),
                       files_->dropped_files()),
           "Upgrade that plant. Its repeats or a resend then bring what the office has missed."}};
}

}  // namespace weir::gateway
