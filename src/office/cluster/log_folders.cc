#include "office/cluster/log_folders.h"

#include "consensus/storage.h"
#include "office/cluster/directory_file.h"

namespace weir::office {

Result<Directory> replay_lone_log(Environment environment, const std::string& data_folder) {
  raft::Storage storage(environment, fmt::format("{}/{}", data_folder, kLoneLogName),
                        kLogSegmentBytes);
  WEIR_ASSIGN(const raft::Storage::Opened opened, storage.open(false));
  Directory directory;
  for (const raft::EntryHead& head : opened.stored.heads) {
    if (head.payload_bytes == 0) continue;
    std::vector<raft::Entry> entry{{head}};
    WEIR_TRY(storage.fill(entry));
    const Result<DirectoryEntry> change = decode_entry(*entry.front().payload);
    WEIR_TRY(change.status());
    apply_entry(*change, directory);
  }
  return directory;
}

}  // namespace weir::office
