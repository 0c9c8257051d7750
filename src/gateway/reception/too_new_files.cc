#include "gateway/reception/too_new_files.h"

namespace weir::gateway {

TooNewFiles::TooNewFiles(Environment environment, std::string folder, uint64_t bytes_max,
                         std::function<void(Offer)> take)
    : take_(std::move(take)),
      files_(environment,
             {.folder = std::move(folder), .bytes_max = bytes_max, .offers_own = false},
             std::bind_front(&TooNewFiles::offer, this)) {}

void TooNewFiles::offer(std::shared_ptr<const File> file, Callback<Result<bool>> done) {
  take_({.file = std::move(file),
         .pace = Pace::patient,
         .finished = [this, done = std::move(done)](const Result<Receipt>& receipt) mutable {
           if (!receipt.ok()) return done(receipt.status());
           const bool too_new = receipt->rejection == Rejection::too_new;
           if (too_new) detail_ = receipt->detail;
           done(!too_new);
         }});
}

void TooNewFiles::keep(FileBytes file, const Receipt& receipt) {
  detail_ = receipt.detail;
  files_.keep_whole(std::move(file));
}

std::vector<Alarm> TooNewFiles::alarms(std::string_view section) const {
  if (detail_.empty()) return {};
  return {{"file_too_new",
           fmt::format("{} files wait in {} for an upgrade, and {} did not fit: {}", files_.files(),
                       files_.folder(), files_.dropped_files(), detail_),
           fmt::format("Upgrade the {}. A node takes in its kept files as it starts.", section)}};
}

}  // namespace weir::gateway
