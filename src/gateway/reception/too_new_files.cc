#include "gateway/reception/too_new_files.h"

#include "base/hash.h"

namespace weir::gateway {
namespace {

Result<SharedBytes> whole(const FileBytes& file) {
  if (const auto* bytes = std::get_if<SharedBytes>(&file)) return *bytes;
  const File& opened = *std::get<1>(file);
  WEIR_ASSIGN(const uint64_t size, opened.size());
  if (size > kFileBytesMax) return too_large("a file of {} bytes", size);
  WEIR_ASSIGN(std::string bytes, opened.read(0, size));
  return share(std::move(bytes));
}

}  // namespace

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
  files_.keep(
      [file = std::move(file)]() -> Result<ParkedFiles::Contents> {
        WEIR_ASSIGN(const SharedBytes bytes, whole(file));
        return ParkedFiles::Contents{fmt::format("{:016x}", checksum(*bytes)), {{0, bytes}}};
      },
      [](const Status& /*kept*/) {});
}

std::vector<Alarm> TooNewFiles::alarms(std::string_view section) const {
  if (detail_.empty()) return {};
  return {{"file_too_new",
           fmt::format("{} files wait in {} for an upgrade, and {} did not fit: {}", files_.files(),
                       files_.folder(), files_.dropped_files(), detail_),
           fmt::format("Upgrade the {}. A node takes in its kept files as it starts.", section)}};
}

}  // namespace weir::gateway
