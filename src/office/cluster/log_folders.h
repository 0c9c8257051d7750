// The folders in which a node keeps the board, and those in which releases up to 0.4.1 kept a
// replicated log of the directory. Each gives the directory back if its file is lost.
#pragma once

#include "base/environment.h"
#include "board/board.h"
#include "office/cluster/directory.h"

namespace weir::office {

// A lone node's disk may be from before an earlier growth, so a grown office founds a new board.
inline std::string_view board_folder(bool is_alone) { return is_alone ? "lone-board" : "board"; }

// These block on the disk, and give version 0 or the blank board if they find nothing.
Result<board::BoardPtr> load_board(FileSystem& fs, const std::string& data_folder, bool is_alone);
Result<Directory> directory_of_lone_board(FileSystem& fs, const std::string& data_folder);
// After the last entry. Unless the node was alone, that one may never have been committed.
Result<Directory> replay_old_log(Environment environment, const std::string& data_folder,
                                 bool was_alone);

}  // namespace weir::office
