// Where a sender leaves files for the diode. All that it can learn here is whether the diode's
// near side takes them. Methods block, so they run on a lane, one at a time.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/file_system.h"

namespace weir {

inline constexpr std::string_view kDiodeFileSuffix = ".weir";

struct OutboxFile {
  std::string name;
  bool read = false;  // somebody has read it; false where that does not show
};

class Outbox {
 public:
  virtual ~Outbox() = default;

  // Whether this node could write here. Also removes what a crashed sender left half written.
  virtual Status prepare() = 0;
  // Makes a file of `pieces` appear, whole or not at all. `refused` means that the diode is there
  // but takes nothing now, so that another node would do no better.
  virtual Status put(const std::string& name, const std::vector<SharedBytes>& pieces) = 0;
  // The diode files that have not been taken, whoever wrote them.
  virtual Result<std::vector<std::string>> waiting() = 0;
  virtual Status remove(const std::string& name) = 0;
  // Of a file that waits.
  virtual bool has_been_read(const std::string& /*name*/) { return false; }
  // Whether no reader can go unseen, as of the last `waiting`.
  virtual bool shows_every_read() const { return false; }
  // The diode's reads have shown for long enough to be relied on, also after a restart.
  virtual void remember_that_reads_show() {}

  // The same outbox by a connection of its own, if it takes two files at once. Does not block.
  virtual std::shared_ptr<Outbox> second_connection() { return nullptr; }
};

// Writes in `staging`, which is this node's alone and on the same volume, then renames.
std::unique_ptr<Outbox> folder_outbox(FileSystem& fs, std::string folder, std::string staging);

// The same on the real disk, for a diode that never deletes. It shows which files have been read.
std::unique_ptr<Outbox> mirrored_folder_outbox(std::string folder, std::string staging);

}  // namespace weir
