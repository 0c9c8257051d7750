// The lines that the access log must get if its process dies: one for each statement that has
// begun, and whose own line is not written yet.
//
// The file has records of "ID TOKEN LINE", and of "ID" alone once that line is not needed. It is
// not synced, so it outlasts a crash of the process, but not always a power cut.
#pragma once

#include <map>
#include <vector>

#include "base/file_system.h"

namespace weir {

class BegunStatements {
 public:
  struct Line {
    std::string token;
    std::string text;  // with its line break
  };
  using Lines = std::map<uint64_t, Line>;  // by id

  BegunStatements(FileSystem& fs, std::string path) : fs_(fs), path_(std::move(path)) {}

  // What an earlier process has left. The first `update` replaces it.
  Result<Lines> read_left_over() const;
  Status update(Lines begun, const std::vector<uint64_t>& logged);

 private:
  Status rewrite();

  FileSystem& fs_;
  const std::string path_;
  Lines lines_;
  std::shared_ptr<File> file_;  // null unless it has `lines_`
  uint64_t bytes_ = 0;
  uint64_t rewrite_at_bytes_ = 0;
};

}  // namespace weir
