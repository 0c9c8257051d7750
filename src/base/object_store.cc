#include "base/object_store.h"

#include <atomic>
#include <mutex>

namespace weir {
namespace {

constexpr uint64_t kCopyBytes = uint64_t{4} << 20;

class TextFile final : public File {
 public:
  explicit TextFile(std::string text) : text_(std::move(text)) {}

  Status read_into(uint64_t offset, char* out, size_t size) const override {
    text_.copy(out, size, offset);
    return ok();
  }
  Result<uint64_t> size() const override { return text_.size(); }
  Status write(uint64_t /*offset*/, std::string_view /*bytes*/) override { return truncate(0); }
  Status truncate(uint64_t /*size*/) override { return refused("the text is fixed"); }
  Status sync() override { return ok(); }

 private:
  std::string text_;
};

Status as_outage(const Status& status) {
  return status.ok() ? status : unavailable("{}", message_of(status));
}

class FolderObjects final : public ObjectStore {
 public:
  FolderObjects(FileSystem& fs, std::string folder, std::string writer)
      : fs_(fs), folder_(std::move(folder)), uploads_(path_of("uploads/" + std::move(writer))) {}

  std::string url() const override { return folder_; }

  Status read_into(const std::string& key, uint64_t offset, char* out, size_t size) override {
    const Result<std::shared_ptr<File>> file = fs_.open(path_of(key), OpenMode::read);
    const Status read = file.ok() ? (*file)->read_into(offset, out, size) : file.status();
    if (absl::IsNotFound(read)) WEIR_TRY(as_outage(fs_.list(folder_).status()));
    return absl::IsNotFound(read) || absl::IsDataLoss(read) ? read : as_outage(read);
  }

  Status put(const std::string& key, const File& contents) override {
    const std::string draft = fmt::format("{}/{}{}", uploads_, ++drafts_, kTemporarySuffix);
    const Status written = write(draft, path_of(key), contents);
    if (!written.ok()) fs_.remove(draft).IgnoreError();
    return as_outage(written);
  }

  Result<std::vector<ObjectInfo>> list(const std::string& prefix) override {
    const std::string within = prefix.substr(0, prefix.rfind('/'));
    const Result<std::vector<std::string>> names = fs_.list(path_of(within));
    std::vector<ObjectInfo> objects;
    WEIR_TRY(
        as_outage(absl::IsNotFound(names.status()) ? fs_.list(folder_).status() : names.status()));
    if (!names.ok()) return objects;
    for (const std::string& name : *names) {
      std::string key = fmt::format("{}/{}", within, name);
      if (!key.starts_with(prefix)) continue;
      const Result<std::shared_ptr<File>> file = fs_.open(path_of(key), OpenMode::read);
      const Result<uint64_t> size = file.ok() ? (*file)->size() : file.status();
      if (absl::IsNotFound(size.status())) continue;
      WEIR_TRY(as_outage(size.status()));
      objects.push_back({std::move(key), *size});
    }
    return objects;
  }

  Status remove(const std::string& key) override { return as_outage(fs_.remove(path_of(key))); }

 private:
  std::string path_of(const std::string& key) const { return folder_ + "/" + key; }

  // The first time, this removes what a crash has left.
  Status prepare_uploads() {
    const std::lock_guard lock(mutex_);
    WEIR_TRY(fs_.list(folder_).status());
    if (!is_tidy_) WEIR_TRY(fs_.remove(uploads_));
    is_tidy_ = true;
    return fs_.make_folder(uploads_);
  }

  Status write(const std::string& draft, const std::string& path, const File& contents) {
    WEIR_TRY(prepare_uploads());
    WEIR_TRY(fs_.make_folder(folder_of(path)));
    WEIR_ASSIGN(const auto file, fs_.open(draft, OpenMode::stream));
    WEIR_TRY(copy_bytes(contents, *file));
    return publish_written(fs_, *file, draft, path);
  }

  FileSystem& fs_;
  std::string folder_;
  std::string uploads_;
  std::atomic<uint64_t> drafts_ = 0;
  std::mutex mutex_;
  bool is_tidy_ = false;
};

}  // namespace

Result<std::string> ObjectStore::get(const ObjectInfo& object) {
  std::string bytes(object.size_bytes, '\0');
  if (!bytes.empty()) WEIR_TRY(read_into(object.key, 0, bytes.data(), bytes.size()));
  return bytes;
}

Status ObjectStore::put_text(const std::string& key, std::string_view text) {
  return put(key, TextFile(std::string(text)));
}

std::shared_ptr<ObjectStore> folder_objects(FileSystem& fs, std::string folder,
                                            std::string writer) {
  return std::make_shared<FolderObjects>(fs, std::move(folder), std::move(writer));
}

std::shared_ptr<const File> file_of(std::string bytes) {
  return std::make_shared<TextFile>(std::move(bytes));
}

Status copy_bytes(const File& from, File& to) {
  WEIR_ASSIGN(const uint64_t size, from.size());
  for (uint64_t offset = 0; offset < size; offset += kCopyBytes) {
    WEIR_ASSIGN(const std::string bytes, from.read(offset, std::min(kCopyBytes, size - offset)));
    WEIR_TRY(to.write(offset, bytes));
  }
  return ok();
}

}  // namespace weir
