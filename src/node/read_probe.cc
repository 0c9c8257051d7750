#include "node/read_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/disk_delays.h"

namespace weir {
namespace {

constexpr std::string_view kLane = "read-probe";

void probe(Runtime& runtime, int file) {
  char byte = 0;
  ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
  {
    const DelayMeter::Timed timed(&data_disk().reads, false);
    // A read that fails has ended, and real ones raise their own alarms.
    std::ignore = ::pread(file, &byte, 1, 0);
  }
  runtime.post([&runtime, file] {
    runtime.after(1s, [&runtime, file] {
      runtime.on_lane(kLane, [&runtime, file] { probe(runtime, file); });
    });
  });
}

}  // namespace

void start_read_probe(Runtime& runtime, const std::string& folder) {
  runtime.on_lane(kLane, [&runtime, folder] {
    const int file = ::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
    if (file < 0) return;
    if (::write(file, "x", 1) == 1 && ::fdatasync(file) == 0) return probe(runtime, file);
    ::close(file);
  });
}

}  // namespace weir
