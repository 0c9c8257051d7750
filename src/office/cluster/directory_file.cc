#include "office/cluster/directory_file.h"

#include "compat/office/old_directory.h"
#include "office/cluster/state_file.h"
#include "store/disk/spare_files.h"

namespace weir::office {
namespace {

constexpr std::string_view kMagic = "WEIRODIR";
constexpr uint32_t kVersion = 4;
// An entry of the log begins with its kind.
constexpr char kTaggedKind = kPackedEntryKinds;

}  // namespace

Result<Directory> load_directory(FileSystem& fs, const std::string& path,
                                 const Directory& fallback) {
  Result<std::string> bytes = read_file(fs, path);
  if (absl::IsNotFound(bytes.status())) return fallback;
  WEIR_TRY(bytes.status());
  WEIR_ASSIGN(const std::string newest, storage::or_later_spare(fs, path, *std::move(bytes)));
  WEIR_ASSIGN(const std::optional<StoredState> stored,
              unframe_state(newest, path, kMagic, kVersion));
  if (!stored) return fallback;
  Result<Directory> directory = stored->version < kVersion
                                    ? decode_packed_directory(stored->version, stored->body)
                                    : tagged::decode<Directory>(stored->body);
  if (directory.ok()) recover_key_commands(*directory);
  return directory;
}

std::string encode_entry(const DirectoryEntry& entry) {
  return kTaggedKind + tagged::encode(entry);
}

Result<DirectoryEntry> decode_entry(std::string_view bytes) {
  Result<DirectoryEntry> entry = bytes.starts_with(kTaggedKind)
                                     ? tagged::decode<DirectoryEntry>(bytes.substr(1))
                                     : decode_packed_entry(bytes);
  if (entry.ok()) std::visit([](auto& held) { recover_key_commands(held); }, *entry);
  return entry;
}

std::string frame_directory(const Directory& directory) {
  return frame_state(kMagic, tagged::encode(directory), kVersion);
}

}  // namespace weir::office
