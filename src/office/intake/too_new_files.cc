#include "office/intake/too_new_files.h"

#include "base/hash.h"

namespace weir::office {
namespace {

const Lane kLane("shelf", Priority::bulk);
constexpr size_t kWritingMax = 16;
constexpr Duration kRetryAfter = 1s;

Result<SharedBytes> whole(const FileBytes& file) {
  if (const auto* bytes = std::get_if<SharedBytes>(&file)) return *bytes;
  const File& opened = *std::get<1>(file);
  WEIR_ASSIGN(const uint64_t size, opened.size());
  if (size > kFileBytesMax) return too_large("a file of {} bytes", size);
  WEIR_ASSIGN(std::string bytes, opened.read(0, size));
  return share(std::move(bytes));
}

// The bytes added: none for a copy of a file that is already there.
Result<uint64_t> write(FileSystem& fs, const std::string& folder, const FileBytes& file) {
  WEIR_ASSIGN(const SharedBytes bytes, whole(file));
  const std::string path = fmt::format("{}/{:016x}.weir", folder, checksum(*bytes));
  if (fs.open(path, OpenMode::read).ok()) return 0;
  WEIR_TRY(fs.make_folder(folder));
  WEIR_TRY(publish_file(fs, path, *bytes));
  return bytes->size();
}

}  // namespace

void TooNewFiles::start() {
  environment_.runtime.offload(
      kLane, [this] { return environment_.fs.list(folder_); },
      [this](const Result<std::vector<std::string>>& names) {
        if (names.ok()) to_offer_.assign(names->begin(), names->end());
        offer_next();
      });
}

void TooNewFiles::offer_next() {
  if (to_offer_.empty()) return;
  environment_.runtime.offload(
      kLane,
      [&fs = environment_.fs, path = folder_ + "/" + to_offer_.front()] {
        auto file = fs.open(path, OpenMode::read);
        return std::pair(file, file.ok() ? (*file)->size().value_or(0) : 0);
      },
      [this](const std::pair<Result<std::shared_ptr<File>>, uint64_t>& opened) {
        const auto& [file, size] = opened;
        if (absl::IsNotFound(file.status())) return settle(0, Receipt{});
        if (!file.ok()) return settle(0, file.status());
        intake_.take({.file = std::shared_ptr<const File>(*file),
                      .pace = Intake::Pace::patient,
                      .finished = [this, size = size](const Result<Receipt>& receipt) {
                        settle(size, receipt);
                      }});
      });
}

void TooNewFiles::settle(uint64_t size, const Result<Receipt>& receipt) {
  const std::string name = to_offer_.front();
  to_offer_.pop_front();
  if (!receipt.ok()) {
    to_offer_.push_back(name);
    return environment_.runtime.after(kRetryAfter, [this] { offer_next(); });
  }
  if (receipt->rejection == Rejection::too_new) {
    ++kept_files_;
    kept_bytes_ += size;
    detail_ = receipt->detail;
  } else {
    environment_.runtime.on_lane(kLane, [&fs = environment_.fs, path = folder_ + "/" + name] {
      fs.remove(path).IgnoreError();
    });
  }
  offer_next();
}

void TooNewFiles::keep(FileBytes file, const Receipt& receipt) {
  detail_ = receipt.detail;
  if (kept_bytes_ >= bytes_max_ || writing_ >= kWritingMax) {
    ++dropped_files_;
    return;
  }
  ++writing_;
  environment_.runtime.offload(
      kLane, [this, file = std::move(file)] { return write(environment_.fs, folder_, file); },
      [this](const Result<uint64_t>& added) {
        --writing_;
        dropped_files_ += added.ok() ? 0 : 1;
        kept_files_ += added.value_or(0) > 0 ? 1 : 0;
        kept_bytes_ += added.value_or(0);
      });
}

std::vector<Alarm> TooNewFiles::alarms() const {
  if (kept_files_ + dropped_files_ == 0) return {};
  return {{"file_too_new",
           fmt::format("{} files wait in {} for an upgrade, and {} did not fit: {}", kept_files_,
                       folder_, dropped_files_, detail_),
           "Upgrade the office, node by node. Each takes in its kept files as it starts."}};
}

}  // namespace weir::office
