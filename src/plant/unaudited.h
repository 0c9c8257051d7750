// The commands that a node has carried out with no leader, until their audit rows are in the log.
// They wait in the file `unaudited`, so that a restart loses none. A crash may repeat a row.
#pragma once

#include <vector>

#include "plant/note_file.h"

namespace weir {

class Unaudited {
 public:
  struct Command {
    std::string actor;
    std::string action;
    NodeName node;    // that was replaced, or that an override went on without
    std::string url;  // of a replacement
  };

  // Blocks on the disk.
  Unaudited(Environment environment, std::string path);

  // `saved` runs once the file has it, or has failed to.
  void add(Command command, Task saved);
  // Null if there is none.
  const Command* oldest() const { return commands_.empty() ? nullptr : &commands_.front(); }
  void drop_oldest();
  void save(Task saved);

 private:
  NoteFile<std::vector<Command>> file_;
  std::vector<Command> commands_;
};

}  // namespace weir
