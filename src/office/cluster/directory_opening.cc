// The part of DirectoryCopy that finds on the disk what a node starts with.
#include <algorithm>

#include "base/damage.h"
#include "office/cluster/access_ends.h"
#include "office/cluster/directory_copy.h"
#include "office/cluster/directory_file.h"
#include "office/cluster/growth.h"
#include "office/cluster/log_folders.h"
#include "office/cluster/state_file.h"

namespace weir::office {
namespace {

std::string kept_path_in(const std::string& folder) { return folder + "/keep-list"; }

// A full disk may have kept a lone node's file behind its log.
Directory with_old_log(Directory directory, Environment environment, const std::string& folder) {
  if (directory.seats.size() != 1) return directory;
  Result<Directory> logged = replay_old_log(environment, folder, true);
  if (!logged.ok() || !descends_from(*logged, directory)) return directory;
  logged->merge_access(directory.access);
  return *std::move(logged);
}

// The settings stand in for a lost copy only where they cannot found an office in its place.
Result<Directory> load_or_rebuild(Environment environment, const OfficeOptions& options) {
  FileSystem& fs = environment.fs;
  const std::string& folder = options.data_folder;
  const std::string path = DirectoryCopy::path_in(folder);
  WEIR_ASSIGN(Directory directory, load_directory(fs, path, {}));
  if (!directory.nodes.empty()) return with_old_log(std::move(directory), environment, folder);

  // This board may never have been settled. The one that is gives the directory back.
  WEIR_ASSIGN(const board::BoardPtr board, load_board(fs, folder, false));
  if (board->is_founded() && options.seed.nodes.size() > 1) return options.seed;
  if (options.seed.nodes.size() > 1) {
    WEIR_ASSIGN(directory, replay_old_log(environment, folder, false));
  }
  if (directory.version == 0) {
    WEIR_ASSIGN(directory, directory_of_lone_board(fs, folder));
  }
  if (directory.version == 0) {
    WEIR_ASSIGN(directory, replay_old_log(environment, folder, true));
  }
  if (directory.version > 0) return directory;
  WEIR_ASSIGN(const std::vector<std::string> names, fs.list(folder));
  const auto has = [&](std::string_view name) { return std::ranges::count(names, name) > 0; };
  if (!has("directory") || !options.seed.seat_of(environment.transport.self())) return options.seed;
  return corrupt(
      "{} is damaged, and this node has no board to rebuild it from. If no other node has a copy, "
      "restore a backup",
      path);
}

bool ends_something(const Access& changes, const Directory& directory) {
  Directory after = directory;
  after.merge_access(changes);
  return after.tokens != directory.tokens ||
         std::ranges::any_of(after.sources, [&](const auto& source) {
           return source.second.keys != directory.sources.at(source.first).keys;
         });
}

}  // namespace

Result<Directory> DirectoryCopy::load(FileSystem& fs, const std::string& folder,
                                      const Directory& seed) {
  return load_directory(fs, path_in(folder), seed);
}

Status DirectoryCopy::save(FileSystem& fs, const std::string& folder, const Directory& directory) {
  return publish_file(fs, path_in(folder), frame_directory(directory));
}

Status DirectoryCopy::save(FileSystem& fs, const std::string& folder,
                           const std::optional<KeptAccess>& kept) {
  if (kept) return save_state(fs, kept_path_in(folder), *kept);
  WEIR_TRY(fs.remove(kept_path_in(folder)));
  return fs.sync_folder(folder);
}

Result<DirectoryCopy::Opened> DirectoryCopy::open(Environment environment,
                                                  const OfficeOptions& options) {
  FileSystem& fs = environment.fs;
  Opened opened;
  const auto unless_unread = [&]<class T>(Result<T> loaded, const T& fallback) -> Result<T> {
    if (!is_damage(loaded.status()) || options.seed.nodes.size() == 1) return loaded;
    opened.unread = loaded.status();
    return fallback;
  };
  WEIR_ASSIGN(opened.directory, unless_unread(load_or_rebuild(environment, options), options.seed));
  Directory& directory = opened.directory;
  WEIR_ASSIGN(const std::optional<Directory> growth, grown(directory, options.seed));
  WEIR_ASSIGN(opened.note, unless_unread(AccessNote::load(fs, options), AccessNote{}));
  const AccessNote& note = opened.note;
  if (directory.version == 0 && note.access.origin != 0 &&
      directory.seat_of(environment.transport.self())) {
    WEIR_ASSIGN(const board::BoardPtr board, load_board(fs, options.data_folder, false));
    opened.was_erased = !board->is_founded() || options.seed.nodes.size() == 1;
  }
  WEIR_ASSIGN(
      KeptAccess kept,
      unless_unread(load_state<KeptAccess>(fs, kept_path_in(options.data_folder)), KeptAccess{}));
  const Access earlier = kept.names.empty() ? list_access(directory, {}, {}) : kept.listed;
  if (kept.names.empty() ? note.kind_for(directory, options.seed) == AccessNote::Kind::own
                         : kept.has_own_note) {
    directory.merge_access(note.own_access_for(directory));
  } else if (kept.names.empty()) {
    WEIR_TRY(at(options.access_file, note.check_is_not_of_a_rollback(directory)));
    opened.left_out = note.revocations_for(directory, options.seed);
    directory.merge_access(note.commanded_revocations_for(directory, options.seed));
  }
  if (directory.access.origin != 0 && (directory.version > 0 || !kept.names.empty()))
    directory.merge_access(unnoted_ends(directory, earlier));
  // A lone node needs nobody's word to take a file.
  const bool is_alone = directory.seats.size() == 1 && !growth;
  if (kept.names.empty()) {
    if (is_alone) directory.merge_access(opened.left_out);
    if (ends_something(opened.left_out, directory)) opened.kept.emplace();
    return opened;
  }
  if (is_alone) directory.merge_access(kept.revocations(directory.access));
  opened.kept = std::move(kept);
  return opened;
}

}  // namespace weir::office
