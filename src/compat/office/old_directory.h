// The office's directory, and the entries of its log, as earlier releases stored them
// (docs/internals/formats/office.md).
#pragma once

#include "office/cluster/directory.h"

namespace weir::office {

// Up to release 0.3.0, an entry began with one of the numbers below this.
inline constexpr char kPackedEntryKinds = 4;

// `version` is that of the file, from 1 to 3.
Result<Directory> decode_packed_directory(uint32_t version, std::string_view body);
Result<DirectoryEntry> decode_packed_entry(std::string_view bytes);

// Up to release 0.4.1, only the audit's sentences said which keys the commands had named. These
// fill in `key_commands` from there, and leave what a later release has stored as it is.
void recover_key_commands(Directory& directory);
void recover_key_commands(Patch& patch);

}  // namespace weir::office
