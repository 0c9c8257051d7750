#include "transfer/sink.h"

namespace weir::transfer {

Sink::Sink(FileSystem& fs, std::string path, uint64_t size, Lane lane, Observer observer)
    : fs_(&fs),
      path_(std::move(path)),
      size_(size),
      lane_(std::move(lane)),
      observer_(std::move(observer)) {}

Sink::Sink(std::shared_ptr<File> file, uint64_t size, Lane lane)
    : size_(size), lane_(std::move(lane)), file_(std::move(file)) {}

Status Sink::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

Extent Sink::first_missing(uint64_t from) const {
  const std::lock_guard lock(mutex_);
  return first_missing_locked(from);
}

Extent Sink::first_missing_locked(uint64_t from) const {
  const auto next = claimed_.upper_bound(from);
  if (next != claimed_.begin()) from = std::max(from, std::prev(next)->second);
  from = std::min(from, size_);
  return {from, (next == claimed_.end() ? size_ : next->first) - from};
}

// Gives the parts of `extent` that were still missing.
std::vector<Extent> Sink::claim(Extent extent) {
  const std::lock_guard lock(mutex_);
  std::vector<Extent> parts;
  for (Extent part = first_missing_locked(extent.offset); part.offset < extent.end();
       part = first_missing_locked(part.end())) {
    part.bytes = std::min(part.end(), extent.end()) - part.offset;
    parts.push_back(part);
    uint64_t end = part.end();
    if (const auto later = claimed_.extract(end)) end = later.mapped();
    const auto next = claimed_.upper_bound(part.offset);
    if (next != claimed_.begin() && std::prev(next)->second == part.offset) {
      std::prev(next)->second = end;
    } else {
      claimed_[part.offset] = end;
    }
  }
  return parts;
}

Result<std::shared_ptr<File>> Sink::file() {
  const std::lock_guard lock(file_mutex_);
  if (is_discarded_) return unavailable("{} was given up", path_);
  if (file_) return file_;
  Result<std::shared_ptr<File>> opened = fs_->open(path_, OpenMode::stream);
  if (absl::IsNotFound(opened.status())) {
    WEIR_TRY(fs_->make_folder(folder_of(path_)));
    opened = fs_->open(path_, OpenMode::stream);
  }
  if (opened.ok()) file_ = *opened;
  return opened;
}

Status Sink::write_claimed(uint64_t offset, std::string_view bytes) {
  WEIR_ASSIGN(const std::shared_ptr<File> open, file());
  if (observer_) observer_(offset, bytes);
  WEIR_TRY(open->write(offset, bytes));
  written_bytes_ += bytes.size();
  if (is_whole()) {
    const std::lock_guard lock(file_mutex_);
    file_.reset();
  }
  return ok();
}

Status Sink::write(uint64_t offset, std::string_view bytes) {
  WEIR_CHECK(offset <= size_ && bytes.size() <= size_ - offset);
  WEIR_TRY(failure());
  for (const Extent& part : claim({offset, bytes.size()})) {
    Status written = write_claimed(part.offset, bytes.substr(part.offset - offset, part.bytes));
    if (written.ok()) continue;
    const std::lock_guard lock(mutex_);
    failure_.Update(written);
    return written;
  }
  return ok();
}

void Sink::discard() {
  const std::lock_guard lock(file_mutex_);
  is_discarded_ = true;
  file_.reset();
  if (fs_ != nullptr)
    fs_->remove(path_).IgnoreError();  // its owner empties the folder at each start
}

}  // namespace weir::transfer
