#include "office/intake/listing_watch.h"

namespace weir::office {

std::optional<std::string> ListingWatch::unlisted_folder() const {
  const std::lock_guard lock(mutex_);
  return unlisted_;
}

Result<std::vector<std::string>> ListingWatch::list(const std::string& folder) {
  Result<std::vector<std::string>> names = disk_.list(folder);
  if (!names.ok() && !absl::IsNotFound(names.status()) && folder.starts_with(top_)) {
    const std::lock_guard lock(mutex_);
    if (!unlisted_) unlisted_ = folder;
  }
  return names;
}

}  // namespace weir::office
