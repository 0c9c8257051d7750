// Sorts any number of marks in bounded memory. What does not fit goes, in sorted runs, to a file
// that has no name, and so cannot be left behind.
#pragma once

#include <functional>

#include "base/file_system.h"

namespace weir::load {

// That a line of the file gives a value to one place: a key, a time and perhaps a column.
struct Mark {
  uint32_t key_index = 0;
  uint32_t column = 0;
  int64_t time_ns = 0;
  uint64_t line = 0;
  uint64_t value_hash = 0;

  auto operator<=>(const Mark&) const = default;
};

class MarkSorter {
 public:
  // Holds about `marks_max` marks in memory.
  MarkSorter(FileSystem& fs, std::string folder, size_t marks_max)
      : fs_(fs), folder_(std::move(folder)), marks_max_(marks_max) {}

  Status add(const Mark& mark);
  // Once, after the last `add`.
  Status visit_in_order(const std::function<void(const Mark&)>& visit);

 private:
  Status spill();
  Status merge_runs(const std::function<void(const Mark&)>& visit) const;

  FileSystem& fs_;
  std::string folder_;
  size_t marks_max_;
  std::vector<Mark> marks_;
  std::shared_ptr<File> file_;  // runs of `marks_max_`, but for the last
  uint64_t spilled_ = 0;
};

// Makes sorters that each hold 64 MiB in memory.
inline std::function<MarkSorter()> sorters_in(FileSystem& fs, const std::string& folder) {
  return [&fs, folder] { return MarkSorter(fs, folder, (size_t{64} << 20) / sizeof(Mark)); };
}

}  // namespace weir::load
