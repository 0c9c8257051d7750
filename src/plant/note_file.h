// A small file of a node's own that it can do without: one that cannot be read counts as empty, and
// a write that fails is only logged. On the loop.
#pragma once

#include "base/environment.h"
#include "base/log.h"
#include "base/record_file.h"

namespace weir {

template <class Note>
class NoteFile {
 public:
  NoteFile(Environment environment, std::string path, Framing<uint16_t> framing)
      : environment_(environment), path_(std::move(path)), framing_(framing) {}

  // Blocks on the disk.
  Note load() const {
    const std::string bytes = read_file(environment_.fs, path_).value_or("");
    return unwrap_record<Note>(framing_, bytes, path_).value_or(Note{});
  }

  // `done` runs once the file has it, or has failed to.
  void save(const Note& note, Task done = [] {}) {
    environment_.runtime.offload(
        "checkpoint",
        [&fs = environment_.fs, path = path_, bytes = wrap_record(framing_, note)] {
          const Status written = publish_file(fs, path, bytes);
          if (!written.ok()) log::warning("{}", message_of(written));
        },
        lifetime_.guard(std::move(done)));
  }

 private:
  Environment environment_;
  std::string path_;
  Framing<uint16_t> framing_;
  Lifetime lifetime_;
};

}  // namespace weir
