// An office's backup is a folder that holds the directory, and a store's backup for each chain
// (docs/internals/formats/office.md). Office nodes write it themselves, so they must all see it at
// one path.
//
// What a chain's backup sets aside goes to earlier/SOURCE/NUMBER, as an office's backup of that one
// chain. Every method blocks.
#pragma once

#include "office/cluster/directory.h"
#include "store/backup/backup.h"

namespace weir::office {

// The backups of chains that have been completed in a folder, so that the loss of a whole one
// shows.
struct BackupContents {
  static constexpr std::string_view kMagic = "WEIROBAK";

  std::set<std::string> chains;               // paths within the folder
  std::map<std::string, ColdInventory> cold;  // by source
  ColdRecord writer;                          // as in the directory, for when that is damaged

  static constexpr size_t kPackedFields = 1;
};

class BackupFolder {
 public:
  BackupFolder(FileSystem& fs, std::string path) : fs_(&fs), path_(std::move(path)) {}

  const std::string& path() const { return path_; }

  // Makes the folder if need be, and leaves a fresh word in it. A node writes only while it finds
  // its caller's word there. That proves that both see one folder, and that no later run has begun.
  Result<std::string> mark() const;
  Status check_mark(const std::string& word) const;

  // Fails unless this is a backup with a readable directory. Nothing can be restored without that,
  // so it is kept twice.
  Result<Directory> directory() const;
  Status save(const Directory& directory) const;
  // Fails if either copy is damaged or missing.
  Status check_directory() const;

  std::string chain(const std::string& source) const;
  // Those that have a chain here, whatever the directory says.
  Result<std::set<std::string>> sources() const;

  std::string earlier(const std::string& source) const { return path_ + "/earlier/" + source; }
  std::set<std::string> sources_with_asides() const;
  // Less those that a run had only begun.
  std::vector<BackupFolder> asides(const std::string& source) const;
  // The source's chain here, and in each of those.
  std::vector<std::string> chain_and_asides(const std::string& source) const;
  // Whether this is such a folder. It has the whole office's directory, and one chain.
  bool is_aside() const;
  // It has `directory`, and as yet no chain.
  Result<BackupFolder> begin_aside(const std::string& source, const Directory& directory) const;
  // For such a folder: its directory, which becomes `spare` if it was lost or damaged.
  Result<Directory> mend_aside(const Directory& spare) const;
  // Removes those of the source's asides that have only expired rows.
  Status prune_asides(const std::string& source) const;

  // `corrupt` if the file is damaged, or is missing though a chain shows that it was there.
  Result<BackupContents> contents() const;
  // Call it before a chain is written, so that an interrupted run does not look like that loss.
  Status begin_contents() const;
  // The source's asides that are in the contents, and have gone.
  std::vector<std::string> lost_asides(const std::string& source) const;
  // Adds the source's chain and its asides to the contents. Fails, once, if one of them has gone.
  Status note_contents(const std::string& source, const ColdRecord& writer,
                       const ColdInventory& cold) const;

 private:
  bool has(const char* name) const;
  std::string within(const std::string& path) const { return path.substr(path_.size() + 1); }
  std::vector<std::string> names_in(const std::string& folder) const;

  FileSystem* fs_;
  std::string path_;
};

std::vector<LineageBreak> breaks_of(const SourceRecord& record);
// Whether the record has every break that the chain's backup has.
bool knows_breaks_of(const SourceRecord& record, const BackupOutline& chain);

}  // namespace weir::office
