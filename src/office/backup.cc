#include "office/backup.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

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

std::string aside_folder(const std::string& folder, const std::string& source) {
  return folder + "/earlier/" + source;
}

std::vector<std::string> folders_in(FileSystem& fs, const std::string& folder) {
  std::vector<std::string> paths = fs.list(folder).value_or(std::vector<std::string>());
  for (std::string& path : paths) path.insert(0, folder + "/");
  return paths;
}

Result<std::string> begin_aside(FileSystem& fs, const std::string& folder,
                                const Directory& directory) {
  const std::vector<std::string> taken = folders_in(fs, folder);
  for (size_t number = taken.size() + 1;; ++number) {
    std::string path = fmt::format("{}/{}", folder, number);
    if (std::ranges::count(taken, path) > 0) continue;
    WEIR_TRY(mark_backup_folder(fs, path).status());
    WEIR_TRY(save_if_newer(fs, path, directory));
    WEIR_TRY(fs.make_folder(ReplicaSet::chains_folder(path)));
    return path;
  }
}

Result<Directory> read_directory(FileSystem& fs, const std::string& folder) {
  if (!fs.open(mark_path(folder), OpenMode::read).ok()) return not_found("{} is no backup", folder);
  WEIR_ASSIGN(Directory directory, DirectoryCopy::load(fs, folder, {}));
  if (directory.nodes.empty()) return corrupt("{} has no readable directory", folder);
  return directory;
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

Result<std::string> ChainBackup::write(FileSystem& fs, const std::string& folder, bool prune) {
  // The directory goes first, so that it knows every lineage break that the chain has.
  WEIR_TRY(save_if_newer(fs, folder, directory_));
  std::string notes;
  const auto aside = [&]() -> Result<std::string> {
    WEIR_ASSIGN(const std::string path, begin_aside(fs, aside_folder(folder, source_), directory_));
    notes += fmt::format(
        "\n  Retention has erased rows that no backup had. Those before them are kept in {}", path);
    return chain_folder(path, source_);
  };
  const std::string chain = chain_folder(folder, source_);
  WEIR_ASSIGN(const BackupReport report,
              prune ? store_.write_and_prune(fs, chain) : store_.write(fs, chain, aside));
  if (prune) WEIR_TRY(fs.remove(aside_folder(folder, source_)));
  return fmt::format("{}: through position {}; {} files kept, {} files and {} bytes copied{}{}",
                     source_, report.position, report.files_kept, report.files_copied,
                     report.bytes_copied, prune ? "; pruned" : "", notes);
}

Result<std::map<std::string, BackupCheck>> verify_office_backup(FileSystem& fs,
                                                                const std::string& folder,
                                                                const std::string& scratch) {
  WEIR_ASSIGN(const Directory directory, read_directory(fs, folder));
  std::map<std::string, BackupCheck> checks;
  for (const auto& [source, record] : directory.sources) {
    checks.try_emplace(chain_folder(folder, source));
    for (const std::string& aside : folders_in(fs, aside_folder(folder, source))) {
      if (absl::IsNotFound(fs.list(chain_folder(aside, source)).status())) continue;
      BackupCheck& check = checks[chain_folder(aside, source)];
      const Status readable = read_directory(fs, aside).status();
      if (!readable.ok()) check.faults.push_back(message_of(readable));
    }
  }
  boost::asio::thread_pool threads(std::max(1U, std::thread::hardware_concurrency() / 2));
  size_t number = 0;
  for (auto& [path, check] : checks) {
    boost::asio::post(threads, [&, own_scratch = fmt::format("{}/{}", scratch, ++number)] {
      Result<BackupCheck> found = verify_backup(fs, path, own_scratch);
      if (!found.ok()) return check.faults.push_back(message_of(found.status()));
      std::ranges::move(check.faults, std::back_inserter(found->faults));
      check = *std::move(found);
    });
  }
  threads.join();
  return checks;
}

Result<Directory> directory_in_backup(FileSystem& fs, const std::string& folder,
                                      const NodeName& node) {
  WEIR_ASSIGN(Directory directory, read_directory(fs, folder));
  if (!directory.nodes.contains(node)) {
    return invalid("the backup is of an office with the nodes {}, and node.name is {}",
                   fmt::join(directory.members(), ", "), node);
  }
  return directory;
}

Result<std::map<std::string, BackupReport>> restore_node(FileSystem& fs, const std::string& folder,
                                                         const Directory& directory,
                                                         const NodeName& node,
                                                         const std::string& data_folder) {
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
