#include "store/backup/cold_copy.h"

#include "base/hash.h"
#include "base/printable.h"
#include "store/backup/files.h"
#include "store/cold/cold_file.h"

namespace weir::storage {
namespace {

std::vector<std::string> names_in(FileSystem& fs, const std::string& folder) {
  return fs.list(folder).value_or(std::vector<std::string>());
}

Result<std::multimap<Range, std::string>> files_in(FileSystem& fs, const std::string& chain) {
  std::multimap<Range, std::string> files;
  const Result<std::vector<std::string>> eras = fs.list(chain);
  if (absl::IsNotFound(eras.status())) return files;
  WEIR_TRY(eras.status());
  for (const std::string& era : *eras) {
    if (!era.starts_with("era-")) continue;
    WEIR_ASSIGN(const std::vector<std::string> texts, fs.list(fmt::format("{}/{}", chain, era)));
    for (const std::string& text : texts) {
      const std::optional<SpanFileName> name = SpanFileName::parse(text);
      if (name) files.emplace(name->range, fmt::format("{}/{}/{}", chain, era, text));
    }
  }
  return files;
}

std::set<std::string> keys_in(FileSystem& fs, const std::string& backup,
                              const std::string& source) {
  std::set<std::string> keys;
  for (const std::string& office : names_in(fs, cold_folder_in(backup) + "/spans")) {
    const std::string prefix = ObjectName::prefix_of(office, source);
    for (const std::string& name :
         names_in(fs, cold_folder_in(backup) + "/" + prefix.substr(0, prefix.size() - 1))) {
      if (ObjectName::parse(prefix + name)) keys.insert(prefix + name);
    }
  }
  return keys;
}

Status check_is(FileSystem& fs, const std::string& path, const ObjectName& name) {
  WEIR_ASSIGN(const auto file, fs.open(path, OpenMode::read));
  WEIR_ASSIGN(const SpanPtr span, Span::open(file));
  return span->fingerprint() == name.fingerprint ? verify_bytes(*span)
                                                 : corrupt("it is another span");
}

}  // namespace

ColdCopy::ColdCopy(FileSystem& fs, std::string backup, std::string source,
                   std::shared_ptr<ColdStore> store)
    : fs_(fs), backup_(std::move(backup)), source_(std::move(source)), store_(std::move(store)) {}

// Volumes may take turns at one path, so the backup's name is kept in it.
Result<Claim> ColdCopy::own_claim() {
  if (!store_)
    return unavailable("{} has cold files, and office.cold is not set on this node", source_);
  WEIR_TRY(fs_.make_folder(cold_folder_in(backup_)));
  const std::string path = cold_folder_in(backup_) + "/name";
  Result<std::string> name = read_file(fs_, path);
  if (absl::IsNotFound(name.status())) {
    name = to_hex(secure_random(8));
    WEIR_TRY(publish_file(fs_, path, *name));
  }
  WEIR_TRY(name.status());
  Claim claim{source_, fmt::format("backup-{:016x}", checksum(*name)),
              "the backup in " + printable(backup_)};
  WEIR_TRY(claim.add_written(*store_->objects()));
  return claim;
}

// The backup has usually had the file since it was hot.
Status ColdCopy::take(const std::string& key, const std::multimap<Range, std::string>& files,
                      Counts& counts) {
  const ObjectName name = ObjectName::parse(key).value_or(ObjectName{});
  const std::string path = cold_folder_in(backup_) + "/" + name.key();
  WEIR_TRY(fs_.make_folder(folder_of(path)));
  for (auto [next, end] = files.equal_range(name.range); next != end; ++next) {
    if (!check_is(fs_, next->second, name).ok() || !fs_.link(next->second, path).ok()) continue;
    ++counts.kept;
    return fs_.sync_folder(folder_of(path));
  }
  WEIR_ASSIGN(const std::vector<ObjectInfo> found, store_->objects()->list(key));
  if (found.empty()) return corrupt("it is missing from the cold store");
  const std::string draft =
      fmt::format("{}/{}{}", cold_folder_in(backup_), source_, kTemporarySuffix);
  WEIR_ASSIGN(const auto file, fs_.open(draft, OpenMode::stream));
  WEIR_TRY(copy_bytes(*ColdFile::afresh(store_->objects(), found.front()), *file));
  WEIR_TRY(check_is(fs_, draft, name));
  ++counts.copied;
  return publish_written(fs_, *file, draft, path);
}

auto ColdCopy::add(const std::vector<std::string>& keys, const std::string& chain, bool with_bytes)
    -> Result<Counts> {
  Counts counts;
  if (keys.empty()) return counts;
  WEIR_ASSIGN(Claim claim, own_claim());
  claim.keys.insert(keys.begin(), keys.end());
  WEIR_TRY(claim.write(*store_->objects()));
  const std::set<std::string> present = keys_in(fs_, backup_, source_);
  WEIR_ASSIGN(const auto files, files_in(fs_, chain));
  for (const std::string& key : claim.keys) {
    if (present.contains(key) || !with_bytes) {
      ++(present.contains(key) ? counts.kept : counts.left_out);
    } else {
      const Status taken = at(key, take(key, files, counts));
      if (!absl::IsDataLoss(taken)) WEIR_TRY(taken);
      if (!taken.ok()) counts.damaged.insert(key);
    }
  }
  return counts;
}

Status ColdCopy::prune(const std::string& chain) {
  if (absl::IsNotFound(fs_.list(cold_folder_in(backup_)).status())) return ok();
  WEIR_ASSIGN(Claim claim, own_claim());
  claim.keys.clear();
  WEIR_ASSIGN(const auto files, files_in(fs_, chain));
  for (const auto& [range, path] : files) {
    WEIR_ASSIGN(const auto file, fs_.open(path, OpenMode::read));
    WEIR_ASSIGN(const std::optional<Stub> stub, Stub::read(*file));
    if (stub) claim.keys.insert(stub->key);
  }
  for (const std::string& key : keys_in(fs_, backup_, source_)) {
    if (!claim.keys.contains(key)) WEIR_TRY(fs_.remove(cold_folder_in(backup_) + "/" + key));
  }
  return claim.write(*store_->objects());
}

std::multimap<Range, std::string> find_copies(FileSystem& fs, const std::string& backup,
                                              const std::string& chain, const std::string& source) {
  std::multimap<Range, std::string> copies =
      files_in(fs, chain).value_or(std::multimap<Range, std::string>());
  for (const std::string& key : keys_in(fs, backup, source)) {
    copies.emplace(ObjectName::parse(key)->range, cold_folder_in(backup) + "/" + key);
  }
  return copies;
}

}  // namespace weir::storage
