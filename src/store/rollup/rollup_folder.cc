#include "store/rollup/rollup_folder.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "base/hash.h"
#include "store/cold/cold_file.h"
#include "store/disk/span_file.h"

namespace weir::storage {
namespace {

// Both a file and an object are called NAME.MORE.
std::optional<RollupName> name_in(std::string_view text) {
  return RollupName::parse(text.substr(0, text.find('.')));
}

}  // namespace

RollupFolder::RollupFolder(FileSystem& fs, const std::string& store_folder, std::string source,
                           std::shared_ptr<ColdStore> cold)
    : fs_(fs),
      folder_(store_folder + "/" + kName),
      source_(std::move(source)),
      cold_(std::move(cold)) {}

Result<RollupFile> RollupFolder::open(const RollupName& name, std::string path) const {
  const auto rollup = std::make_shared<Rollup>(name, std::make_shared<SpanFile>(fs_, path), cold_);
  WEIR_ASSIGN(const Rollup::Opened* opened, rollup->open());
  WEIR_ASSIGN(const uint64_t size, rollup->file().size());
  return RollupFile{rollup, std::move(path), size, opened->trailer.object.size_bytes};
}

Result<std::vector<RollupFile>> RollupFolder::load() {
  std::vector<RollupFile> files;
  const Result<std::vector<std::string>> listed = fs_.list(folder_);
  if (absl::IsNotFound(listed.status())) return files;
  WEIR_TRY(listed.status());
  for (const std::string& text : *listed) {
    const std::string path = folder_ + "/" + text;
    const std::optional<RollupName> name = name_in(text);
    uint64_t serial = 0;
    if (name && absl::SimpleAtoi(text.substr(text.find('.') + 1), &serial)) {
      serial_ = std::max(serial_.load(), serial);
      if (Result<RollupFile> file = open(*name, path); file.ok()) {
        files.push_back(*std::move(file));
        continue;
      }
    }
    remove(path);
  }
  return files;
}

Result<std::string> RollupFolder::new_path(const RollupName& name) {
  // A store that has been removed meanwhile must not get its folder back.
  WEIR_TRY(fs_.list(folder_of(folder_)).status());
  WEIR_TRY(fs_.make_folder(folder_));
  return fmt::format("{}/{}.{:09}", folder_, name.text(), ++serial_);
}

Result<RollupFile> RollupFolder::write(const RollupName& name,
                                       absl::FunctionRef<Status(File&)> fill) {
  WEIR_ASSIGN(const std::string path, new_path(name));
  const std::string draft = fmt::format("{}{}", path, kTemporarySuffix);
  WEIR_ASSIGN(const auto file, fs_.open(draft, OpenMode::stream));
  Status written = fill(*file);
  if (written.ok()) written = publish_written(fs_, *file, draft, path);
  if (written.ok()) return open(name, path);
  remove(draft);
  return written;
}

Result<RollupFile> RollupFolder::move_in(const RollupName& name, const std::string& path,
                                         const std::shared_ptr<File>& file) {
  const absl::Cleanup tidy = [&] { remove(path); };
  WEIR_TRY(Rollup(name, file, nullptr).check());
  WEIR_ASSIGN(const std::string own, new_path(name));
  WEIR_TRY(publish_written(fs_, *file, path, own));
  return open(name, own);
}

Result<RollupFile> RollupFolder::copy_in(const Rollup& rollup) {
  return write(rollup.name(), [&](File& copy) {
    WEIR_TRY(copy_bytes(rollup.file(), copy));
    const std::shared_ptr<const File> unowned(std::shared_ptr<void>(), &copy);
    return Rollup(rollup.name(), unowned, nullptr).check();
  });
}

void RollupFolder::remove(const std::string& path) const {
  fs_.remove(path).IgnoreError();  // what stays behind goes after the next start
}

std::string RollupFolder::prefix_of(const std::string& office) const {
  return fmt::format("rollups/{}/{}/", office, source_);
}

auto RollupFolder::list_cold(const std::string& office) const
    -> Result<std::vector<std::pair<RollupName, ObjectInfo>>> {
  const std::string prefix = prefix_of(office);
  WEIR_ASSIGN(const std::vector<ObjectInfo> objects, cold_->objects()->list(prefix));
  std::vector<std::pair<RollupName, ObjectInfo>> found;
  for (const ObjectInfo& object : objects) {
    if (const auto name = name_in(object.key.substr(prefix.size())))
      found.emplace_back(*name, object);
  }
  return found;
}

Result<RollupFile> RollupFolder::write_stub(const RollupName& name, const ObjectInfo& object) {
  const Rollup copy(name, ColdFile::afresh(cold_->objects(), object), nullptr);
  WEIR_ASSIGN(const std::string stub, copy.stub_for(object));
  return write(name, [&](File& file) { return file.write(0, stub); });
}

Result<RollupFile> RollupFolder::adopt(const RollupName& name,
                                       std::span<const std::string> offices) {
  for (const std::string& office : offices) {
    WEIR_ASSIGN(const auto found, cold_->objects()->list(prefix_of(office) + name.text()));
    for (const ObjectInfo& object : found) {
      if (distrusted_keys_.contains(object.key)) continue;
      Result<RollupFile> stub = write_stub(name, object);
      if (!absl::IsDataLoss(stub.status())) return stub;
    }
  }
  return not_found("the cold store has no such rollup");
}

Result<RollupFile> RollupFolder::upload(const Rollup& rollup, const std::string& office) {
  Result<RollupFile> adopted = adopt(rollup.name(), {&office, 1});
  if (!absl::IsNotFound(adopted.status())) return adopted;
  WEIR_ASSIGN(const std::string index, rollup.stub_for({}));
  WEIR_ASSIGN(const uint64_t size, rollup.file().size());
  const std::string stem = prefix_of(office) + rollup.name().text();
  const ObjectInfo object{fmt::format("{}.{:016x}", stem, checksum(index)), size};
  WEIR_TRY(cold_->objects()->put(object.key, rollup.file()));
  return write_stub(rollup.name(), object);
}

void RollupFolder::distrust(const Rollup& damaged) {
  const Result<const Rollup::Opened*> opened = damaged.open();
  if (opened.ok()) distrusted_keys_.insert((*opened)->trailer.object.key);
}

}  // namespace weir::storage
