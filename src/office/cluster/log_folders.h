// Where a node keeps the directory's log, and what that log says when no voter has it open.
#pragma once

#include "base/environment.h"
#include "office/cluster/directory.h"

namespace weir::office {

// A lone node's log ends when the office grows, and three voters start a new one.
inline constexpr std::string_view kLoneLogName = "lone-log";
inline constexpr std::string_view kSeatLogPrefix = "seat-";
inline constexpr uint64_t kLogSegmentBytes = 1 << 20;

// The directory after the last entry of a lone node's log, all of which count as committed.
// Its version is 0 if the log is empty. Blocks on the disk.
Result<Directory> replay_lone_log(Environment environment, const std::string& data_folder);

}  // namespace weir::office
