#include "office/backup.h"

#include <algorithm>

#include "base/hash.h"

namespace weir::office {
namespace {

constexpr size_t kWordBytes = 16;

std::string mark_path(const std::string& folder) { return folder + "/weir-backup"; }

std::string chain_folder(const std::string& folder, const std::string& source) {
  return ReplicaSet::chains_folder(folder) + "/" + source;
}

Status save_if_newer(FileSystem& fs, const std::string& folder, const Directory& directory) {
  WEIR_ASSIGN(const Directory present, DirectoryCopy::load(fs, folder, {}));
  return present.version > directory.version ? ok() : DirectoryCopy::save(fs, folder, directory);
}

}  // namespace

Result<std::string> mark_backup_folder(FileSystem& fs, const std::string& folder) {
  WEIR_TRY(fs.make_folder(folder));
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(folder));
  const auto is_foreign = [](const std::string& name) {
    return name != "lost+found" && !name.ends_with(kTemporarySuffix);
  };
  if (std::ranges::any_of(names, is_foreign) && !fs.open(mark_path(folder), OpenMode::read).ok()) {
    return refused("{} is neither empty nor an earlier backup", folder);
  }
  std::string word = to_hex(secure_random(kWordBytes));
  WEIR_TRY(publish_file(fs, mark_path(folder), word));
  return word;
}

Status check_backup_folder(FileSystem& fs, const std::string& folder, const std::string& word) {
  if (const auto file = fs.open(mark_path(folder), OpenMode::read); file.ok()) {
    const Result<std::string> found = (*file)->read(0, 2 * kWordBytes);
    if (found.ok() && *found == word) return ok();
  }
  return refused("this node does not see your {}; mount it at that path on every office node",
                 folder);
}

Result<ChainBackup> ChainBackup::prepare(const Office& office, const std::string& source) {
  Replica* replica = office.replica(source);
  if (replica == nullptr || replica->report().state != ReplicaState::open) {
    return unavailable("this node has no open copy of {}", source);
  }
  return ChainBackup(replica->store(), office.directory());
}

Result<BackupReport> ChainBackup::write(FileSystem& fs, const std::string& folder) {
  // The directory goes first, so that it knows every lineage break that the chain has.
  WEIR_TRY(save_if_newer(fs, folder, directory_));
  return store_.write(fs, chain_folder(folder, source_));
}

Result<Directory> directory_in_backup(FileSystem& fs, const std::string& folder,
                                      const NodeName& node) {
  if (!fs.open(mark_path(folder), OpenMode::read).ok()) return not_found("{} is no backup", folder);
  WEIR_ASSIGN(Directory directory, DirectoryCopy::load(fs, folder, {}));
  if (directory.nodes.empty()) return corrupt("{} has no readable directory", folder);
  if (!directory.nodes.contains(node)) {
    return invalid("the backup is of an office with the nodes {}, and node.name is {}",
                   fmt::join(directory.members(), ", "), node);
  }
  return directory;
}

Result<std::map<std::string, BackupReport>> restore_node(FileSystem& fs, const std::string& folder,
                                                         const NodeName& node,
                                                         const std::string& data_folder) {
  WEIR_ASSIGN(const Directory directory, directory_in_backup(fs, folder, node));
  std::map<std::string, BackupReport> reports;
  for (const auto& [source, record] : directory.sources) {
    if (!record.placement.is_replica(node)) continue;
    const std::string from = chain_folder(folder, source);
    // A source that was enrolled during the last backup has no folder yet.
    if (absl::IsNotFound(fs.list(from).status())) continue;
    WEIR_ASSIGN(reports[source],
                restore_backup(fs, from, Replica::store_folder(chain_folder(data_folder, source))));
  }
  WEIR_TRY(save_if_newer(fs, data_folder, directory));
  return reports;
}

}  // namespace weir::office
