#include "office/cluster/log_folders.h"

#include <algorithm>

#include "board/storage.h"
#include "consensus/storage.h"
#include "office/cluster/directory_file.h"
#include "office/control/board_directory.h"

namespace weir::office {
namespace {

constexpr uint64_t kOldSegmentBytes = 1 << 20;

Status replay(Environment environment, const std::string& folder, Directory& directory) {
  raft::Storage storage(environment, folder, kOldSegmentBytes);
  WEIR_ASSIGN(const raft::Storage::Opened opened, storage.open(false));
  for (const raft::EntryHead& head : opened.stored.heads) {
    if (head.payload_bytes == 0) continue;
    std::vector<raft::Entry> entry{{head}};
    WEIR_TRY(storage.fill(entry));
    const Result<DirectoryEntry> change = decode_entry(*entry.front().payload);
    WEIR_TRY(change.status());
    apply_entry(*change, directory);
  }
  return ok();
}

}  // namespace

Result<board::BoardPtr> load_board(FileSystem& fs, const std::string& data_folder, bool is_alone) {
  board::Storage storage(fs, fmt::format("{}/{}", data_folder, board_folder(is_alone)));
  WEIR_ASSIGN(const board::Kept kept, storage.open(!is_alone));
  return kept.board;
}

Result<Directory> directory_of_lone_board(FileSystem& fs, const std::string& data_folder) {
  WEIR_ASSIGN(const board::BoardPtr board, load_board(fs, data_folder, true));
  BoardDirectory carried;
  WEIR_TRY(carried.follow(*board).status());
  return carried.get();
}

Result<Directory> replay_old_log(Environment environment, const std::string& data_folder,
                                 bool was_alone) {
  WEIR_ASSIGN(const std::vector<std::string> names, environment.fs.list(data_folder));
  Directory directory;
  for (const std::string& name : names) {
    if (was_alone ? name == "lone-log" : name.starts_with("seat-"))
      WEIR_TRY(replay(environment, fmt::format("{}/{}", data_folder, name), directory));
  }
  return directory;
}

}  // namespace weir::office
