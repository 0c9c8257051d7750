#include "office/backup_folder.h"

#include <algorithm>

#include "base/hash.h"
#include "base/name.h"
#include "office/cluster/directory_copy.h"
#include "office/cluster/directory_file.h"
#include "office/cluster/state_file.h"
#include "office/replica/replica_set.h"

namespace weir::office {
namespace {

constexpr size_t kWordBytes = 16;
constexpr const char* kMarkName = "/weir-backup";
constexpr const char* kAsideMark = "earlier";
constexpr const char* kContentsName = "/contents";
constexpr const char* kDirectoryName = "/directory";
constexpr const char* kSecondDirectoryName = "/directory.copy";

Result<Directory> read_directory(FileSystem& fs, const std::string& path) {
  WEIR_ASSIGN(Directory directory, load_directory(fs, path, {}));
  if (directory.nodes.empty()) return corrupt("{} is missing or damaged", path);
  return directory;
}

}  // namespace

Result<std::string> BackupFolder::mark() const {
  WEIR_TRY(fs_->make_folder(path_));
  WEIR_ASSIGN(const std::vector<std::string> names, fs_->list(path_));
  const auto is_foreign = [](const std::string& name) {
    return name != "lost+found" && !name.ends_with(kTemporarySuffix);
  };
  if (std::ranges::any_of(names, is_foreign) && !has(kMarkName)) {
    return refused("{} is neither empty nor an earlier backup", path_);
  }
  std::string word = to_hex(secure_random(kWordBytes));
  WEIR_TRY(publish_file(*fs_, path_ + kMarkName, word));
  return word;
}

Status BackupFolder::check_mark(const std::string& word) const {
  if (const auto file = fs_->open(path_ + kMarkName, OpenMode::read); file.ok()) {
    const Result<std::string> found = (*file)->read(0, 2 * kWordBytes);
    if (found.ok() && *found == word) return ok();
  }
  return refused(
      "this node does not see your {}; mount it at that path on every office node, and run one "
      "backup at a time",
      path_);
}

Result<Directory> BackupFolder::directory() const {
  if (!has(kMarkName)) return not_found("{} is no backup", path_);
  Result<Directory> first = read_directory(*fs_, path_ + kDirectoryName);
  if (first.ok()) return first;
  Result<Directory> second = read_directory(*fs_, path_ + kSecondDirectoryName);
  if (!second.ok()) return first;
  // Release 0.4.0 leaves the copy as it is, and takes the writer out of the contents.
  if (const Result<BackupContents> noted = contents();
      !is_aside() && noted.ok() && noted->writer.peer_urls.empty()) {
    return corrupt(
        "{}. Its copy may be older, since release 0.4.0 or an unfinished run wrote here last. To "
        "use that all the same, and lose any later amendment or command, copy {}{} over it",
        message_of(first.status()), path_, kSecondDirectoryName);
  }
  return second;
}

Status BackupFolder::check_directory() const {
  WEIR_TRY(directory().status());
  WEIR_TRY(read_directory(*fs_, path_ + kDirectoryName).status());
  // Releases up to 0.4.0 wrote no second copy, and noted no writer.
  if (absl::IsNotFound(fs_->open(path_ + kSecondDirectoryName, OpenMode::read).status()) &&
      contents().value_or(BackupContents{}).writer.peer_urls.empty()) {
    return ok();
  }
  return read_directory(*fs_, path_ + kSecondDirectoryName).status();
}

Status BackupFolder::save(const Directory& directory) const {
  WEIR_TRY(publish_file(*fs_, path_ + kSecondDirectoryName, frame_directory(directory)));
  return DirectoryCopy::save(*fs_, path_, directory);
}

std::string BackupFolder::chain(const std::string& source) const {
  return ReplicaSet::chains_folder(path_) + "/" + source;
}

bool BackupFolder::has(const char* name) const {
  return fs_->open(path_ + name, OpenMode::read).ok();
}

std::vector<std::string> BackupFolder::names_in(const std::string& folder) const {
  return fs_->list(folder).value_or(std::vector<std::string>());
}

Result<std::set<std::string>> BackupFolder::sources() const {
  std::set<std::string> sources;
  const Result<std::vector<std::string>> names = fs_->list(ReplicaSet::chains_folder(path_));
  if (absl::IsNotFound(names.status())) return sources;
  WEIR_TRY(names.status());
  for (std::string name : *names) {
    while (name.ends_with(kTemporarySuffix)) name.resize(name.size() - kTemporarySuffix.size());
    if (!check_name(name).ok()) continue;
    const Result<BackupOutline> outline = outline_backup(*fs_, chain(name));
    if (absl::IsNotFound(outline.status())) continue;
    WEIR_TRY(outline.status());
    if (outline->has_spans) sources.insert(name);
  }
  return sources;
}

std::set<std::string> BackupFolder::sources_with_asides() const {
  const std::vector<std::string> names = names_in(path_ + "/earlier");
  return {names.begin(), names.end()};
}

std::vector<BackupFolder> BackupFolder::asides(const std::string& source) const {
  std::vector<BackupFolder> asides;
  for (const std::string& number : names_in(earlier(source))) {
    BackupFolder aside(*fs_, earlier(source) + "/" + number);
    if (!absl::IsNotFound(fs_->list(aside.chain(source)).status())) asides.push_back(aside);
  }
  return asides;
}

std::vector<std::string> BackupFolder::chain_and_asides(const std::string& source) const {
  std::vector<std::string> chains{chain(source)};
  for (const BackupFolder& aside : asides(source)) chains.push_back(aside.chain(source));
  return chains;
}

// Those of release 0.2.0 are known only by where they lie.
bool BackupFolder::is_aside() const {
  const std::string path = path_.substr(0, path_.find_last_not_of('/') + 1);
  return read_file(*fs_, path_ + kMarkName).value_or("") == kAsideMark ||
         folder_of(folder_of(path)).ends_with("earlier");
}

Result<BackupFolder> BackupFolder::begin_aside(const std::string& source,
                                               const Directory& directory) const {
  const std::vector<std::string> taken = names_in(earlier(source));
  const BackupContents noted = contents().value_or(BackupContents{});
  for (size_t number = taken.size() + 1;; ++number) {
    BackupFolder aside(*fs_, fmt::format("{}/{}", earlier(source), number));
    if (std::ranges::count(taken, fmt::to_string(number)) > 0 ||
        noted.chains.contains(within(aside.chain(source)))) {
      continue;
    }
    WEIR_TRY(fs_->make_folder(aside.path()));
    WEIR_TRY(aside.mend_aside(directory).status());
    WEIR_TRY(fs_->make_folder(ReplicaSet::chains_folder(aside.path())));
    return aside;
  }
}

Result<Directory> BackupFolder::mend_aside(const Directory& spare) const {
  if (!has(kMarkName)) WEIR_TRY(publish_file(*fs_, path_ + kMarkName, kAsideMark));
  Result<Directory> own = directory();
  if (absl::IsDataLoss(own.status())) own = spare;
  if (own.ok() && absl::IsDataLoss(check_directory())) WEIR_TRY(save(*own));
  return own;
}

// A folder leaves the contents, and then earlier/ in one step, so that a crash looks like no loss.
Status BackupFolder::prune_asides(const std::string& source) const {
  const std::string doomed = fmt::format("{}/pruned{}", path_, kTemporarySuffix);
  WEIR_TRY(fs_->remove(doomed));
  for (const BackupFolder& aside : asides(source)) {
    if (!has_only_expired_rows(*fs_, aside.chain(source))) continue;
    Result<BackupContents> noted = contents();
    if (!noted.ok()) break;
    noted->chains.erase(within(aside.chain(source)));
    WEIR_TRY(save_state(*fs_, path_ + kContentsName, *noted));
    WEIR_TRY(fs_->rename(aside.path(), doomed));
    WEIR_TRY(fs_->sync_folder(earlier(source)));
    WEIR_TRY(fs_->remove(doomed));
  }
  return ok();
}

Result<BackupContents> BackupFolder::contents() const {
  WEIR_ASSIGN(const auto stored, read_state(*fs_, path_ + kContentsName, BackupContents::kMagic));
  if (stored) return stored->decode<BackupContents>();
  if (has(kContentsName)) return corrupt("{}{} is damaged", path_, kContentsName);
  // Releases 0.2.0 and earlier wrote neither file.
  const auto is_of_a_later_release = [this](const std::string& source) {
    return fs_->open(chain(source) + "/" + CompleteThrough::Saved::kFileName, OpenMode::read).ok();
  };
  if (is_aside() ||
      std::ranges::none_of(names_in(ReplicaSet::chains_folder(path_)), is_of_a_later_release)) {
    return BackupContents{};
  }
  return corrupt("{}{} is missing", path_, kContentsName);
}

Status BackupFolder::begin_contents() const {
  if (has(kContentsName) || !contents().ok()) return ok();
  return save_state(*fs_, path_ + kContentsName, BackupContents{});
}

std::vector<std::string> BackupFolder::lost_asides(const std::string& source) const {
  std::vector<std::string> lost;
  for (const BackupContents noted = contents().value_or(BackupContents{});
       const std::string& path : noted.chains) {
    if (path.starts_with(within(earlier(source)) + "/") &&
        absl::IsNotFound(fs_->list(path_ + "/" + path).status())) {
      lost.push_back(path);
    }
  }
  return lost;
}

Status BackupFolder::note_contents(const std::string& source, const ColdRecord& writer,
                                   const ColdInventory& cold) const {
  Result<BackupContents> read = contents();
  if (absl::IsDataLoss(read.status())) read = BackupContents{};
  WEIR_ASSIGN(BackupContents noted, std::move(read));
  std::vector<std::string> gone;
  for (const std::string& path : lost_asides(source)) {
    noted.chains.erase(path);
    gone.push_back(folder_of(folder_of(path)));
  }
  for (const std::string& path : chain_and_asides(source)) noted.chains.insert(within(path));
  noted.cold[source] = cold;
  noted.writer = writer;
  WEIR_TRY(save_state(*fs_, path_ + kContentsName, noted));
  if (gone.empty()) return ok();
  return refused("the chain is backed up, but {} has lost {}. No later run will report this", path_,
                 fmt::join(gone, " and "));
}

std::vector<LineageBreak> breaks_of(const SourceRecord& record) {
  std::vector<LineageBreak> known;
  known.reserve(record.breaks.size());
  for (const BreakRecord& one : record.breaks) known.push_back(one.facts);
  return known;
}

bool knows_breaks_of(const SourceRecord& record, const BackupOutline& chain) {
  return !chain.breaks || includes_breaks(breaks_of(record), *chain.breaks);
}

}  // namespace weir::office
